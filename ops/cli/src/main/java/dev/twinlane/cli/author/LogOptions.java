package dev.twinlane.cli.author;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.cli.ClusterOption;
import dev.twinlane.cli.Ranges;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.replay.StrategyReplay;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a strategy's log and snapshots are on this machine. */
final class LogOptions {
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

  List<StrategyReplay.Lane> lanes(@Nullable Integer onlyLane, Function<Path, Disk> opener)
      throws IOException {
    ClusterConfig config = config();
    Function<List<Path>, List<Disk>> disks = paths -> paths.stream().map(opener).toList();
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
      return List.of(new StrategyReplay.Lane(disks.apply(logs), disks.apply(snapshots)));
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
                    disks.apply(config.logDirectories(lane)),
                    disks.apply(snapshots.isEmpty() ? config.workerDirectories(lane) : snapshots)))
        .toList();
  }

  IntFunction<String> symbols() {
    return new SymbolNames(config())::name;
  }

  private @Nullable ClusterConfig config() {
    if (cluster == null && logs.isEmpty()) {
      cluster = ClusterOption.fromEnvironment().orElse(null);
    }
    return cluster == null ? null : ClusterFiles.read(cluster);
  }
}
