package dev.twinlane.cli.fleet;

import java.util.Optional;
import java.util.HashMap;
import dev.twinlane.admin.client.Parallel;
import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.backup.ClusterCopy;
import dev.twinlane.admin.backup.RetiredBooks;
import dev.twinlane.admin.backup.VenueBook;
import dev.twinlane.admin.client.HaltOutcome;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.GroupSpec;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.api.Strategy;
import dev.twinlane.desk.ExposureRoutes;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.desk.SymbolRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.HaltCall;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.SavedState;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Turns a backup's snapshots into the data sets that strategies start from in a new cluster. */
final class CopiedStates {
  private final ClusterCopy copy;
  private final Map<String, StrategyCode> codes = new HashMap<>();

  CopiedStates(ClusterCopy copy) {
    this.copy = copy;
  }

  /** Starts each here as the cluster will, so that nothing is refused once the first has begun. */
  void tryStarts(List<Deployment> deployments) throws IOException {
    Parallel.map(deployments, Uploads.statesAtOnce(deployments), this::tryStart);
  }

  /** Returns a file for each, in order, unless it has no state. */
  List<Optional<Path>> save(List<Deployment> deployments, Path directory) throws IOException {
    return Parallel.map(deployments, Uploads.statesAtOnce(deployments), one -> {
      Path file = directory.resolve(one.name() + ".state");
      return save(one, file) ? Optional.of(file) : Optional.empty();
    });
  }

  private boolean save(Deployment deployment, Path file) throws IOException {
    Replica replica = copy.open(deployment.name());
    try (OutputStream to = Files.newOutputStream(file)) {
      SavedState.write(replica, to);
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
      Replica started = Replica.start(next, 1, code(next).create(next.className()), Map.copyOf(data));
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
