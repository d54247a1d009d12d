package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;

/**
 * The limits that catch a faulty strategy: on an order's value and price, and on the order rate.
 *
 * @param maxNotional the most that one order may be worth, in whole units of currency
 * @param priceBandBps how far a buy may lie above the offer, or a sell below the bid, in hundredths
 *     of a percent
 * @param ordersPerSecond how many new orders and replaces it may save in a second of log time. A
 *     second's worth may come at once
 * @param runawayDenials how many breaches a second it may keep up before it latches off
 */
public record Guards(
    long maxNotional, long priceBandBps, long ordersPerSecond, long runawayDenials) {
  public static final long MOST_NOTIONAL = 100_000_000_000_000L;
  public static final long MOST_BPS = 1_000_000;
  public static final long MOST_A_SECOND = 1_000_000;

  public static final Guards DEFAULTS = new Guards(10_000_000, 1_000, 1_000, 1_000);

  /**
   * Returns the default limit on a position's value, which has room for two of the largest orders.
   */
  public long usualPositionValue() {
    return 2 * Math.max(maxNotional, DEFAULTS.maxNotional);
  }

  public Guards withNotional(long most) {
    return new Guards(most, priceBandBps, ordersPerSecond, runawayDenials);
  }

  public Guards withBand(long bps) {
    return new Guards(maxNotional, bps, ordersPerSecond, runawayDenials);
  }

  public Guards withRates(long orders, long denials) {
    return new Guards(maxNotional, priceBandBps, orders, denials);
  }

  /** Throws {@link BadInputException} unless each is in its range. */
  public void check() {
    check("notional", maxNotional, MOST_NOTIONAL);
    check("price band", priceBandBps, MOST_BPS);
    check("order rate", ordersPerSecond, MOST_A_SECOND);
    check("runaway", runawayDenials, MOST_A_SECOND);
  }

  private static void check(String limit, long value, long most) {
    if (value < 1 || value > most) {
      throw new BadInputException(
          "the " + limit + " limit must be from 1 to " + most + ", not " + value);
    }
  }
}
