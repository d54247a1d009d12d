package dev.twinlane.cli.author;

import dev.twinlane.cli.Ranges;
import dev.twinlane.engine.Replica;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.replay.Candidate;
import dev.twinlane.replay.Comparison;
import dev.twinlane.replay.StrategyReplay;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

  @Mixin LogOptions files = new LogOptions();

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

  @Option(
      names = "--jar",
      paramLabel = "JAR",
      description = "Also runs this new jar over the log, and compares their orders.")
  @Nullable Path jarFile;

  @Option(
      names = "--diff",
      description = "Prints the first orders that differ, and exits with 1 if there are any.")
  boolean diff;

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description = "Where the new jar takes over, as in an upgrade (default: at the start).")
  long from;

  @Mixin CandidateOptions candidate = new CandidateOptions();

  private final PrintStream out;

  public ReplayCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException {
    Ranges.check("--to", to, 1, Long.MAX_VALUE);
    Ranges.check("--from", from, 0, to);
    if (jarFile == null) {
      if (diff || from != 0 || candidate.areGiven()) {
        throw new BadInputException("give --jar with the new jar that those options are for");
      }
      return report(replay(null));
    }
    Candidate loaded = candidate.load(jarFile);
    try (Comparison comparison = new Comparison(files.symbols(), directory, out::println, diff)) {
      StrategyReplay.Result live = replay(new StrategyReplay.Trial(loaded, from, comparison));
      if (!live.agrees()) {
        return report(live);
      }
      return printFault(comparison.candidate(), out) || (diff && comparison.differs()) ? 1 : 0;
    }
  }

  private StrategyReplay.Result replay(StrategyReplay.@Nullable Trial trial) throws IOException {
    List<StrategyReplay.Lane> lanes = files.lanes(onlyLane, ReadOnlyDisk::new);
    return StrategyReplay.run(lanes, name, to, trial, files.symbols(), directory);
  }

  private int report(StrategyReplay.Result result) {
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
}
