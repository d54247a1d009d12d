package dev.twinlane.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands, with real Aeron processes and a stand-in for the lab that hands out reports. */
class MainTest {
  private static final String LAB =
      """
      here=$(dirname "$3") out=${4#--out=}
      basename "$out" >>"$here/order"
      mkdir "$out/data"
      if [ -f "$here/refusal" ]; then cat "$here/refusal"; exit 2; fi
      cp "$here/$(basename "$out").json" "$out/report.json"
      """;

  @TempDir Path directory;
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();

  @BeforeEach
  void writeScenarios() throws IOException {
    scenario("a", "");
    scenario("b<&", "");
    scenario("cut", fault("isolate", "north"));
    scenario("worker", fault("kill", "north.worker1"));
    scenario("two", fault("kill", "north") + fault("pause", "south"));
  }

  @Test
  void aSeriesRotatesAndShowsEveryRunWithTheMedianAndTheWorst() throws Exception {
    report("a-1", true, 3000, 9000);
    report("a-2", true, 2500, 1e300);
    report("a-3", true, 2750, 12_345);
    report("b<&-1", false, 4000, 5000);
    report("b<&-3", true, 6000, 250_000);
    assertThat(run("series DIR/a.toml DIR/b<&.toml --out DIR/out")).isEqualTo(1);
    assertThat(Files.readAllLines(directory.resolve("order")))
        .containsExactly("a-1", "b<&-1", "a-2", "b<&-2", "a-3", "b<&-3");
    assertThat(out.toString(UTF_8).replaceAll("(?m)^(\\d \\w+ .*?) +\\d+$", "$1"))
        .endsWith(
            """
            a: 3 of 3 passed
                    p50   p99 cancel steal
            1 pass 3.00  9.00      0
            2 pass 2.50 never      0
            3 pass 2.75  12.3      0
            median 2.75  12.3      0
             worst 3.00 never      0
            b<&: 1 of 3 passed
                    p50  p99 cancel steal
            1 FAIL 4.00 5.00      0
            2 FAIL    -    -      -
            3 pass 6.00  250      0
            median 6.00  250      0
             worst 6.00  250      0
            """);
    assertThat(json("out/summary.json").at("/series/0/median/p50_us").asDouble()).isEqualTo(2750);
    assertThat(directory.resolve("out/b<&-1/data")).doesNotExist();
    assertThat(plotText()).contains("b<&", "p99.9");
  }

  @Test
  void anEarlierReportDoesNotStandInForARunThatLeftNone() throws Exception {
    report("a-1", true, 3000, 9000);
    assertThat(run("series DIR/a.toml --out DIR/out --runs 1")).isZero();
    Files.delete(directory.resolve("a-1.json"));
    assertThat(run("series DIR/a.toml --out DIR/out --runs 1")).isEqualTo(1);
    assertThat(json("out/summary.json").at("/series/0/median/p50_us").isNull()).isTrue();
  }

  @Test
  void aComparisonTakesOffTheExchangeLinksAndAeronPaysForTheRelay() throws Exception {
    report("twinlane-1", true, 3000, 9000);
    assertThat(run("compare DIR/a.toml --out DIR/out --runs 1")).as(this::logs).isZero();
    JsonNode aeron = json("out/aeron-1/report.json");
    assertThat(aeron.at("/tick_to_order_us/count").asInt()).isEqualTo(400);
    assertThat(aeron.at("/percentiles_us/0/1").asDouble()).isGreaterThan(4000);
    assertThat(json("out/summary.json").at("/ratios/p99").asDouble())
        .isEqualTo(8000 / aeron.at("/tick_to_order_us/p99").asDouble());
    assertThat(out.toString(UTF_8)).contains("p50 2.00 / ", "not tuned").doesNotContain("failover");
    assertThat(plotText()).contains("aeron", "twinlane, less 1.00 ms");
    assertNothingIsLeft("out/aeron-1");
  }

  @ParameterizedTest
  @CsvSource({"kill, north, 1s", "pause, south, 1s", "kill, north, 3s"})
  void theFaultHitsAeronsLeader(String action, String site, String at) throws Exception {
    scenario("loss", fault(action, site).replace("1s", at));
    assertThat(run("aeron DIR/loss.toml --out DIR/out")).as(this::logs).isZero();
    JsonNode aeron = json("out/report.json");
    assertThat(directory.resolve("out/logs/" + site + ".log")).content().contains("LEADER");
    assertThat(aeron.path("last_leader").asText()).isNotEqualTo(site);
    // No member may suspect the leader before its timeout, less one heartbeat.
    assertThat(aeron.path("failover_wait_us").asDouble()).isGreaterThan(1_900_000);
    assertThat(out.toString(UTF_8)).hasLineCount(1).contains("failover");
    assertNothingIsLeft("out");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          series DIR/a.toml DIR/none.toml --out DIR/out | none.toml
          series DIR/a.toml DIR/a.toml --out DIR/out | same file name
          series DIR/a.toml --out DIR/out --runs 0 | --runs: 0
          series DIR/a.toml --out DIR/a.toml | cannot be written
          compare DIR/a.toml | --out
          compare DIR/cut.toml --out DIR/out | cut.toml: Aeron can be given only one fault
          compare DIR/worker.toml --out DIR/out | only one fault
          aeron DIR/two.toml --out DIR/out | only one fault
          aeron DIR/a.toml --out DIR/out --set linger=1 | linger is no setting
          aeron DIR/a.toml --out DIR/out --set aeron.socket.so_rcvbuf=big | must be a size
          aeron DIR/a.toml --out DIR/out --set aeron.socket.so_rcvbuf=9g | net.core.rmem_max
          """)
  void badInputGetsOneLineBeforeAnythingRuns(String line, String cause) {
    assertThat(run(line)).isEqualTo(2);
    assertThat(err.toString(UTF_8)).hasLineCount(1).contains(cause);
    assertThat(directory.resolve("out")).doesNotExist();
  }

  @Test
  void theLabsRefusalEndsTheSeries() throws IOException {
    Files.writeString(directory.resolve("refusal"), "too little memory");
    assertThat(run("series DIR/a.toml --out DIR/out")).isEqualTo(2);
    assertThat(err.toString(UTF_8)).contains("too little memory");
    assertThat(Files.readAllLines(directory.resolve("order"))).hasSize(1);
  }

  @Test
  void someoneElsesDataIsLeftAlone() throws IOException {
    Path data = Files.createDirectories(directory.resolve("out/a-1/data"));
    assertThat(run("series DIR/a.toml --out DIR/out")).isEqualTo(2);
    assertThat(data).exists();
  }

  @ParameterizedTest
  @CsvSource({"'', 3000", "' --down north', 21000"})
  void theFloorPaysForEachLinkOnAnOrdersWay(String option, double linksUs) throws Exception {
    assertThat(run("floor DIR/a.toml --out DIR/out" + option)).as(err::toString).isZero();
    JsonNode floor = json("out/report.json");
    assertThat(floor.at("/tick_to_order_us/count").asInt()).isBetween(396, 404);
    assertThat(floor.at("/percentiles_us/0/1").asDouble()).isGreaterThan(linksUs);
    assertThat(directory.resolve("out").toFile().list()).containsExactly("report.json");
  }

  @Test
  void theFloorsNodesFindEachOtherByTheirHosts() throws Exception {
    String floor =
        "floor DIR/a.toml --down north --port %d --host exchange=%2$s,witness=%2$s,south.log=%2$s,south.worker1=%2$s"
            .formatted(freePorts(10), "127.0.0.1");
    CompletableFuture<Integer> others =
        CompletableFuture.supplyAsync(
            () -> run(floor + " --out DIR/others --as witness,south.log,south.worker1"));
    assertThat(run(floor + " --out DIR/out --as exchange")).as(err::toString).isZero();
    assertThat(others.get()).isZero();
    assertThat(json("out/report.json").at("/tick_to_order_us/count").asInt()).isBetween(396, 404);
    assertThat(directory.resolve("others")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "--as exchange, go together",
    "--as exchange --host exchange=127.0.0.1, north.log has none",
    "--down west, neither north nor south"
  })
  void theFloorRefusesPlacesThatDoNotFit(String options, String cause) {
    assertThat(run("floor DIR/a.toml --out DIR/out " + options)).isEqualTo(2);
    assertThat(err.toString(UTF_8)).contains(cause);
  }

  /** Returns the first of some consecutive free ports, below those that the kernel hands out. */
  private static int freePorts(int count) {
    int first = 8860;
    for (int port = first; port < first + count; port++) {
      try {
        new ServerSocket(port).close();
      } catch (IOException taken) {
        first = port + 1;
      }
    }
    return first;
  }

  private void assertNothingIsLeft(String run) {
    assertThat(ProcessHandle.current().descendants()).isEmpty();
    assertThat(directory.resolve(run).resolve("data")).doesNotExist();
  }

  private int run(String line) {
    return Main.run(
        List.of("sh", "-c", LAB, "lab"),
        new PrintStream(out, true, UTF_8),
        new PrintStream(err, true, UTF_8),
        Stream.of(line.split(" "))
            .map(word -> word.replace("DIR", directory.toString()))
            .toArray(String[]::new));
  }

  private void scenario(String name, String faults) throws IOException {
    String small = Files.readString(Path.of("src/test/resources/small.toml"));
    Files.writeString(directory.resolve(name + ".toml"), small + faults);
  }

  private static String fault(String action, String target) {
    return "[[faults]]\nat = '1s'\ndo = '%s'\ntarget = '%s'\n".formatted(action, target);
  }

  private void report(String run, boolean passed, double p50, double p99) throws IOException {
    Files.writeString(
        directory.resolve(run + ".json"),
        """
        {"passed": %s, "cancelled_unsent": 0, "failover_wait_us": null,
         "tick_to_order_us": {"p50": %s, "p99": %s}, "percentiles_us": [[50, %2$s], [99, %3$s]]}
        """
            .formatted(passed, p50, p99));
  }

  private JsonNode json(String file) throws IOException {
    return new ObjectMapper().readTree(directory.resolve(file).toFile());
  }

  private String plotText() throws Exception {
    return DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(directory.resolve("out/percentiles.svg").toFile())
        .getDocumentElement()
        .getTextContent();
  }

  private String logs() {
    StringBuilder all = new StringBuilder(out.toString(UTF_8) + err.toString(UTF_8));
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList()) {
        all.append(log).append('\n').append(Files.readString(log));
      }
    } catch (IOException e) {
      all.append(e);
    }
    return all.toString();
  }
}
