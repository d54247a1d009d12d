package dev.twinlane.admin.backup;

import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.engine.SavedState;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.log.store.Inspection.Flaw;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds what a restore would lack of a copy's jars, data sets and snapshots, by reading as it does.
 * It also checks the summaries, without which a trimmed log cannot be opened.
 */
public final class CopyCheck {
  private final Set<Flaw> flaws = new LinkedHashSet<>();
  private final CopiedFiles files;
  private final LogDirectories log;
  private final String where;

  private CopyCheck(List<Path> roots, LogDirectories log) throws IOException {
    files = new CopiedFiles(roots);
    this.log = log;
    where = String.join(", ", roots.stream().map(Path::toString).toList());
  }

  /**
   * It asks for jars and data sets only if the copy has an archive, and for snapshots only if it
   * has a worker's directory.
   */
  public static List<Flaw> flawsOf(List<Path> roots, LogDirectories log) throws IOException {
    return new CopyCheck(roots, log).run();
  }

  private List<Flaw> run() throws IOException {
    for (Path file : files.files) {
      if (!files.isSound(file)) {
        flaws.add(Flaw.damage(file.toString(), 0, "it does not match its name"));
      }
    }
    for (int lane : log.lanes().keySet()) {
      for (Path directory : log.sitesData(lane)) {
        Inspection.checkSummary(new ReadOnlyDisk(directory), lane, LaneState::check, flaws::add);
      }
    }
    List<Deployment> deployed = deployed();
    for (Deployment deployment : deployed) {
      if (!deployment.retired()) {
        requireFiles(deployment);
      }
    }
    Set<Integer> lanes = log.workersLanes();
    if (log.lanes().keySet().stream().anyMatch(log::hasArchive)) {
      lanes.stream()
          .filter(lane -> !log.hasArchive(lane))
          .forEach(
              lane ->
                  flaws.add(
                      Flaw.gap(
                          where,
                          "it holds no archive of lane " + lane + ", which its workers served")));
    }
    if (!lanes.isEmpty() && !deployed.stream().allMatch(Deployment::retired)) {
      checkSnapshots(deployed);
    }
    return new ArrayList<>(flaws);
  }

  /** Returns the last version of each strategy. A retired one may still hold shares. */
  private List<Deployment> deployed() throws IOException {
    Map<Integer, Deployment> last = new TreeMap<>();
    if (log.clusterId() >= 0) {
      try {
        LoggedEntries.read(
            log,
            log.clusterId(),
            (lane, position, entry) -> {
              Deployment version = StrategyHistory.deploymentOf(entry);
              if (version != null) {
                last.put(version.strategy(), version);
              }
            });
      } catch (BadInputException | MalformedException e) {
        flaws.add(Flaw.damage(where, 0, "its strategies cannot be listed: " + e.getMessage()));
      }
    }
    return List.copyOf(last.values());
  }

  private void requireFiles(Deployment deployment) throws IOException {
    if (log.hasArchive(deployment.lane())) {
      try {
        files.require(deployment.with(draft -> draft.data.remove(SavedState.DATA_SET)));
      } catch (BadInputException e) {
        flaws.add(Flaw.gap(where, String.valueOf(e.getMessage())));
      }
    }
  }

  private void checkSnapshots(Collection<Deployment> deployed) throws IOException {
    ClusterCopy copy;
    try {
      copy = new ClusterCopy(files, false, note -> {});
    } catch (BadInputException e) {
      flaws.add(Flaw.gap(where, String.valueOf(e.getMessage())));
      return;
    }
    for (String name : copy.names()) {
      requireFiles(copy.deployment(name));
    }
    for (Deployment deployment : deployed) {
      String name = LaneChange.nameIn(deployment.name());
      if (!copy.names().contains(name)
          && !(deployment.retired() && copy.retired().contains(name))) {
        flaws.add(Flaw.gap(where, "it holds no snapshot of " + name));
      }
    }
  }
}
