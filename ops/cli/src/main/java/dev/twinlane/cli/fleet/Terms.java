package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.Limit;
import dev.twinlane.cli.Ranges;
import dev.twinlane.wire.Deployment;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that set a strategy's parameters and limits. One that is left out changes nothing.
 */
public final class Terms {
  @Option(names = "--param", paramLabel = "KEY=VALUE", description = "One of its parameters.")
  public Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--state-mb",
      paramLabel = "N",
      description =
          "The most state that it may declare, in MiB (initially " + Limit.USUAL_STATE_MB + ").")
  @Nullable Long stateMb;

  @Option(
      names = "--max-age-ms",
      paramLabel = "N",
      description = "How old a decision may be when its order arrives (initially 500).")
  @Nullable Long maxAgeMs;

  @Option(
      names = "--max-quantity",
      paramLabel = "N",
      description = "The largest order (initially 1000000).")
  @Nullable Long maxQuantity;

  @Option(
      names = "--max-position",
      paramLabel = "N",
      description = "The largest position in a symbol (initially 100000000).")
  @Nullable Long maxPosition;

  @Option(
      names = "--max-position-value",
      paramLabel = "N",
      description =
          "The most that a position in a symbol may be worth (initially 20000000, or twice --max-notional if more).")
  @Nullable Long maxPositionValue;

  @Option(
      names = "--max-open-orders",
      paramLabel = "N",
      description =
          "Its room for open orders, which can only grow (initially 16384, or 1024 with under 8 MB of state and under 16 symbols).")
  @Nullable Long maxOpenOrders;

  @Option(
      names = "--max-notional",
      paramLabel = "N",
      description = "The most that one order may be worth (initially 10000000).")
  @Nullable Long maxNotional;

  @Option(
      names = "--price-band-bps",
      paramLabel = "N",
      description =
          "How far a buy may lie above the market's price, or a sell below it (initially 1000).")
  @Nullable Long priceBandBps;

  @Option(
      names = "--max-order-rate",
      paramLabel = "N",
      description = "The most new orders and replaces in a second (initially 1000).")
  @Nullable Long maxOrderRate;

  @Option(
      names = "--runaway-denials",
      paramLabel = "N",
      description =
          "The most denials in a second before it is stopped as a runaway (initially 1000).")
  @Nullable Long runawayDenials;

  @Option(
      names = "--max-steps",
      paramLabel = "N",
      description =
          "The most steps in one callback (initially " + Deployment.Limits.USUAL_STEPS + ").")
  @Nullable Long maxSteps;

  /** Returns the limits that were given, by their keys. */
  public Map<String, Long> given() {
    Map<String, Long> given = new TreeMap<>();
    put(given, Limit.STATE_MB, stateMb);
    put(given, Limit.MAX_AGE_MS, maxAgeMs);
    put(given, Limit.MAX_QUANTITY, maxQuantity);
    put(given, Limit.MAX_POSITION, maxPosition);
    put(given, Limit.MAX_POSITION_VALUE, maxPositionValue);
    put(given, Limit.MAX_OPEN_ORDERS, maxOpenOrders);
    put(given, Limit.MAX_STEPS, maxSteps);
    put(given, Limit.MAX_NOTIONAL, maxNotional);
    put(given, Limit.PRICE_BAND_BPS, priceBandBps);
    put(given, Limit.MAX_ORDER_RATE, maxOrderRate);
    put(given, Limit.RUNAWAY_DENIALS, runawayDenials);
    return given;
  }

  private static void put(Map<String, Long> given, Limit limit, @Nullable Long value) {
    if (value != null) {
      Ranges.check("--" + limit.key().replace('_', '-'), value, 1, limit.most());
      given.put(limit.key(), value);
    }
  }
}
