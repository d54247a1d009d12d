package dev.twinlane.bench;

import dev.twinlane.bench.aeron.AeronRun;
import dev.twinlane.bench.floor.FloorRun;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The {@code twinlane bench} command. It exits with 0 if every run passed. */
@Command(
    name = "twinlane bench",
    description = "Measures Twinlane over several runs, alone or against Aeron Cluster.",
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final int MAX_RUNS = 100;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  static final class Output {
    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "Where the results go.")
    Path directory = Path.of("");
  }

  static final class Runs {
    @Option(names = "--runs", paramLabel = "N", description = "How often each is run (default 3).")
    int count = 3;
  }

  static final class Overrides {
    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Changes Aeron's tuning.")
    Map<String, String> properties = new LinkedHashMap<>();
  }

  private final List<String> twinlane;
  private final PrintStream out;

  private Main(List<String> twinlane, PrintStream out) {
    this.twinlane = twinlane;
    this.out = out;
  }

  /** The first argument is Twinlane's own class path, which has no Aeron on it. */
  public static void main(String[] arguments) {
    List<String> twinlane = new ArrayList<>();
    twinlane.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    twinlane.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    twinlane.addAll(List.of("-cp", arguments[0], dev.twinlane.cli.Main.class.getName()));
    List<String> rest = List.of(arguments).subList(1, arguments.length);
    System.exit(run(twinlane, System.out, System.err, rest.toArray(String[]::new)));
  }

  static int run(List<String> twinlane, PrintStream out, PrintStream err, String... arguments) {
    return dev.twinlane.cli.Main.execute(
        new CommandLine(new Main(twinlane, out)), out, err, arguments);
  }

  @Command(
      name = "compare",
      description = "Runs Twinlane and Aeron Cluster in turn, and prints the ratios.")
  int compare(
      @Parameters(paramLabel = "FILE", description = "The scenario.") Path file,
      @Mixin Output output,
      @Mixin Runs runs,
      @Mixin Overrides overrides)
      throws IOException, InterruptedException {
    Scenario.Links links = Scenario.load(file).links();
    double exchangeLinksUs = (double) (links.northExchangeNs() + links.southExchangeNs()) / 2e3;
    Series ours = new Series("twinlane", new LabRun(twinlane, file), exchangeLinksUs);
    Series theirs = new Series("aeron", new AeronRun(file, overrides.properties)::run, 0);
    List<Series> both = List.of(ours, theirs);
    measure(both, runs.count, output.directory);
    List<Ratio> ratios = Ratio.between(ours, theirs);
    out.println(
        "twinlane / aeron, with "
            + Figure.P50.format(exchangeLinksUs)
            + " ms of exchange links taken off Twinlane's p50 and p99:");
    ratios.forEach(ratio -> out.println("  " + ratio.line()));
    if (!links.spin()) {
      out.println(
          "Nothing was allowed to spin, so Aeron was not tuned. Do not quote these ratios.");
    }
    return finish(both, ratios, output.directory);
  }

  @Command(name = "series", description = "Runs Twinlane alone on several scenarios in rotation.")
  int series(
      @Parameters(paramLabel = "FILE", arity = "1..*", description = "The scenarios.")
          List<Path> files,
      @Mixin Output output,
      @Mixin Runs runs)
      throws IOException, InterruptedException {
    List<Series> all = new ArrayList<>();
    for (Path file : files) {
      Scenario.load(file);
      String name = String.valueOf(file.getFileName()).replaceFirst("\\.toml$", "");
      if (all.stream().anyMatch(series -> series.name().equals(name))) {
        throw new BadInputException(file + ": another of the scenarios has the same file name");
      }
      all.add(new Series(name, new LabRun(twinlane, file), 0));
    }
    measure(all, runs.count, output.directory);
    return finish(all, List.of(), output.directory);
  }

  @Command(name = "aeron", description = "Runs Aeron Cluster once, and prints one line.")
  int aeron(
      @Parameters(paramLabel = "FILE", description = "The scenario.") Path file,
      @Mixin Output output,
      @Mixin Overrides overrides)
      throws IOException, InterruptedException {
    Outcome outcome =
        Rotation.once(new AeronRun(file, overrides.properties)::run, output.directory);
    out.println("aeron: " + outcome.line(output.directory));
    return outcome.passed() ? 0 : 1;
  }

  @Command(
      name = "floor",
      description = "Times an order's hops, bytes and one sync alone, on one machine or several.")
  int floor(
      @Parameters(paramLabel = "FILE", description = "The scenario.") Path file,
      @Mixin Output output,
      @Mixin FloorOptions options)
      throws IOException, InterruptedException {
    FloorRun run = options.of(Scenario.load(file));
    Outcome outcome = Rotation.once(run::run, output.directory);
    out.println(
        "floor: "
            + (run.measures() ? outcome.line(output.directory) : "see the exchange's output"));
    return 0;
  }

  private void measure(List<Series> all, int runs, Path directory)
      throws IOException, InterruptedException {
    if (runs < 1 || runs > MAX_RUNS) {
      throw new BadInputException("--runs: " + runs + " is not from 1 to " + MAX_RUNS);
    }
    if (Files.isDirectory(directory)) {
      Files.deleteIfExists(directory.resolve(Summary.FILE));
      Files.deleteIfExists(directory.resolve(SeriesPlot.FILE));
    }
    Rotation.run(all, runs, directory, out);
    out.println("\nTimes in ms; first, strat: p99 of the first second, of the worst strategy");
    all.forEach(series -> out.print(Table.of(series)));
  }

  private static int finish(List<Series> all, List<Ratio> ratios, Path directory)
      throws IOException {
    Summary.write(all, ratios, directory);
    SeriesPlot.write(all, directory);
    return all.stream().allMatch(Series::passed) ? 0 : 1;
  }
}
