package dev.twinlane.sim;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.examples.MarketMaker;
import dev.twinlane.examples.Momentum;
import dev.twinlane.examples.PairsHedger;
import dev.twinlane.examples.Twap;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.ReplicaCheck;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Topology;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The strategies that trials deploy. They come from the class path, as loading a jar is slow. */
public final class Strategies {
  private static final Map<String, Supplier<Strategy>> KINDS =
      Map.of(
          "juggler", Juggler::new,
          "market-maker", MarketMaker::new,
          "momentum", Momentum::new,
          "pairs-hedger", PairsHedger::new,
          "stacker", Stacker::new,
          "twap", Twap::new);
  private static final List<String> EXAMPLES =
      List.of("market-maker", "momentum", "pairs-hedger", "twap");

  /** What a strategy needs besides its model, and a spare word for {@link ReplicaCheck}. */
  static final long SPARE_BYTES = 16 << 10;

  /** A juggler prices all the legs of a group by one symbol. */
  static final Guards ANY_PRICE = Guards.DEFAULTS.withBand(Guards.MOST_BPS);

  /** The parameter with which any of them declares that the latest prices will do. */
  static final String SKIPS_TICKS = "skip_ticks_when_late";

  private Strategies() {}

  /** Returns bytes that stand in for a jar. The cluster stores, copies and checks them as one. */
  static byte[] jar() {
    return "strategies from the class path".getBytes(StandardCharsets.UTF_8);
  }

  public static Strategy create(String kind) {
    return Objects.requireNonNull(KINDS.get(kind)).get();
  }

  static Deployment draw(Dice dice, Topology topology, int strategy, List<Integer> symbols) {
    String kind = dice.oneIn(2) ? "juggler" : dice.pick(EXAMPLES);
    int lane = dice.between(0, topology.lanes() - 1);
    Site leader = topology.preferredLeaders().get(lane);
    int symbol = dice.between(0, symbols.size() - 2);
    long modelBytes = dice.anyScale(64, dice.oneIn(10) ? 400 << 10 : 16 << 10);
    return new Deployment(
            strategy,
            kind + "-" + strategy,
            lane,
            dice.oneIn(4) ? leader : leader.other(),
            dice.between(1, topology.workersPerSite()),
            StrategyCode.hash(jar()),
            kind,
            new TreeMap<>(
                Map.of(
                    "orders_per_second",
                    "0:" + dice.anyScale(10, 100),
                    "model_bytes",
                    Long.toString(modelBytes),
                    SKIPS_TICKS,
                    Boolean.toString(skipsTicks(topology, strategy)),
                    "seed",
                    Integer.toString(dice.between(0, 1000)))),
            new int[] {
              symbols.get(symbol), symbols.get(dice.between(symbol + 1, symbols.size() - 1))
            },
            modelBytes + SPARE_BYTES,
            new Deployment.Limits(
                    dice.anyScale(20, 1000) * World.MILLISECOND_NS,
                    Deployment.Limits.DEFAULTS.maxOrderQuantity(),
                    Deployment.Limits.DEFAULTS.maxPosition(),
                    32,
                    (int) dice.anyScale(8, 128))
                .with(dice.oneIn(4) ? tight(dice) : ANY_PRICE))
        .withSeries(series(topology, strategy));
  }

  /** Follows from the cluster's ID. One in four has none, as if an earlier release deployed it. */
  private static int series(Topology topology, int strategy) {
    Dice own =
        new Dice(new SplittableRandom((long) topology.clusterId() << Integer.SIZE | strategy));
    return own.oneIn(4) ? 0 : own.between(1, OrderIds.CLUSTER_IDS - 1);
  }

  private static boolean skipsTicks(Topology topology, int strategy) {
    return (topology.clusterId() + strategy) % 2 == 0;
  }

  /** Limits that deny much, so that replicas which disagreed on a last price would diverge. */
  private static Guards tight(Dice dice) {
    return new Guards(
        dice.anyScale(5_000, 200_000),
        dice.anyScale(1, 20),
        dice.anyScale(8, 200),
        dice.anyScale(20, 2_000));
  }
}
