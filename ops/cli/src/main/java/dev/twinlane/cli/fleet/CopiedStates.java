package dev.twinlane.cli.fleet;

import dev.twinlane.admin.backup.ClusterCopy;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.SavedState;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Turns a backup's snapshots into the data sets that strategies start from in a new cluster. */
final class CopiedStates {
  private final ClusterCopy copy;
  private final SymbolTable latest;
  private final boolean timed;
  private final Map<String, StrategyCode> codes = new HashMap<>();

  /** {@code timed} says whether the new cluster reads the time of the restore from a state. */
  CopiedStates(ClusterCopy copy, SymbolTable latest, boolean timed) {
    this.timed = timed;
    this.latest = latest;
    this.copy = copy;
  }

  /** Starts each here as the cluster will, so that nothing is refused once the first has begun. */
  void tryStarts(List<Deployment> deployments) throws IOException {
    Parallel.map(deployments, Uploads.statesAtOnce(deployments), this::tryStart);
  }

  /** Returns a file for each, in order, unless it has no state. */
  List<Optional<Path>> save(List<Deployment> deployments, Path directory) throws IOException {
    return Parallel.map(
        deployments,
        Uploads.statesAtOnce(deployments),
        one -> {
          Path file = directory.resolve(one.name() + ".state");
          return save(one, file) ? Optional.of(file) : Optional.empty();
        });
  }

  private boolean save(Deployment deployment, Path file) throws IOException {
    Replica replica = copy.open(deployment.name());
    try (OutputStream to = Files.newOutputStream(file)) {
      long nowNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
      SavedState.write(replica, latest, timed ? nowNs : 0, to);
      return SavedState.exists(replica);
    } finally {
      replica.memory().free();
    }
  }

  private Deployment tryStart(Deployment next) throws IOException {
    Map<String, LoadedData> data = new TreeMap<>();
    Path state = Files.createTempFile("twinlane-restore", ".state");
    try {
      for (Map.Entry<String, String> named : next.data().entrySet()) {
        data.put(named.getKey(), LoadedData.read(copy.files().dataSet(next, named.getValue())));
      }
      boolean hasState = save(next, state);
      if (hasState) {
        data.put(SavedState.DATA_SET, LoadedData.read(state));
      }
      Replica started =
          Replica.start(next, 1, code(next).create(next.className()), Map.copyOf(data));
      started.memory().free();
      if (hasState && !started.fault().isEmpty()) {
        throw new BadInputException(next.name() + " would be faulted: " + started.fault());
      }
      return next;
    } finally {
      data.values().forEach(LoadedData::free);
      Files.delete(state);
    }
  }

  private synchronized StrategyCode code(Deployment deployment) throws IOException {
    StrategyCode code = codes.get(deployment.jarHash());
    if (code == null) {
      code = new StrategyCode(copy.files().jar(deployment));
      codes.put(deployment.jarHash(), code);
    }
    return code;
  }
}
