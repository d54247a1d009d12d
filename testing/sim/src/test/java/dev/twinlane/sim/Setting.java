package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.io.Site;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster and workload of a script. A test changes the fields that matter to it. */
final class Setting {
  static final List<String> KINDS = List.of("juggler", "juggler", "pairs-hedger", "market-maker");
  private static final int SYMBOLS = 4;

  /** {@code -DseedShift=N} plays every script on other seeds than its own. */
  private static final long SEED_SHIFT = Long.getLong("seedShift", 0);

  final long seed;

  /** Some seeds make one site so much the better that it rightly keeps what scripts want home. */
  boolean sitesAlike = SEED_SHIFT != 0;

  /** Whether the script starts only when the first lane is led from its home. */
  boolean namesLeader = true;

  /** Whether the script starts a second after the open, and not before it. */
  boolean opens = true;

  /** Strategies are dealt to the lanes in turn. Each is at home away from its lane's leader. */
  List<Site> leaders = Topology.crossedLanes(2);

  /** Later lanes stay empty. */
  int lanesUsed = Integer.MAX_VALUE;

  /** Every strategy starts on worker 1, and the log nodes know of no other. */
  int workers = 1;

  /** The checks judge who is cut off by a site's first log node, so fault all of them alike. */
  int logNodes = 1;

  /** How many of the last lanes the nodes lack until the script configures them. */
  int lanesToAdd;

  /** The lanes that strategy 0 is to go to in turn. Each counts as one that is left out. */
  List<Integer> successorLanes = List.of();

  @Nullable FixPlan fix;
  long timeoutMs = 100;
  long marketNs = 8 * SECOND_NS;

  /** How many of the last strategies the script deploys itself, if at all. */
  int leftOut;

  /** How many further strategies there are, in the first lane, whose symbol never ticks. */
  int quiet;

  /** Makes something else of each of those. */
  UnaryOperator<Deployment> fromQuiet = UnaryOperator.identity();

  int subscribed = SYMBOLS;
  IntFunction<int[]> symbols = strategy -> IntStream.range(0, subscribed).toArray();
  long ticksPerSecond = 300;

  /** The tick rates that follow the first. */
  List<MarketConfig.Rate> laterRates = List.of();

  /** How much more state the hedger has than the others. */
  int extraStateBytes;

  int days = 1;
  long nightNs;
  long journalKeptNs = ExchangeConfig.ENDLESS;
  long reportDelayNs;
  long feedKeptNs = ExchangeConfig.DEFAULT_FEED_KEPT_NS;
  int segmentBytes = 32 << 10;
  int logMemoryBytes = 256 << 10;
  long witnessQuotaBytes = 64 << 20;
  long archiveRetentionMs = Settings.DEFAULTS.archiveRetentionMs();
  int snapshotIntervalMs = 700;
  long snapshotBytesPerSecond = 20 << 20;
  long maxAgeNs = 300 * MILLISECOND_NS;
  Set<Integer> skippingTicks = Set.of();
  Guards guards = Strategies.ANY_PRICE;

  Setting(long seed) {
    this.seed = seed + SEED_SHIFT;
  }

  /** Returns a setting with one lane, led from South, whose strategies all trade from North. */
  static Setting northTrades(long seed) {
    Setting setting = new Setting(seed);
    setting.leaders = List.of(Site.SOUTH);
    return setting;
  }

  /** Returns a setting whose day lasts until the script closes it. */
  static Setting longDay(long seed, boolean atFixVenue) {
    Setting setting = new Setting(seed);
    setting.marketNs = 300 * SECOND_NS;
    setting.sitesAlike = true;
    setting.fix =
        atFixVenue
            ? new FixPlan(1, List.of("ORDERS1", "ORDERS2"), List.of("DATA1", "DATA2"), true, 0)
            : null;
    return setting;
  }

  Plan plan() {
    Settings settings =
        new Settings(
            timeoutMs,
            segmentBytes,
            logMemoryBytes,
            witnessQuotaBytes,
            archiveRetentionMs,
            Settings.WHOLE_DISK,
            snapshotIntervalMs,
            snapshotBytesPerSecond,
            Settings.MAX_STREAM_RATE,
            false);
    int busy = KINDS.size() + successorLanes.size();
    List<Deployment> deployments =
        IntStream.range(0, busy + quiet)
            .mapToObj(n -> n < busy ? deployment(n) : fromQuiet.apply(quiet(n)))
            .toList();
    ExchangeConfig exchange =
        new ExchangeConfig(
            seed,
            MarketConfig.generated(
                SYMBOLS,
                1,
                Stream.concat(
                        Stream.of(new MarketConfig.Rate(0, ticksPerSecond)), laterRates.stream())
                    .toList(),
                null,
                0),
            marketNs,
            reportDelayNs,
            0.02,
            0.05,
            settings.failureTimeoutNs() / 10,
            feedKeptNs,
            0,
            deployments.stream().map(Deployment::name).toList(),
            days,
            nightNs,
            journalKeptNs);
    Plan plan =
        new Plan(
            new Topology(7, workers, leaders, settings, logNodes), deployments, exchange, 0, null);
    return fix == null ? plan : plan.at(fix);
  }

  Topology founding() {
    Topology first =
        new Topology(
            7,
            workers,
            leaders.subList(0, leaders.size() - lanesToAdd),
            plan().topology().settings(),
            logNodes);
    return fix == null ? first : first.withGateway();
  }

  private Deployment quiet(int strategy) {
    return new Deployment(
        strategy,
        "quiet-" + strategy,
        0,
        leaders.get(0).other(),
        1,
        StrategyCode.hash(Strategies.jar()),
        "momentum",
        new TreeMap<>(),
        new int[] {SYMBOLS},
        1 << 10,
        new Deployment.Limits(maxAgeNs, 1, 1, 8, 8));
  }

  private Deployment deployment(int strategy) {
    if (strategy >= KINDS.size()) {
      return deployment(0)
          .withNumber(strategy)
          .withLane(successorLanes.get(strategy - KINDS.size()));
    }
    int lane = strategy % Math.min(lanesUsed, leaders.size());
    int extraBytes = strategy == 2 ? extraStateBytes : 0;
    return new Deployment(
        strategy,
        KINDS.get(strategy) + "-" + strategy,
        lane,
        leaders.get(lane).other(),
        1,
        StrategyCode.hash(Strategies.jar()),
        KINDS.get(strategy),
        new TreeMap<>(
            Map.of(
                "orders_per_second",
                "0:50",
                "model_bytes",
                String.valueOf(16_384 + extraBytes),
                Strategies.SKIPS_TICKS,
                Boolean.toString(skippingTicks.contains(strategy)))),
        symbols.apply(strategy),
        (32 << 10) + extraBytes,
        new Deployment.Limits(maxAgeNs, 1_000_000, 100_000_000, 64, 256).with(guards));
  }
}
