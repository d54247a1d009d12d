package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.io.Site;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster and workload that a seed draws. Sizes are tiny, so that a few seconds see trimming,
 * archiving and the witness's quota.
 *
 * @param exchange at a FIX venue, only its days, delays and rejections count
 * @param faultsNs how long faults go on
 * @param fix null at the simulated exchange
 */
public record Plan(
    Topology topology,
    List<Deployment> deployments,
    ExchangeConfig exchange,
    long faultsNs,
    @Nullable FixPlan fix) {
  static final int SYMBOLS = 6;

  static Plan draw(Dice dice) {
    return draw(dice, 1, null);
  }

  /** Draws a plan whose faults go on {@code stretch} times as long as usual. */
  static Plan draw(Dice dice, int stretch, @Nullable FixPlan fix) {
    long timeoutMs = dice.oneIn(12) ? dice.anyScale(300, 1500) : dice.anyScale(40, 300);
    long faultsNs =
        dice.between(1500, 4000) * MILLISECOND_NS * stretch + 8 * timeoutMs * MILLISECOND_NS;
    Settings settings =
        new Settings(
            timeoutMs,
            (16 << 10) << dice.between(0, 3),
            (16 << 10) << dice.between(0, 4),
            dice.anyScale(64 << 10, 2 << 20),
            dice.oneIn(3) ? dice.anyScale(200, 3000) : Settings.DEFAULTS.archiveRetentionMs(),
            Settings.WHOLE_DISK,
            dice.anyScale(200, 2000),
            dice.anyScale(2 << 20, 100 << 20),
            Settings.MAX_STREAM_RATE,
            false);
    int lanes = dice.between(1, 2);
    List<Site> leaders =
        dice.oneIn(4)
            ? IntStream.range(0, lanes).mapToObj(lane -> dice.pick(List.of(Site.values()))).toList()
            : Topology.crossedLanes(lanes);
    Topology topology =
        new Topology(
            dice.random().nextInt(OrderIds.CLUSTER_IDS), dice.between(1, 3), leaders, settings);
    List<Deployment> deployments =
        IntStream.range(0, dice.between(1, 4))
            .mapToObj(strategy -> Strategies.draw(dice, topology, strategy, symbols(fix)))
            .toList();
    // The market outlasts the faults, so that the mended cluster has something to trade.
    long marketNs = faultsNs + SECOND_NS;
    int days = dice.oneIn(2) ? 1 : dice.between(2, 8);
    long nightNs = dice.anyScale(1, marketNs / days / 2);
    double ticksPerSecond = (double) stretch * dice.anyScale(200, 2500) * SECOND_NS / marketNs;
    MarketConfig.Bursts bursts =
        dice.oneIn(3) ? new MarketConfig.Bursts(SECOND_NS, 5 * MILLISECOND_NS, 100) : null;
    ExchangeConfig exchange =
        new ExchangeConfig(
            dice.random().nextLong(),
            MarketConfig.generated(
                SYMBOLS, 1, List.of(new MarketConfig.Rate(0, ticksPerSecond)), bursts, 0),
            (marketNs - (days - 1) * nightNs) / days,
            dice.oneIn(2) ? 0 : dice.anyScale(MILLISECOND_NS, 400 * MILLISECOND_NS),
            dice.oneIn(2) ? 0 : 0.1,
            0.05,
            settings.failureTimeoutNs() / 10,
            dice.oneIn(6) ? SECOND_NS : ExchangeConfig.DEFAULT_FEED_KEPT_NS,
            0,
            deployments.stream().map(Deployment::name).toList(),
            days,
            nightNs,
            ExchangeConfig.ENDLESS);
    Plan plan = new Plan(topology, deployments, exchange, faultsNs, null);
    return fix == null ? plan : plan.at(fix);
  }

  /** Returns the same cluster and workload at a FIX venue. */
  Plan at(FixPlan venue) {
    return new Plan(topology.withGateway(), deployments, exchange, faultsNs, venue);
  }

  List<Integer> symbols() {
    return symbols(fix);
  }

  private static List<Integer> symbols(@Nullable FixPlan fix) {
    return IntStream.range(0, SYMBOLS)
        .mapToObj(index -> fix == null ? index : fix.symbol(index))
        .toList();
  }

  public long timeoutNs() {
    return topology.settings().failureTimeoutNs();
  }
}
