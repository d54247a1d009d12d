package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MICROSECOND_NS;
import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.gateway.Failover;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.sim.check.OrderWaits;
import dev.twinlane.sim.slow.Ailment;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster on the reference links with the default timeout, whose orders are timed in a fault. */
final class TimedTrial {
  private static final long HEALTHY_NS = SECOND_NS;
  private static final long SETTLING_NS = SECOND_NS;
  private static final long AFTERMATH_NS = 2 * SECOND_NS;
  private static final long P99_SLACK_NS = 5 * MILLISECOND_NS;
  private static final int STRATEGIES = 4;
  private static final int SYMBOLS = 4;
  private static final FixPlan FIX_VENUE =
      new FixPlan(1, List.of("ORDERS1", "ORDERS2"), List.of("DATA1", "DATA2"), true, 0);

  private final World world;
  private final Stage stage;

  /**
   * What an ailment cost.
   *
   * @param p99Ns from a second after its onset to its end
   * @param bestP99Ns that of the best way that was left
   * @param moves how often a strategy was granted anew
   */
  record Figures(int expired, long longestNs, long p99Ns, long bestP99Ns, long moves) {
    /** Returns whether P9 held, with the bounds on waiting. A FIX venue has only the age limit. */
    boolean within(Ailment ailment, Sim.Venue venue) {
      if (venue == Sim.Venue.FIX) {
        return expired == 0 && Math.max(longestNs, p99Ns) <= Deployment.Limits.DEFAULTS.maxAgeNs();
      }
      return expired == 0
          && longestNs <= ailment.longestWaitNs()
          && p99Ns <= bestP99Ns + P99_SLACK_NS;
    }

    @Override
    public String toString() {
      return String.format(
          "expired %4d  longest %7.1f ms  p99 %7.1f ms (best %4.1f)  moves %3d",
          expired, longestNs / 1e6, p99Ns / 1e6, bestP99Ns / 1e6, moves);
    }
  }

  /** Starts the cluster, and lets it trade for a while. */
  TimedTrial(long seed, Sim.Venue venue, @Nullable PrintStream trace) {
    this(seed, venue == Sim.Venue.FIX ? plan(seed).at(FIX_VENUE) : plan(seed), trace);
  }

  /** Likewise, at a FIX venue that helps with a silent site. */
  TimedTrial(long seed, Failover offers) {
    this(seed, plan(seed).at(FIX_VENUE.with(offers)), null);
  }

  private TimedTrial(long seed, Plan plan, @Nullable PrintStream trace) {
    world = new World(seed);
    stage = new Stage(world, new Dice(world.random()), plan, new Events(world, trace));
    useReferenceLinks();
    stage.plan.deployments().forEach(d -> stage.operator.deploy(d, Strategies.jar(), () -> {}));
    Progress progress = new Progress(stage);
    while (!progress.trading().isEmpty()) {
      if (world.nowNs() > 30 * SECOND_NS) {
        throw Events.violation("no progress to the start:", progress.trading());
      }
      stage.operator.refresh();
      world.runFor(stage.plan.timeoutNs());
    }
    stage.operator.openMarket();
    world.runFor(HEALTHY_NS + world.random().nextLong(stage.plan.timeoutNs()));
  }

  /** Returns all that can ail a site, in an order that is the same in every trial. */
  List<Ailment> ailments(Site site) {
    return Stream.concat(Ailment.all(world, site).stream(), new Outages(stage, site).all().stream())
        .toList();
  }

  Figures suffer(Ailment ailment) {
    OrderWaits waits = stage.checks.orders().waits();
    long onsetNs = world.nowNs();
    long endNs = onsetNs + Ailment.DURATION_NS;
    long healthyNs = p99(waits.between(0, onsetNs));
    long fences = fences();
    stage.events.trace("fault", ailment.name());
    ailment.onset().run();
    world.runFor(Ailment.DURATION_NS + AFTERMATH_NS);
    long[] all = waits.between(onsetNs, world.nowNs());
    return new Figures(
        waits.cancelled(),
        all.length == 0 ? world.nowNs() - onsetNs : all[all.length - 1],
        p99(waits.between(onsetNs + SETTLING_NS, endNs)),
        healthyNs + ailment.detourNs(),
        fences() - fences);
  }

  private long fences() {
    return stage
        .events
        .counts()
        .getOrDefault(stage.plan.fix() == null ? "fence accepted" : "grant", 0L);
  }

  /** With no order at all, they waited for the whole fault. */
  private static long p99(long[] sorted) {
    return sorted.length == 0 ? Ailment.DURATION_NS : sorted[sorted.length * 99 / 100];
  }

  private void useReferenceLinks() {
    world.network().setSocketBytes(1 << 20);
    List<FakeNode> nodes = stage.cluster.nodes();
    for (FakeNode a : nodes) {
      a.setSyncNs(200 * MICROSECOND_NS);
      for (FakeNode b : nodes) {
        world.network().delay(a.name(), b.name(), oneWayNs(a, b), 20 * MICROSECOND_NS);
      }
    }
  }

  private static long oneWayNs(FakeNode a, FakeNode b) {
    List<String> ends = List.of(a.name(), b.name());
    if (ends.contains(Names.WITNESS)) {
      return 5 * MILLISECOND_NS;
    } else if (ends.contains(Names.EXCHANGE)) {
      return MILLISECOND_NS / 2;
    }
    boolean local = Names.siteOf(a.name()).equals(Names.siteOf(b.name()));
    return local ? 30 * MICROSECOND_NS : MILLISECOND_NS;
  }

  private static Plan plan(long seed) {
    Settings defaults = Settings.DEFAULTS;
    Settings settings =
        new Settings(
            defaults.failureTimeoutMs(),
            1 << 20,
            2 << 20,
            defaults.witnessQuotaBytes(),
            defaults.archiveRetentionMs(),
            Settings.WHOLE_DISK,
            defaults.snapshotIntervalMs(),
            defaults.snapshotBytesPerSecond(),
            defaults.streamFramesPerSecond(),
            false);
    List<Deployment> deployments =
        IntStream.range(0, STRATEGIES).mapToObj(TimedTrial::deployment).toList();
    ExchangeConfig exchange =
        new ExchangeConfig(
            seed,
            MarketConfig.generated(SYMBOLS, 1, List.of(new MarketConfig.Rate(0, 600)), null, 0),
            HEALTHY_NS + Ailment.DURATION_NS + AFTERMATH_NS / 2,
            0,
            0,
            0,
            settings.failureTimeoutNs() / 10,
            ExchangeConfig.DEFAULT_FEED_KEPT_NS,
            0,
            deployments.stream().map(Deployment::name).toList(),
            1,
            0,
            ExchangeConfig.ENDLESS);
    Topology topology = new Topology(7, 1, Topology.crossedLanes(2), settings);
    return new Plan(topology, deployments, exchange, Ailment.DURATION_NS, null);
  }

  private static Deployment deployment(int strategy) {
    int lane = strategy % 2;
    return new Deployment(
        strategy,
        "momentum-" + strategy,
        lane,
        lane == 0 ? Site.NORTH : Site.SOUTH,
        1,
        StrategyCode.hash(Strategies.jar()),
        "momentum",
        new TreeMap<>(Map.of("orders_per_second", "0:100", "model_bytes", "1024")),
        IntStream.range(0, SYMBOLS).toArray(),
        1024 + Strategies.SPARE_BYTES,
        Deployment.Limits.DEFAULTS.with(Strategies.ANY_PRICE));
  }
}
