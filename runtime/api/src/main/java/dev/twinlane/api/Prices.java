package dev.twinlane.api;

/**
 * Money is a whole number of 1/10,000 of the currency unit. So are prices, unless their symbol has
 * a finer {@link Configuration#priceUnit}. Quantities are whole shares or contracts.
 */
public final class Prices {
  public static final long UNIT = 10_000;
  public static final long CENT = UNIT / 100;

  private Prices() {}

  /** Returns the nearest fixed-point price: 12.34 gives 123,400. */
  public static long of(double price) {
    return Math.round(price * UNIT);
  }

  public static double toDouble(long price) {
    return (double) price / UNIT;
  }
}
