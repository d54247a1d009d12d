package dev.twinlane.replay;

import dev.twinlane.engine.DeploymentRecord;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.History;
import dev.twinlane.log.store.LogTail;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.StoredSnapshot;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/** Looks through the lanes' files for a strategy's deployment, or for a snapshot of it. */
final class OriginSearch {
  /** A way to read a lane's committed batches. */
  interface LogReading {
    Iterable<Batch> from(List<Disk> logs, long position) throws IOException;
  }

  private static final int DEPLOY_TAG = Entry.CODEC.tagOf(Entry.Deploy.class);

  private final List<StrategyReplay.Lane> lanes;
  private final String name;
  private final int wantedNumber;
  private final long to;
  private final Set<String> otherNames = new TreeSet<>();
  private final Set<String> obstacles = new LinkedHashSet<>();
  private boolean expired;

  /**
   * Looks for an origin from which the log leads to the position {@code to}.
   *
   * @param wantedNumber the number that the strategy got when it changed lanes, or 0 for any
   */
  OriginSearch(List<StrategyReplay.Lane> lanes, String name, int wantedNumber, long to) {
    this.lanes = lanes;
    this.name = name;
    this.wantedNumber = wantedNumber;
    this.to = to;
  }

  /** Returns the number that the strategy got in its last lane, or 0 if none is found. */
  int lastNumber() throws IOException {
    int last = 0;
    for (StrategyReplay.Lane lane : lanes) {
      for (Disk disk : lane.snapshots()) {
        for (StoredSnapshot snapshot : StoredSnapshot.list(disk)) {
          try {
            last = Math.max(last, numberIfWanted(DeploymentRecord.read(snapshot)));
          } catch (MalformedException e) {
            obstacles.add(String.valueOf(e.getMessage()));
          }
        }
      }
      try {
        for (Batch batch :
            History.readCommitted(lane.logs(), History.unbrokenFrom(lane.logs(), to))) {
          for (Deployment deployment : deploymentsIn(batch).values()) {
            last = Math.max(last, numberIfWanted(deployment));
          }
        }
      } catch (MalformedException e) {
        obstacles.add(String.valueOf(e.getMessage()));
      }
    }
    return last;
  }

  /** Returns its deployment, or its oldest snapshot once that has expired. */
  Origin earliest() throws IOException {
    Optional<Origin> found = deployment(History::readCommitted);
    Comparator<StoredSnapshot> oldest = Comparator.comparingLong(StoredSnapshot::position);
    return (found.isPresent() ? found : snapshot(oldest)).orElseThrow(this::notFound);
  }

  /** Returns its newest snapshot, or its deployment if none is here. */
  Origin latest() throws IOException {
    Optional<Origin> found =
        snapshot(Comparator.comparingLong(StoredSnapshot::position).reversed());
    return (found.isPresent() ? found : deployment(LogTail::new)).orElseThrow(this::notFound);
  }

  private Optional<Origin> deployment(LogReading reading) throws IOException {
    for (StrategyReplay.Lane lane : lanes) {
      try {
        for (Batch batch : reading.from(lane.logs(), History.unbrokenFrom(lane.logs(), to))) {
          Optional<Origin> found = deploymentIn(batch, lane.logs());
          if (found.isPresent()) {
            return found;
          } else if (batch.lastPosition() >= to) {
            break;
          }
        }
      } catch (MalformedException e) {
        obstacles.add(String.valueOf(e.getMessage()));
      }
    }
    return Optional.empty();
  }

  private Optional<Origin> deploymentIn(Batch batch, List<Disk> logs) {
    for (Map.Entry<Long, Deployment> logged : deploymentsIn(batch).entrySet()) {
      Deployment deployment = logged.getValue();
      if (logged.getKey() <= to && isWanted(deployment)) {
        ArtifactFinder code = new ArtifactFinder(Map.of(), logs);
        Artifacts found = code.of(deployment);
        Replica replica =
            Replica.start(deployment, logged.getKey(), found.code().get(), found.data());
        return Optional.of(new Origin(logs, code::of, replica, false));
      }
    }
    return Optional.empty();
  }

  /** Returns them by position. */
  private static Map<Long, Deployment> deploymentsIn(Batch batch) {
    MalformedException.check(!batch.packed(), "a replay cannot read the witness's files");
    Map<Long, Deployment> found = new TreeMap<>();
    DirectBuffer records = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int at = batch.offset(); at < end; at += Records.length(records, at)) {
      if (Records.tag(records, at) == DEPLOY_TAG) {
        found.put(
            Records.position(records, at),
            ((Entry.Deploy) Records.entry(records, at)).deployment());
      }
    }
    return found;
  }

  private int numberIfWanted(Deployment deployment) {
    return isWanted(deployment) ? deployment.strategy() : 0;
  }

  /** A trusted snapshot goes first. */
  private Optional<Origin> snapshot(Comparator<StoredSnapshot> order) throws IOException {
    for (int lane = 0; lane < lanes.size(); lane++) {
      long logStart = History.unbrokenFrom(lanes.get(lane).logs(), to);
      if (logStart > 1) {
        expired = true;
        obstacles.add("a lane's log starts at position " + logStart);
      }
      List<StoredSnapshot> all = new ArrayList<>();
      for (Disk disk : lanes.get(lane).snapshots()) {
        all.addAll(StoredSnapshot.list(disk));
      }
      all.sort(Comparator.comparing((StoredSnapshot one) -> !one.trusted()).thenComparing(order));
      for (StoredSnapshot snapshot : all) {
        Optional<Origin> found = resume(snapshot, lane, logStart);
        if (found.isPresent()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Origin> resume(StoredSnapshot snapshot, int lane, long logStart)
      throws IOException {
    long position = snapshot.position();
    try {
      Deployment unchecked = DeploymentRecord.read(snapshot);
      if (!isWanted(unchecked) || (lanes.size() > 1 && unchecked.lane() != lane)) {
        return Optional.empty();
      } else if (position + 1 < logStart || position > to) {
        obstacles.add("it has a snapshot at position " + position);
        return Optional.empty();
      }
      List<Disk> logs = lanes.get(lane).logs();
      Memory memory = snapshot.read();
      Deployment deployment = DeploymentRecord.read(memory);
      ArtifactFinder code = new ArtifactFinder(Map.of(), logs);
      Artifacts found = code.of(deployment);
      Replica replica =
          Replica.resume(deployment, position, found.code().get(), found.data(), memory);
      return Optional.of(new Origin(logs, code::of, replica, true));
    } catch (MalformedException e) {
      obstacles.add(String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  private boolean isWanted(Deployment deployment) {
    if (!deployment.name().equals(name)) {
      otherNames.add(deployment.name());
      return false;
    }
    return wantedNumber == 0 || deployment.strategy() == wantedNumber;
  }

  private BadInputException notFound() {
    String upTo = to == Long.MAX_VALUE ? "" : " up to position " + to;
    String what =
        expired
            ? "what is left of the log holds no deployment of "
                + name
                + upTo
                + ", and no snapshot of it here fits; give a worker's directory of its lane with --snapshots"
            : "the log on this machine deploys no strategy named " + name + upTo;
    return new BadInputException(
        what
            + someOtherNames()
            + obstacles.stream().map("; "::concat).collect(Collectors.joining()));
  }

  private String someOtherNames() {
    List<String> first = otherNames.stream().limit(10).toList();
    return first.isEmpty() ? "" : "; its names include " + String.join(", ", first);
  }
}
