package dev.twinlane.lab.scenario;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Ticks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads a scenario's {@code [[strategies]]} tables. */
final class StrategyReader {
  private static final long MAX_STATE_BYTES = 16L << 30;
  private static final Map<String, String> EXAMPLES =
      new TreeMap<>(
          Map.of(
              "market-maker", "MarketMaker",
              "momentum", "Momentum",
              "pairs-hedger", "PairsHedger",
              "twap", "Twap"));

  private StrategyReader() {}

  static List<StrategyGroup> read(Section top, int marketSymbols) {
    List<StrategyGroup> groups = new ArrayList<>();
    int total = 0;
    for (Section table : top.tables("strategies")) {
      StrategyGroup group = group(table, marketSymbols);
      groups.add(group);
      total += group.count();
      table.require(
          total <= OrderIds.MAX_STRATEGIES,
          "count",
          "a cluster holds at most " + OrderIds.MAX_STRATEGIES + " strategies");
    }
    top.require(!groups.isEmpty(), "strategies", "the scenario needs a [[strategies]] table");
    return groups;
  }

  /** Starts one strategy of each table that brings its own code or parameters, on trial. */
  static void checkStarts(Section top, Scenario scenario) {
    List<StrategyGroup> groups = scenario.strategies();
    Predicate<StrategyGroup> custom = group -> group.jar() != null || !group.parameters().isEmpty();
    if (groups.stream().noneMatch(custom)) {
      return;
    }
    Workload workload = Workload.of(scenario);
    List<Section> tables = top.tables("strategies");
    int first = 0;
    for (int i = 0; i < groups.size(); i++) {
      Deployment deployment = workload.deployments().get(first);
      first += groups.get(i).count();
      if (custom.test(groups.get(i))) {
        Section table = tables.get(i);
        byte[] jar = Objects.requireNonNull(workload.jars().get(deployment.jarHash()));
        StrategyCode code = table.at("jar", () -> new StrategyCode(jar));
        table.check(
            table.has("class") ? "class" : "parameters", () -> code.checkStarts(deployment));
      }
    }
  }

  private static StrategyGroup group(Section table, int marketSymbols) {
    table.allow(
        "kind",
        "jar",
        "class",
        "parameters",
        "count",
        "symbols",
        "hot_symbols",
        "state",
        "work",
        "order_weight",
        "max_age",
        "max_notional",
        "price_band_bps",
        "max_order_rate",
        "runaway_denials",
        "home");
    boolean own = table.has("jar") || table.has("class");
    table.require(!own || !table.has("kind"), "kind", "give either kind, or jar and class");
    String kind = own ? "" : table.choice("kind", EXAMPLES.keySet());
    String className = own ? table.text("class") : "dev.twinlane.examples." + EXAMPLES.get(kind);
    int hot = table.count("hot_symbols", 0, Math.min(StrategyGroup.HOT, marketSymbols), 0);
    int symbols = table.count("symbols", hot == 0 ? 1 : 0, Ticks.MAX_SYMBOLS, hot == 0 ? 1 : 0);
    table.require(
        symbols + hot <= marketSymbols,
        "symbols",
        "a strategy cannot have %d symbols when the market has %d"
            .formatted(symbols + hot, marketSymbols));
    return new StrategyGroup(
        own ? className.substring(className.lastIndexOf('.') + 1) : kind,
        own ? jar(table) : null,
        className,
        parameters(table.table("parameters")),
        table.count("count", 1, OrderIds.MAX_STRATEGIES, 1),
        symbols,
        hot,
        table.bytes("state", 0, MAX_STATE_BYTES, 1 << 20),
        table.duration("work", 0, Section.SECOND_NS / 10, 0),
        table.number("order_weight", 0, 1_000_000, 1),
        table.duration("max_age", 1_000_000, Section.MAX_NS, Deployment.Limits.DEFAULTS.maxAgeNs()),
        guards(table),
        table.has("home") ? home(table) : null);
  }

  private static Guards guards(Section table) {
    Guards usual = Guards.DEFAULTS;
    return new Guards(
        limit(table, "max_notional", Guards.MOST_NOTIONAL, usual.maxNotional()),
        limit(table, "price_band_bps", Guards.MOST_BPS, usual.priceBandBps()),
        limit(table, "max_order_rate", Guards.MOST_A_SECOND, usual.ordersPerSecond()),
        limit(table, "runaway_denials", Guards.MOST_A_SECOND, usual.runawayDenials()));
  }

  private static long limit(Section table, String key, long most, long otherwise) {
    return table.has(key) ? table.whole(key, 1, most) : otherwise;
  }

  private static Site home(Section table) {
    return Site.valueOf(table.choice("home", List.of("north", "south")).toUpperCase(Locale.ROOT));
  }

  private static Map<String, String> parameters(Section table) {
    Map<String, String> parameters = new TreeMap<>();
    table.keys().forEach(key -> parameters.put(key, table.scalar(key)));
    return parameters;
  }

  private static Path jar(Section table) {
    Path jar = table.path("jar");
    table.require(
        jar.toFile().length() <= AdminMessage.MAX_JAR_BYTES,
        "jar",
        "a jar must be at most " + Section.Units.BYTES.show(AdminMessage.MAX_JAR_BYTES));
    return jar;
  }
}
