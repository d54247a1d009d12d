package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks, backtests and replays with the command. The tutorial's own check covers the starter. */
class AuthoringTest {
  private static final String EXAMPLES = "ROOT/sdk/examples/target/twinlane-examples.jar";
  private static final List<String> NAMES = new ArrayList<>();

  @TempDir static Path directory;

  @BeforeAll
  static void runALabThatLosesASite() throws IOException {
    Files.writeString(directory.resolve("ticks.csv"), "time,price,size\n9:30,10,1\n9:31,9,1\n");
    Files.writeString(
        directory.resolve("short.toml"),
        """
        duration = "5s"
        cluster = { segment_size = "1MB", log_memory = "4MB", snapshot_interval = "1s" }
        market = { symbols = 6, rates = [{ from = "0s", ticks_per_second = 40000, orders_per_second = 200 }] }
        strategies = [
          { kind = "market-maker", count = 1, symbols = 3, state = "1MB", home = "north" },
          { kind = "pairs-hedger", count = 1, symbols = 4, home = "south" },
        ]
        faults = [{ at = "1s", do = "kill", target = "north", for = "1s" }]
        """);
    run("lab run DIR/short.toml --out DIR/run --keep").succeeded();
    rows("run/hashes.csv").stream().map(row -> row.get(0)).distinct().forEach(NAMES::add);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReplayGivesTheLiveRunsHashesAndOrders(int strategy) throws IOException {
    String name = NAMES.get(strategy);
    String summary = run("replay " + name + " --cluster DIR/run --out DIR/all").succeeded();

    assertThat(summary).containsPattern("all [1-9]\\d* that the live replicas logged");
    assertThat(rows("all/hashes.csv")).containsAll(liveHashes(name));
    assertThat(
            rows("all/orders.csv").stream()
                .filter(row -> !row.get(9).equals("cancelled-unsent"))
                .map(row -> row.subList(0, 8)))
        .hasSizeGreaterThan(50)
        .isEqualTo(
            rows("run/exchange.csv").stream()
                .filter(row -> row.get(1).equals("order") && row.get(2).equals(name))
                .filter(row -> !List.of("stale-epoch", "too-late").contains(row.get(15)))
                .map(row -> row.subList(6, 14))
                .toList());
    assertThat(rows("all/state.csv")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theSameJarSendsTheSameOrdersThroughASitesLoss(int strategy) throws IOException {
    String name = NAMES.get(strategy);
    String replay = "replay " + name + " --cluster DIR/run --out DIR/same --diff --jar " + EXAMPLES;
    String summary = run(replay).succeeded();

    assertThat(summary.replace(",", ""))
        .contains(" " + rows("same/orders.csv").size() + " the same 0 only live 0 only new");
    assertThat(rows("same/new-positions.csv")).isEqualTo(rows("same/positions.csv"));

    assertThat(run(replay + " --from " + liveHashes(name).get(2).get(0)).succeeded())
        .contains("on a copy of the state");
    assertThat(rows("same/new-state.csv")).isEqualTo(rows("same/state.csv"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJarThatDecidesOtherwiseIsShownAndGoesOnTrading(int strategy) throws IOException {
    Outcome outcome =
        run(
            "replay %s --cluster DIR/run --out DIR/new --diff --param seed=77 --jar %s"
                .formatted(NAMES.get(strategy), EXAMPLES));

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.out())
        .contains("they part at position " + rows("new/diff.csv").get(0).get(1))
        .doesNotContain("paused", "FAULTED");
    assertThat(rows("new/diff.csv"))
        .filteredOn(row -> row.get(2).equals("new"))
        .hasSizeGreaterThan(20);
  }

  @Test
  void exportedTicksHoldEveryCauseAndABacktestReadsThem() throws IOException {
    String name = NAMES.get(0);
    String export = "export ticks --cluster DIR/run --strategy " + name;
    run(export + " --day 1 --out DIR/logged.csv").succeeded();
    List<List<String>> ticks = rows("logged.csv");

    run("replay " + name + " --cluster DIR/run --out DIR/causes").succeeded();
    assertThat(
            rows("causes/orders.csv").stream()
                .filter(row -> row.get(7).equals("tick"))
                .map(row -> Instant.EPOCH.plusNanos(Long.parseLong(row.get(8)))))
        .isNotEmpty()
        .allMatch(
            ticks.stream().map(row -> Instant.parse(row.get(0))).collect(Collectors.toSet())
                ::contains);
    String middle = ticks.get(ticks.size() / 2).get(0);
    assertThat(
            run(export + " --to " + middle).succeeded().lines().count()
                + run(export + " --from " + middle).succeeded().lines().count())
        .isEqualTo(ticks.size() + 2L);
    assertThat(
            run("backtest --class dev.twinlane.examples.Twap --data DIR/logged.csv --out DIR/logged --jar "
                    + EXAMPLES)
                .succeeded())
        .contains("symbols " + ticks.stream().map(row -> row.get(1)).distinct().count());
  }

  @Test
  void aBacktestNumbersSymbolsAsTheyAreNamed() throws IOException {
    Files.writeString(
        directory.resolve("two.csv"),
        "time,symbol,price,size\n9:30,A,10,1\n9:30,B,50,1\n9:31,B,51,1\n");
    String backtest =
        "backtest --class dev.twinlane.examples.Twap --data DIR/two.csv --out DIR/two --jar "
            + EXAMPLES;

    assertThat(run(backtest + " --symbols A,B").succeeded()).contains("0 is A, 1 is B");
    assertThat(rows("two/pnl.csv")).extracting(row -> row.get(0)).containsExactly("A", "B");
    assertThat(run(backtest).succeeded()).contains("0 is B, 1 is A");
  }

  @Test
  void aStarGivesItsSizeToEverySymbolThatHasNoneOfItsOwn() throws IOException {
    Files.writeString(
        directory.resolve("sized.csv"), "time,symbol,price,size\n9:30,A,10,1\n9:30,B,50,1\n");

    assertThat(hashWith("--tick-size *=0.01 --tick-size B=0.05 --lot-size *=10"))
        .isEqualTo(
            hashWith("--tick-size A=0.01 --tick-size B=0.05 --lot-size A=10 --lot-size B=10"))
        .isNotEqualTo(hashWith("--tick-size B=0.05"));
  }

  private String hashWith(String sizes) {
    String backtest =
        "backtest --class dev.twinlane.examples.Twap --data DIR/sized.csv --out DIR/sized --jar ";
    String printed = run(backtest + EXAMPLES + " " + sizes).succeeded();
    return printed.lines().filter(line -> line.startsWith("Hash")).findAny().orElseThrow();
  }

  @Test
  void aReplayStopsAtAnyPosition() throws IOException {
    String replay = "replay " + NAMES.get(0) + " --cluster DIR/run --out DIR/part --to ";
    List<String> checkpoint = liveHashes(NAMES.get(0)).get(2);
    assertThat(run(replay + checkpoint.get(0)).succeeded()).contains("hash " + checkpoint.get(1));

    List<List<String>> byTicks =
        rows("run/intents.csv").stream()
            .filter(row -> row.get(0).equals(NAMES.get(0)) && row.get(9).equals("tick"))
            .toList();
    long cause = Long.parseLong(byTicks.get(byTicks.size() / 2).get(2));
    for (long to : List.of(cause - 1, cause)) {
      run(replay + to).succeeded();
      assertThat(rows("part/orders.csv").stream().anyMatch(row -> row.get(0).equals("" + cause)))
          .isEqualTo(to == cause);
    }
    run(replay + 999_999_999).refused("committed only up to position");
  }

  @Test
  void aStrategyWhoseDeploymentHasExpiredIsReplayedFromASnapshot() throws IOException {
    ClusterConfig config = ClusterFiles.read(directory.resolve("run"));
    Path copy = Files.createDirectory(directory.resolve("expired"));
    Map<Long, List<Path>> segments = new TreeMap<>();

    for (Path source : config.logDirectories(1)) {
      try (Stream<Path> files = Files.list(source)) {
        for (Path file : files.toList()) {
          String name = file.getFileName().toString();
          if (Files.notExists(copy.resolve(name))) {
            Path link = Files.createSymbolicLink(copy.resolve(name), file);
            Matcher start = Pattern.compile("-at(\\d+)-").matcher(name);
            if (start.find()) {
              segments
                  .computeIfAbsent(Long.valueOf(start.group(1)), any -> new ArrayList<>())
                  .add(link);
            }
          }
        }
      }
    }
    String replay = "replay pairs-hedger-1 --log DIR/expired --out DIR/late";
    String whole = run(replay.replace("late", "whole")).succeeded();
    // The copy has North's last segment, which the lab's stop may have left shorter than South's.
    long end = Long.parseLong(whole.replaceFirst("(?s).*? at position (\\d+).*", "$1"));
    assertThat(liveHashes("pairs-hedger-1"))
        .filteredOn(row -> Long.parseLong(row.get(0)) <= end)
        .hasSizeGreaterThan(5)
        .isSubsetOf(rows("whole/hashes.csv"));
    // A lane may start its second segment before anything is deployed.
    for (List<Path> oldest : segments.values()) {
      for (Path link : oldest) {
        Files.delete(link);
      }
      if (run(replay.replace("late", "whole" + oldest.get(0).getFileName())).exitCode() != 0) {
        break;
      }
    }
    run(replay).refused("no snapshot of it here fits");

    String summary = run(replay + " --snapshots " + config.workerDirectories(1).get(0)).succeeded();
    String ending = whole.lines().findFirst().orElseThrow();
    assertThat(summary).startsWith(ending + " It was replayed from its snapshot at position ");
    long from = Long.parseLong(summary.replaceFirst("(?s).*snapshot at position (\\d+).*", "$1"));
    // The only snapshot that fits may lie behind the last checkpoint, so there may be no row.
    assertThat(rows("late/hashes.csv"))
        .isEqualTo(
            rows("whole/hashes.csv").stream()
                .filter(row -> Long.parseLong(row.get(0)) > from)
                .toList());
  }

  /** The lab's replicas ran on this JVM's version. */
  @Test
  void anotherJavaReachesTheSameHashes() throws IOException, InterruptedException {
    Path own = Path.of(System.getProperty("java.home")).toRealPath();
    List<Path> others = new ArrayList<>();
    try (Stream<Path> homes = Files.list(own.getParent())) {
      for (Path home : homes.toList()) {
        Path release = home.resolve("release");
        if (Files.exists(release)
            && Files.readString(release).matches("(?s).*JAVA_VERSION=\"[2-9]\\d\\b.*")
            && !home.toRealPath().equals(own)) {
          others.add(home);
        }
      }
    }
    assumeTrue(!others.isEmpty(), "no newer Java is installed beside this one");

    for (String name : NAMES) {
      ProcessBuilder replay =
          new ProcessBuilder(
              others.get(0).resolve("bin/java").toString(),
              "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
              "-cp",
              System.getProperty("java.class.path"),
              Main.class.getName(),
              "replay",
              name,
              "--cluster=run",
              "--out=other");
      Outcome.of(replay.directory(directory.toFile()).start()).succeeded();
      assertThat(rows("other/hashes.csv")).containsAll(liveHashes(name));
    }
  }

  @Test
  void theCheckPassesTheExamplesAndRefusesWhatIsNoStrategy() {
    assertThat(run("strategy check " + EXAMPLES).succeeded().lines())
        .hasSizeGreaterThanOrEqualTo(4)
        .allMatch(line -> line.endsWith(" is fit to deploy."));
    for (String unfit : List.of("DIR/ticks.csv", EXAMPLES + " --class Missing")) {
      Outcome outcome = run("strategy check " + unfit);
      assertThat(outcome.exitCode()).isEqualTo(1);
      assertThat(outcome.out()).contains("is refused:");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          strategy new DIR | is not empty
          strategy check DIR/none.jar | no such file
          backtest --jar JAR --data DIR/ticks.csv | choose a strategy with --class: dev.twinlane
          backtest --jar JAR TWAP --data DIR/none.csv | none.csv: there is no such file
          backtest --jar JAR TWAP --data DIR/short.toml | short.toml: line 1:
          backtest --jar JAR TWAP --data DIR/ticks.csv --columns cost=2 | no column role 'cost'
          backtest --jar JAR TWAP --data DIR/ticks.csv --symbols X | no ticks of 'X'
          backtest --jar JAR TWAP --data DIR/ticks.csv --latency-us 0 | --latency-us
          backtest --jar JAR TWAP --data DIR/ticks.csv --param seed=x | does not start
          backtest --jar JAR TWAP --data DIR/ticks.csv --param sead=1 | has no parameter sead
          replay pairs-hedger-1 --cluster DIR/run --diff | give --jar
          replay pairs-hedger-1 --cluster DIR/run --out DIR/none --jar JAR --class Gone | Gone
          replay pairs-hedger-1 --cluster DIR/run --out DIR/none --jar JAR --param sead=1 | no parameter sead
          replay pairs-hedger-1 --cluster DIR/run --out DIR/none --jar JAR --from 999999999 | ends at position
          shadow nobody --cluster DIR/run --out DIR/none --jar JAR | its names include
          export ticks --cluster DIR/run | --strategy with one name
          export ticks --cluster DIR/run --strategy nobody | no strategy named nobody
          export ticks --log DIR/run --strategy pairs-hedger-1 --day 2 | no ticks of pairs-hedger-1
          replay nobody --out DIR/none | give --cluster
          replay nobody --cluster DIR/run --out DIR/none | its names include
          """)
  void badInputGetsOneLine(String line, String cause) {
    run(line.replace("JAR", EXAMPLES).replace("TWAP", "--class dev.twinlane.examples.Twap"))
        .refused(cause);
  }

  private static Outcome run(String line) {
    return Outcome.of(line, directory);
  }

  /**
   * Leaves out the last checkpoint, which follows the close. Only a later batch shows in the files
   * that it was committed, and the lab may have stopped the nodes before one came.
   */
  private static List<List<String>> liveHashes(String name) throws IOException {
    List<List<String>> hashes =
        rows("run/hashes.csv").stream()
            .filter(row -> row.get(0).equals(name))
            .map(row -> row.subList(2, 4))
            .toList();
    long last = hashes.stream().mapToLong(row -> Long.parseLong(row.get(0))).max().orElseThrow();
    List<List<String>> stored =
        hashes.stream().filter(row -> Long.parseLong(row.get(0)) < last).toList();
    assertThat(stored).hasSizeGreaterThan(5);
    return stored;
  }

  private static List<List<String>> rows(String file) throws IOException {
    return Files.readAllLines(directory.resolve(file)).stream()
        .skip(1)
        .map(line -> List.of(line.split(",", -1)))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"-10.01, -9.99", "0.19, 0.20"})
  void theCertifierTradesOnlyItsTwoLotsAtAnyPrice(String bid, String ask) throws IOException {
    StringBuilder quotes = new StringBuilder("time,symbol,bid,bid_size,ask,ask_size\n");
    for (int second = 10; second < 20; second++) {
      quotes.append("9:30:%d,A,%s,%d,%s,500\n".formatted(second, bid, 500 + second, ask));
    }
    Files.writeString(directory.resolve("odd.csv"), quotes);

    run("backtest --class dev.twinlane.examples.Certifier --negative-prices A --tick-size A=0.01 --data DIR/odd.csv --out DIR/odd --jar "
            + EXAMPLES)
        .succeeded();

    assertThat(Files.readAllLines(directory.resolve("odd/trades.csv")).stream().skip(1))
        .satisfiesExactly(
            row -> assertThat(row).contains(",buy,1,"),
            row -> assertThat(row).contains(",sell,1,"));
  }

  @Test
  void aBacktestBooksEveryKindOfOrderThroughBustsAndCorrections() throws IOException {
    StringBuilder ticks = new StringBuilder("time,symbol,price,size\n");
    for (int second = 10; second < 60; second++) {
      ticks.append("9:30:").append(second).append(",A,10,500\n");
    }
    Files.writeString(directory.resolve("flat.csv"), ticks);

    assertThat(
            run("backtest --class dev.twinlane.examples.Certifier --param repeat=true --param pace=5ms --surprise-ratio 0.5 --data DIR/flat.csv --out DIR/flat --jar "
                    + EXAMPLES)
                .succeeded())
        .doesNotContain("PAUSED");
    List<String> trades = Files.readAllLines(directory.resolve("flat/trades.csv"));
    assertThat(trades).hasSizeGreaterThan(50).anyMatch(row -> row.contains(",buy,-1,"));
    String position = trades.get(trades.size() - 1).split(",", -1)[5];
    assertThat(directory.resolve("flat/pnl.csv")).content().contains("A," + position + ",");
  }
}
