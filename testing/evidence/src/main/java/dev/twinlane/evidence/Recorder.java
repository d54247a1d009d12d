package dev.twinlane.evidence;

import com.sun.management.OperatingSystemMXBean;
import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.evidence.replay.LaneReplay;
import dev.twinlane.evidence.replay.ReplayTables;
import dev.twinlane.evidence.replay.Turns;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.History;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Turns a finished run into evidence files. */
final class Recorder {
  /** Each group scans every tick, so more groups balance better but cost more. */
  private static final int MAX_GROUPS = 32;

  private final Run run;
  private final Path directory;
  private final LaneSupply supply;

  Recorder(Run run, Path directory, LaneSupply supply) {
    this.supply = supply;
    this.run = run;
    this.directory = directory;
  }

  void write() throws IOException {
    write(
        lane -> History.read(lane.disks(), lane.commitPosition()),
        new ArtifactFinder(
                run.jars(), run.lanes().stream().flatMap(lane -> lane.disks().stream()).toList())
            ::of,
        Math.min(MAX_GROUPS, 2 * Runtime.getRuntime().availableProcessors()),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            / 3
            * 2);
  }

  void write(
      Function<Run.LaneLog, Iterable<Batch>> logs,
      Function<Deployment, Artifacts> code,
      int groups,
      long memoryBytes)
      throws IOException {
    Files.createDirectories(directory);
    writeConditions(run.conditions(), directory);
    try (ReplayTables tables = new ReplayTables(run, directory)) {
      for (int lane = 0; lane < run.lanes().size(); lane++) {
        supply.bring(lane);
        Run.LaneLog log = run.lanes().get(lane);
        Turns turns = new Turns(memoryBytes);
        boolean more = true;
        while (more) {
          more =
              new LaneReplay(lane, turns, groups, code, run.replicas(), tables)
                  .run(() -> logs.apply(log));
        }
      }
      writeHashes(tables);
      writeReplicas(tables);
      writePositions(tables);
    }
  }

  static void writeConditions(Conditions conditions, Path directory) throws IOException {
    Json.writeRun(directory, conditions);
    try (TableWriter table = Table.FAULTS.writerIn(directory)) {
      for (FaultEvent event : FaultEvent.of(conditions.faults())) {
        table.row(event.timeNs(), event.phase(), event.action(), event.target(), event.peer());
      }
    }
  }

  private void writeHashes(ReplayTables names) throws IOException {
    // The nodes run on after their last statuses, so a strategy may be deployed past the log's end.
    long end = run.lanes().stream().mapToLong(Run.LaneLog::commitPosition).min().orElse(0);
    Set<Integer> deployed =
        names.deployments().stream().map(Deployment::strategy).collect(Collectors.toSet());
    try (TableWriter table = Table.HASHES.writerIn(directory)) {
      for (Site site : Site.values()) {
        HashLog.read(
            run.hashLogs(),
            site,
            row -> {
              if (deployed.contains(row.strategy()) || row.position() <= end) {
                table.row(names.name(row.strategy()), site.label(), row.position(), row.hash());
              }
            });
      }
    }
  }

  private void writeReplicas(ReplayTables names) throws IOException {
    try (TableWriter table = Table.REPLICAS.writerIn(directory)) {
      for (Run.LastReplica last : run.replicas()) {
        String name = names.name(last.strategy());
        table.row(name, last.site().label(), last.position(), last.hash(), last.problem());
      }
    }
  }

  // Every source gets a row for every symbol that any source names, so that a flat position shows.
  private void writePositions(ReplayTables names) throws IOException {
    Set<Integer> strategies = new TreeSet<>(run.exchangePositions().keySet());
    names.deployments().forEach(deployment -> strategies.add(deployment.strategy()));
    try (TableWriter table = Table.POSITIONS.writerIn(directory)) {
      for (int strategy : strategies) {
        Map<String, Map<Integer, Long>> sources = new TreeMap<>();
        sources.put(Names.EXCHANGE, run.exchangePositions().getOrDefault(strategy, Map.of()));
        run.replicas().stream()
            .filter(last -> last.strategy() == strategy)
            .forEach(last -> sources.put(last.site().label(), last.positions()));
        Set<Integer> symbols = new TreeSet<>();
        sources.values().forEach(positions -> symbols.addAll(positions.keySet()));
        for (int symbol : symbols) {
          sources.forEach(
              (source, positions) ->
                  table.row(
                      names.name(strategy),
                      run.symbol(symbol),
                      source,
                      positions.getOrDefault(symbol, 0L)));
        }
      }
    }
  }
}
