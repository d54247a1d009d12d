package dev.twinlane.cli.fleet;

import dev.twinlane.cli.Ranges;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Ticks;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that set a strategy's parameters and limits. One that is left out changes nothing.
 */
public final class Terms {
  public static final long USUAL_STATE_MB = 8;

  private static final long MAX_STATE_MB = 1 << 20;
  private static final long DAY_MS = 86_400_000;

  @Option(names = "--param", paramLabel = "KEY=VALUE", description = "One of its parameters.")
  public Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--state-mb",
      paramLabel = "N",
      description = "The most state that it may declare, in MiB (at first " + USUAL_STATE_MB + ").")
  @Nullable Long stateMb;

  @Option(
      names = "--max-age-ms",
      paramLabel = "N",
      description = "How old an intent may be when sent (at first 500).")
  @Nullable Long maxAgeMs;

  @Option(
      names = "--max-quantity",
      paramLabel = "N",
      description = "The largest order (at first 1000000).")
  @Nullable Long maxQuantity;

  @Option(
      names = "--max-position",
      paramLabel = "N",
      description = "The largest position in a symbol (at first 100000000).")
  @Nullable Long maxPosition;

  @Option(
      names = "--max-notional",
      paramLabel = "N",
      description = "The most that one order may be worth (at first 10000000).")
  @Nullable Long maxNotional;

  @Option(
      names = "--price-band-bps",
      paramLabel = "N",
      description =
          "How far a buy may lie above the last price, or a sell below it (at first 1000).")
  @Nullable Long priceBandBps;

  @Option(
      names = "--max-order-rate",
      paramLabel = "N",
      description = "The most new orders and replaces in a second (at first 1000).")
  @Nullable Long maxOrderRate;

  @Option(
      names = "--runaway-denials",
      paramLabel = "N",
      description = "The most breaches in a second before it latches off (at first 1000).")
  @Nullable Long runawayDenials;

  @Option(
      names = "--max-steps",
      paramLabel = "N",
      description =
          "The most steps in one callback (at first " + Deployment.Limits.USUAL_STEPS + ").")
  @Nullable Long maxSteps;

  public long stateBytes(long otherwise) {
    return choose("--state-mb", stateMb, MAX_STATE_MB, 1 << 20, otherwise);
  }

  public Deployment.Limits limits(Deployment.Limits old) {
    return new Deployment.Limits(
        choose("--max-age-ms", maxAgeMs, DAY_MS, 1_000_000, old.maxAgeNs()),
        choose("--max-quantity", maxQuantity, Ticks.MAX_SIZE, 1, old.maxOrderQuantity()),
        choose("--max-position", maxPosition, Long.MAX_VALUE / 4, 1, old.maxPosition()),
        old.openOrders(),
        old.outboxIntents(),
        choose("--max-steps", maxSteps, Integer.MAX_VALUE, 1, old.steps()),
        guards(old.guards()));
  }

  private Guards guards(Guards old) {
    return new Guards(
        choose("--max-notional", maxNotional, Guards.MOST_NOTIONAL, 1, old.maxNotional()),
        choose("--price-band-bps", priceBandBps, Guards.MOST_BPS, 1, old.priceBandBps()),
        choose("--max-order-rate", maxOrderRate, Guards.MOST_A_SECOND, 1, old.ordersPerSecond()),
        choose("--runaway-denials", runawayDenials, Guards.MOST_A_SECOND, 1, old.runawayDenials()));
  }

  void applyTo(Draft draft) {
    draft.parameters.putAll(parameters);
    draft.stateBytes = stateBytes(draft.stateBytes);
    draft.limits = limits(draft.limits);
  }

  private static long choose(
      String option, @Nullable Long given, long most, long unit, long otherwise) {
    if (given == null) {
      return otherwise;
    }
    Ranges.check(option, given, 1, most);
    return given * unit;
  }
}
