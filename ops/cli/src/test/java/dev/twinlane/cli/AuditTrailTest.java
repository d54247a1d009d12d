package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.twinlane.lab.rig.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The audit trail of a lab run with a failover, held against the lab's own evidence. */
class AuditTrailTest {
  private static final String SCENARIO =
      """
      name = "trail"
      seed = 3
      duration = "12s"
      [cluster]
      workers_per_site = 1
      failure_timeout = "1000ms"
      segment_size = "1MB"
      log_memory = "8MB"
      snapshot_interval = "1s"
      [market]
      symbols = 20
      rates = [{ from = "0s", ticks_per_second = 20000, orders_per_second = 200 }]
      [exchange]
      reject_ratio = 0.02
      [[strategies]]
      kind = "market-maker"
      count = 2
      symbols = 5
      [[strategies]]
      kind = "pairs-hedger"
      count = 4
      symbols = 4
      hot_symbols = 2
      [[faults]]
      at = "3s"
      do = "kill"
      target = "north"
      for = "3s"
      """;
  private static final List<String> TERMS =
      List.of("strategy,order_id,position,ordinal,kind,symbol,side,quantity,cause".split(","));

  @TempDir static Path directory;
  private static List<CSVRecord> orders;

  @BeforeAll
  static void runTheLab() throws IOException {
    Files.writeString(directory.resolve("trail.toml"), SCENARIO);
    run("lab run DIR/trail.toml --out DIR/run --keep").succeeded();
    orders = parse(run("export --log DIR/run").succeeded());
  }

  @Test
  void theExportHasEveryIntentThatAFreshReplayFinds() throws IOException {
    assertThat(orders.stream().map(row -> terms(row, fixed(row), "outcome")).sorted().toList())
        .isEqualTo(
            evidence("intents").stream()
                .map(row -> terms(row, row.get("price"), "outcome"))
                .sorted()
                .toList());
    assertThat(orders)
        .map(row -> row.get("outcome"))
        .contains("accepted", "rejected", "cancelled-unsent");
  }

  @Test
  void theExportAgreesWithTheExchangeOnEachOrderThatItTook() throws IOException {
    Map<String, String> taken = new TreeMap<>();
    for (CSVRecord row : evidence("exchange")) {
      if (row.get("event").equals("order") && row.get("result").matches("accepted|rejected")) {
        long waitNs = Long.parseLong(row.get("time_ns")) - Long.parseLong(row.get("cause_time_ns"));
        taken.put(
            row.get("order_id"), terms(row, row.get("price"), "result", "epoch", "site") + waitNs);
      }
    }
    Map<String, String> exported = new TreeMap<>();
    for (CSVRecord row : orders) {
      if (!row.get("outcome").equals("cancelled-unsent")) {
        Duration wait =
            Duration.between(
                Instant.parse(row.get("cause_time")), Instant.parse(row.get("outcome_time")));
        exported.put(
            row.get("order_id"),
            terms(row, fixed(row), "outcome", "epoch", "site") + wait.toNanos());
      }
    }
    assertThat(exported).isEqualTo(taken);
  }

  @Test
  void theExportedFillsAddUpToTheExchangesPositions() throws IOException {
    run("export fills --log DIR/run --out DIR/fills.csv").succeeded();
    Map<String, Long> held = new HashMap<>();
    for (CSVRecord fill : parse(Files.readString(directory.resolve("fills.csv")))) {
      long quantity =
          Long.parseLong(fill.get("quantity")) * (fill.get("side").equals("buy") ? 1 : -1);
      held.merge(fill.get("strategy") + fill.get("symbol"), quantity, Long::sum);
    }
    for (CSVRecord row : evidence("positions")) {
      if (row.get("source").equals("exchange")) {
        held.merge(
            row.get("strategy") + row.get("symbol"),
            -Long.parseLong(row.get("position")),
            Long::sum);
      }
    }
    assertThat(held.values()).containsOnly(0L);
  }

  @Test
  void anOrderIsExplainedFromOneArchiveAloneAndNothingIsWritten() throws IOException {
    Map<Path, String> before = files();
    CSVRecord order =
        orders.stream().filter(row -> row.get("cause").equals("tick")).findFirst().orElseThrow();
    String explain = "explain " + order.get("order_id");
    JsonNode story = json(explain + " --json --log DIR/run/archive/south.log");
    assertThat(story.at("/emitter/site").asText()).isEqualTo(order.get("site"));
    assertThat(story.at("/code/jar").asText()).isEqualTo(order.get("jar"));

    String dump = "log dump DIR/run --json --lane %s --from %2$s --to %2$s";
    JsonNode tick = json(dump.formatted(order.get("lane"), order.get("position")));
    assertThat(tick.get("time").asText()).isEqualTo(order.get("cause_time"));
    assertThat(run(explain + " --cluster DIR/run").succeeded())
        .contains(
            "size=" + tick.get("size"),
            "symbol=" + tick.get("symbol").asText(),
            order.get("strategy"));
    assertThat(run("log dump DIR/run --type grant").succeeded())
        .contains("site=north", "site=south");
    assertThat(run("log verify DIR/run/data/south.log DIR/run/archive/south.log").succeeded())
        .contains("All is sound");
    assertThat(files()).isEqualTo(before);
  }

  @Test
  void damageIsNamedAndListedAround() throws IOException {
    Path copy = Files.createDirectories(directory.resolve("copy"));
    for (Path file : files().keySet()) {
      if (file.toString().matches(".*/south.log/lane0/.*\\.(log|archive)1")) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    String first;
    try (Stream<Path> copied = Files.list(copy)) {
      first =
          copied.map(Path::toString).filter(name -> name.contains("-at1-")).findAny().orElseThrow();
    }
    try (RandomAccessFile file = new RandomAccessFile(first, "rw")) {
      file.write(new byte[8]);
    }
    Outcome verdict = run("log verify DIR/copy");
    assertThat(verdict.exitCode()).isEqualTo(1);
    assertThat(verdict.out())
        .contains("DAMAGED " + first + " at byte 0: no sound batch holds position 1");
    Outcome dump = run("log dump DIR/copy --type deploy");
    assertThat(dump.exitCode()).isEqualTo(1);
    assertThat(dump.err()).contains("no sound copy of positions 1 to 1");
    assertThat(dump.out()).contains("market-maker");
    run("export --log DIR/copy").refused("do not say whose they are");
  }

  @Test
  void filesDoNotDenyAnOrderBeyondTheirEnd() {
    String later = orders.get(0).get("order_id").substring(0, 9) + "00100000000";
    for (String source : List.of(" --log DIR/run", " --cluster DIR/run")) {
      Outcome unknown = run("explain " + later + source);
      assertThat(unknown.exitCode()).as("%s", unknown).isOne();
      assertThat(unknown.err()).contains("INCOMPLETE", "record ends at");
    }
  }

  @Test
  void mistakesAreRefusedWithTheirCause() {
    String known = orders.get(0).get("order_id");
    run("explain 12345 --log DIR/run").refused("this one has 5");
    run("explain " + known).refused("give --cluster DIR");
    String foreign = (known.startsWith("0") ? "1" : "0") + known.substring(1);
    run("explain " + foreign + " --log DIR/run").refused("of another cluster");
    run("explain " + known + " --log DIR/none").refused("is not a directory");
    run("export --log DIR/run --strategy nobody --out DIR/none.csv").refused("no strategy named");
    run("replay any --log DIR/run/data/witness/main").refused("is the witness's");
    run("log verify ROOT/docs").refused("no log and no archive");
    run("log dump DIR/run --type tock").refused("tick");
    run("log dump DIR/run --from 9 --to 8").refused("--to");
    assertThat(directory.resolve("none.csv")).doesNotExist();
  }

  private static Outcome run(String line) {
    return Outcome.of(line, directory);
  }

  private static JsonNode json(String line) throws IOException {
    return new ObjectMapper().readTree(run(line).succeeded());
  }

  private static Map<Path, String> files() throws IOException {
    Map<Path, String> files = new TreeMap<>();
    Directories.list(directory.resolve("run"))
        .forEach((path, about) -> files.put(path, about.size() + " " + about.lastModifiedTime()));
    return files;
  }

  private static String fixed(CSVRecord row) {
    return new BigDecimal(row.get("price")).movePointRight(4).toString();
  }

  private static String terms(CSVRecord row, String price, String... more) {
    return Stream.concat(TERMS.stream(), Stream.of(more))
        .map(row::get)
        .collect(Collectors.joining(" ", "", " " + price + " "));
  }

  private static List<CSVRecord> evidence(String table) throws IOException {
    return parse(Files.readString(directory.resolve("run/" + table + ".csv")));
  }

  private static List<CSVRecord> parse(String csv) throws IOException {
    return CSVFormat.DEFAULT.builder().setHeader().get().parse(new StringReader(csv)).getRecords();
  }
}
