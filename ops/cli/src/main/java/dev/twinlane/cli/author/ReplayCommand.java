package dev.twinlane.cli.author;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.cli.ClusterOption;
import dev.twinlane.cli.Ranges;
import dev.twinlane.engine.Replica;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.replay.StrategyReplay;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeDirectories;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Replays one strategy from the files of a cluster's log. */
@Command(
    name = "replay",
    sortOptions = false,
    description = "Replays one strategy from a cluster's log, and writes its orders and state.")
public final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The strategy.")
  String name = "";

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "The cluster's directory, which says where its logs are on this machine.")
  @Nullable Path cluster;

  @Option(
      names = "--log",
      paramLabel = "DIR",
      description =
          "Reads this data or archive directory of the strategy's lane instead. Repeatable.")
  List<Path> logs = new ArrayList<>();

  @Option(
      names = "--snapshots",
      paramLabel = "DIR",
      description =
          "A worker's directory of the lane, for a strategy whose deployment has expired from the"
              + " log. Repeatable.")
  List<Path> snapshots = new ArrayList<>();

  @Option(
      names = "--lane",
      paramLabel = "LANE",
      description = "For a strategy that has changed lanes: an earlier one (default: its last).")
  @Nullable Integer onlyLane;

  @Option(
      names = "--to",
      paramLabel = "POSITION",
      description = "The last position to apply (default: the last that is committed).")
  long to = Long.MAX_VALUE;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the results go (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of("runs", "replay");

  private final PrintStream out;

  public ReplayCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException {
    Ranges.check("--to", to, 1, Long.MAX_VALUE);
    if (cluster == null && logs.isEmpty()) {
      cluster = ClusterOption.fromEnvironment().orElse(null);
    }
    ClusterConfig config = cluster == null ? null : ClusterFiles.read(cluster);
    SymbolNames symbols = new SymbolNames(config);
    StrategyReplay.Result result =
        StrategyReplay.run(lanes(config), name, to, symbols::name, directory);
    result.lines().forEach(out::println);
    printFault(result.replica(), out);
    return result.agrees() ? 0 : 1;
  }

  /** Returns whether the strategy is faulted, after saying why and where in its code. */
  static boolean printFault(Replica replica, PrintStream out) {
    if (replica.fault().isEmpty()) {
      return false;
    }
    out.println("FAULTED " + replica.fault());
    replica.faultCause().ifPresent(cause -> cause.printStackTrace(out));
    return true;
  }

  private List<StrategyReplay.Lane> lanes(@Nullable ClusterConfig config) throws IOException {
    for (Path log : logs) {
      // Its one directory holds all lanes.
      if (NodeDirectories.nodeOf(new ReadOnlyDisk(log.resolve("..")))
          .equals(Optional.of(Names.WITNESS))) {
        throw new BadInputException(log + " is the witness's; give the directories of log nodes");
      } else if (log.endsWith(ClusterConfig.GATEWAY_DIRECTORY)) {
        throw new BadInputException(log + " is the gateway's; give the directories of a lane");
      }
    }
    if (!logs.isEmpty()) {
      return List.of(new StrategyReplay.Lane(disks(logs), disks(snapshots)));
    }
    if (config == null) {
      throw new BadInputException("give --cluster DIR, or --log DIR for each directory of the log");
    }
    if (onlyLane != null) {
      Ranges.check("--lane", onlyLane, 0, config.topology().lanes() - 1);
    }
    return IntStream.range(0, config.topology().lanes())
        .filter(lane -> onlyLane == null || onlyLane == lane)
        .mapToObj(
            lane ->
                new StrategyReplay.Lane(
                    disks(config.logDirectories(lane)),
                    disks(snapshots.isEmpty() ? config.workerDirectories(lane) : snapshots)))
        .toList();
  }

  private static List<Disk> disks(List<Path> directories) {
    return directories.stream().<Disk>map(ReadOnlyDisk::new).toList();
  }
}
