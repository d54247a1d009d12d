package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.cli.FirmModel.Book;
import dev.twinlane.cli.FirmModel.Symbol;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives a real cluster an operator's commands in a random order, over days and through a restore,
 * and compares it with a {@link FirmModel} after each. Every command is repeated, and some are
 * first cut off. In the last run the venue busts or corrects some fills. {@link
 * FirmAtTwoVenuesTest} adds accounts and a second venue.
 */
@Timeout(900)
class FirmOverDaysTest {
  private static final int[][] RATIOS = {{1, 1}, {2, 1}, {3, 1}, {3, 2}, {1, 50}};
  private static final String IDLE = "public class Idle implements dev.twinlane.api.Strategy {}";

  @TempDir Path root;
  private final FirmModel model = new FirmModel();
  private final Story story = new Story();
  private final Map<Symbol, String> splitsOfTheNight = new LinkedHashMap<>();
  private final Set<String> exported = new HashSet<>();
  private final Map<String, Long> answered = new TreeMap<>();
  private final Map<String, Symbol> byAnyName = new TreeMap<>();
  private boolean busts;
  private Random random;
  private Path directory;
  private LocalCluster cluster;

  static Stream<Arguments> seeds() {
    long first = Long.getLong("twinlane.firstSeed", 1);
    return Stream.concat(
        LongStream.range(first, first + Long.getLong("twinlane.seeds", 2))
            .mapToObj(seed -> Arguments.of(seed, false)),
        Stream.of(Arguments.of(first, true)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theClusterAgreesWithAPlainModelAfterEveryCommand(long seed, boolean withBusts)
      throws Exception {
    busts = withBusts;
    random = new Random(seed * 7919);
    try {
      start("old");
      String jar = cluster.jar("idle", "Idle", IDLE);
      for (String name : FirmModel.STRATEGIES) {
        give("deploy --class Idle --home north --symbols S0,S1 --name " + name + jar);
      }
      for (Symbol symbol : model.symbols) {
        multiply(symbol);
      }
      dayAndNight();
      retire();
      dayAndNight();
      restore();
      dayAndNight();
    } finally {
      cluster.close();
    }
  }

  private void dayAndNight() throws Exception {
    splitsOfTheNight.clear();
    give("open-market");
    model.open();
    shuffled(
        this::trade,
        this::trade,
        this::trade,
        this::trade,
        this::restrain,
        this::rename,
        this::drain);
    give("close-market");
    shuffled(
        this::split,
        this::split,
        this::split,
        this::changeLanes,
        this::changeLanes,
        this::restrain,
        () -> multiply(any(model.symbols)));
  }

  private void shuffled(Story.Step... steps) throws Exception {
    story.shuffled(random, this::compare, steps);
  }

  private void trade() throws Exception {
    String strategy = any(model.live());
    if (!Set.of("paused").containsAll(model.restraints(strategy))) {
      return;
    }
    Symbol symbol = any(model.symbols);
    int sign = random.nextBoolean() ? 1 : -1;
    String line =
        "order %s %s %d %s --market --json --key k%d"
            .formatted(
                strategy,
                sign > 0 ? "buy" : "sell",
                10 + 10 * random.nextInt(9),
                symbol.name,
                story.size());
    story.add(line);
    cluster.run(line);
    String exportedAs =
        String.join(" ", strategy, symbol.name, "" + symbol.multiplier, sign > 0 ? "buy" : "sell");
    story.eventually(
        () -> {
          String printed = cluster.run(line).out();
          assertThat(printed)
              .containsPattern(
                  "\"(filled|cancelled|cancelled-unsent|rejected|denied|market-closed|too-late)\"");
          JsonNode answer = new ObjectMapper().readTree(printed);
          String id = answer.get("orderId").asText();
          model.orders.put(id, new FirmModel.Sent(strategy, symbol, exportedAs, sign, model.day));
          answered.put(id, answer.get("shares").asLong());
          return assertThat(bookFills().getOrDefault(id, 0L))
              .isEqualTo(answer.get("shares").asLong());
        });
  }

  private void restrain() throws Exception {
    String strategy = any(model.live());
    List<String> words =
        any(
            List.of(
                List.of("halted", "halt", "lift"),
                List.of("paused", "pause", "resume"),
                List.of("reduce-only", "reduce-only", "reduce-only --undo")));
    boolean ends = model.restraints(strategy).remove(words.get(0));
    if (!ends) {
      model.restraints(strategy).add(words.get(0));
    }
    give(words.get(ends ? 2 : 1) + " " + strategy);
  }

  private void rename() throws Exception {
    Symbol symbol = any(model.symbols);
    String name = "N" + story.size();
    give("symbol rename " + symbol.name + " " + name);
    byAnyName.put(symbol.name, symbol);
    symbol.name = name;
  }

  private void multiply(Symbol symbol) throws Exception {
    symbol.multiplier = 2 + random.nextInt(4);
    give("symbol set " + symbol.name + " --multiplier " + symbol.multiplier);
  }

  private void drain() throws Exception {
    String line = "drain " + (1 + random.nextInt(2));
    give(line);
    give(line + " --undo");
  }

  private void split() throws Exception {
    Symbol symbol = any(model.symbols);
    int[] ratio = RATIOS[random.nextInt(RATIOS.length)];
    if (ratio[1] == 1 && random.nextBoolean()) {
      story.add("(cut off)");
      InstrumentsTest.splitAtTheVenueAlone(directory, symbol.number, ratio[0], false);
    }
    splitsOfTheNight.put(symbol, ratio[0] + ":" + ratio[1]);
    give("symbol split " + symbol.name + " " + splitsOfTheNight.get(symbol));
    symbol.split(ratio[0], ratio[1]);
  }

  private void changeLanes() throws Exception {
    String strategy = any(model.live());
    JsonNode now =
        story.eventually(
            () -> {
              List<JsonNode> found =
                  new ObjectMapper()
                          .readTree(cluster.run("status --json").out())
                          .findParents("standbyReady")
                          .stream()
                          .filter(one -> one.get("name").asText().equals(strategy))
                          .toList();
              assertThat(found).hasSize(1);
              return found.get(0);
            });
    int lane = now.get("lane").asInt();
    int target = lane == 0 ? 1 : 0;
    if (random.nextBoolean()) {
      story.add("(cut off)");
      try (Operator operator = new Operator(directory)) {
        operator.command(
            lane,
            List.of(new LaneChange.Leave(now.get("number").asInt(), target, "ann")),
            Story.PATIENCE);
      }
    }
    give("move " + strategy + " --lane " + target);
  }

  private void retire() throws Exception {
    String strategy = any(model.live());
    give("retire " + strategy + " --keep-positions");
    model.restraints(strategy).add("retired");
    story.eventually(this::compare);
  }

  /** The last changes are only in the audit trail. */
  private void restore() throws Exception {
    Path positions =
        Files.writeString(root.resolve("positions.csv"), "strategy,symbol,quantity,price");
    Files.writeString(root.resolve("open.csv"), "strategy,order_id\n");
    String restore =
        "restore --unchecked --from %1$s/old/data --from %1$s/old/archive --positions %2$s --open-orders %1$s/open.csv"
            .formatted(root, positions);
    give("snapshot north");
    for (String name : FirmModel.STRATEGIES) {
      Files.writeString(positions, "strategy,symbol,quantity,price\n" + name + ",S0,1,1");
      cluster.await(
          restore + " --dry-run",
          name + (model.live().contains(name) ? ": state of" : ": retired"));
    }
    shuffled(this::split, this::rename, () -> multiply(any(model.symbols)));
    give("set-group last --strategies * --max-gross 1000000000");
    cluster.await(restore + " --dry-run", "Group last comes back.\nTo restore");
    cluster.close();

    Files.writeString(positions, model.restore());
    exported.clear();
    answered.clear();
    start("new");
    List<String> said = give(restore).lines().toList();
    give(said.get(said.size() - 1).replace("  twinlane ", ""));
    for (Map.Entry<Symbol, String> split : splitsOfTheNight.entrySet()) {
      give("symbol split " + split.getKey().name + " " + split.getValue());
    }
    story.eventually(this::compare);
  }

  private Void compare() throws Exception {
    Map<String, Long> shares = bookFills();
    if (!busts) {
      answered.forEach(
          (id, told) -> assertThat(shares.getOrDefault(id, 0L)).as(id).isEqualTo(told));
    }
    Map<String, JsonNode> rows = new TreeMap<>();
    for (JsonNode row :
        new ObjectMapper()
            .readTree(cluster.run("positions --json").out())
            .findParents("realizedPnl")) {
      rows.put(row.get("strategy").asText() + " " + row.get("symbol").asText(), row);
    }
    for (Symbol symbol : model.symbols) {
      symbol
          .books()
          .forEach(
              (strategy, book) -> compare(book, symbol, rows.remove(strategy + " " + symbol.name)));
    }
    assertThat(rows).isEmpty();
    compareExports();
    for (String strategy : model.live()) {
      String state = cluster.run("show " + strategy).out().lines().findFirst().orElse("");
      Set<String> expected = model.restraints(strategy);
      assertThat(state.replace(strategy, "").strip().split(", ", -1))
          .containsExactlyInAnyOrderElementsOf(expected.isEmpty() ? Set.of("active") : expected);
    }
    return null;
  }

  /** A reader that only adds up fills and adjustments must have the model's positions. */
  private void compareExports() throws IOException {
    model.symbols.forEach(symbol -> byAnyName.put(symbol.name, symbol));
    Map<String, Long> left = new TreeMap<>();
    for (Symbol symbol : model.symbols) {
      symbol.books().forEach((name, book) -> left.put(name + " " + symbol.name, book.shares()));
    }
    for (String what : List.of("fills", "adjustments")) {
      StringReader csv = new StringReader(cluster.run("export " + what).succeeded());
      for (CSVRecord row : CSVFormat.DEFAULT.builder().setHeader().get().parse(csv)) {
        long sign = row.isMapped("side") && row.get("side").equals("sell") ? -1 : 1;
        String place = row.get("strategy") + " " + byAnyName.get(row.get("symbol")).name;
        left.merge(place, -sign * Long.parseLong(row.get("quantity")), Long::sum);
      }
    }
    assertThat(left).allSatisfy((place, shares) -> assertThat(shares).as(place).isZero());
  }

  /** The profit at any price is the cash, and the shares at that price. */
  private static void compare(Book book, Symbol symbol, JsonNode listed) {
    JsonNode row = listed == null ? new ObjectMapper().createObjectNode() : listed;
    assertThat(row.path("quantity").asLong()).as("%s", row).isEqualTo(book.shares());
    double cash = row.path("realizedPnl").asDouble() - row.path("cost").asDouble();
    if (book.exact()) {
      assertThat(cash - book.cash().doubleValue() * symbol.multiplier)
          .as("%s %s", row, book)
          .isBetween(-0.01, 0.01);
    }
  }

  /**
   * Only the venue knows prices and busts, so the model takes today's from the export, which must
   * lose and repeat no row. Returns each order's shares.
   */
  private Map<String, Long> bookFills() {
    List<String> lines = cluster.run("export fills").succeeded().lines().toList();
    assertThat(lines).doesNotHaveDuplicates().containsAll(exported);
    exported.addAll(lines);
    List<String> columns = List.of(lines.get(0).split(",", -1));
    Map<String, Long> shares = new TreeMap<>();
    model.symbols.forEach(symbol -> symbol.traded.clear());
    for (String line : lines.subList(1, lines.size())) {
      UnaryOperator<String> cell = name -> line.split(",", -1)[columns.indexOf(name)];
      assertThat(model.orders).containsKey(cell.apply("order_id"));
      FirmModel.Sent order = model.orders.get(cell.apply("order_id"));
      assertThat(
              Stream.of("strategy", "symbol", "multiplier", "side")
                  .map(cell)
                  .collect(Collectors.joining(" ")))
          .isEqualTo(order.exportedAs());
      long quantity = Long.parseLong(cell.apply("quantity"));
      shares.merge(cell.apply("order_id"), quantity, Long::sum);
      if (order.day() == model.day) {
        Book fill = Book.bought(order.sign() * quantity, new BigDecimal(cell.apply("price")));
        order.symbol().traded.merge(order.strategy(), fill, Book::plus);
      }
    }
    return shares;
  }

  /** Gives a command until it succeeds, and then again. Returns the first answer. */
  private String give(String line) throws Exception {
    story.add(line);
    String answer = story.eventually(() -> cluster.run(line).succeeded());
    cluster.run(line);
    return answer;
  }

  private void start(String name) throws Exception {
    directory = Files.createDirectory(root.resolve(name));
    cluster = new LocalCluster(directory);
    String toml = LocalCluster.toml(directory).replace("workers = [", "workers = [\"127.0.0.1\", ");
    String market = Files.readString(Path.of(Outcome.ROOT + "/scenarios/demo.toml"));
    Path played =
        Files.writeString(
            directory.resolve("market.toml"),
            busts ? market.replace("[exchange]", "[exchange]\nsurprise_ratio = 0.4") : market);
    cluster.configure(toml + "market = '" + played + "'").succeeded();
    cluster.startAll("node --print-command");
    cluster.awaitStatus("no strategy is deployed");
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
