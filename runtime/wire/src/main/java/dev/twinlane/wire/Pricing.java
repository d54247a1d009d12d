package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.stream.LongStream;

/**
 * What an instrument's prices look like, and what they are worth.
 *
 * <p>Ticks, orders, reports and books hold a price as it is <em>stored</em>: a count of the
 * instrument's last decimal, plus {@link #zero}. So a stored price is above 0 even where the true
 * one is not, 0 can stand for no price, and all that only compares or subtracts prices is the same
 * for every instrument.
 *
 * @param multiplier what one contract gains, in the currency, when its price rises by 1
 * @param signed whether a price can be zero or negative
 */
public record Pricing(double multiplier, int decimals, boolean signed) {
  public static final int USUAL_DECIMALS = 4;
  public static final int MOST_DECIMALS = 9;
  public static final double LEAST_MULTIPLIER = 1e-9;
  public static final double MOST_MULTIPLIER = 1e9;

  /** That of a share. */
  public static final Pricing USUAL = new Pricing(1, USUAL_DECIMALS, false);

  /** It leaves the books room for 92 million contracts, and prices of 8 decimals room to -1,000. */
  private static final long SIGNED_ZERO = 100_000_000_000L;

  private static final long[] UNITS =
      LongStream.iterate(1, unit -> 10 * unit).limit(MOST_DECIMALS + 1).toArray();

  public Pricing {
    if (!(multiplier >= LEAST_MULTIPLIER && multiplier <= MOST_MULTIPLIER)) {
      throw new BadInputException("a multiplier is from 0.000000001 to 1000000000");
    } else if (decimals < USUAL_DECIMALS || decimals > MOST_DECIMALS) {
      throw new BadInputException("prices have from 4 to 9 decimals");
    }
  }

  /** Returns how the price 0 is stored. */
  public long zero() {
    return signed ? SIGNED_ZERO : 0;
  }

  /** Returns how many steps of the last decimal make 1. */
  public long unit() {
    return UNITS[decimals];
  }

  /** Returns what one such step is worth for one contract, in 1/10,000 of the currency. */
  public double stepWorth() {
    return multiplier / (double) UNITS[decimals - USUAL_DECIMALS];
  }

  /** Returns whether both read a stored price alike. */
  public boolean storesAs(Pricing other) {
    return decimals == other.decimals && signed == other.signed;
  }

  /** Returns a stored price as a strategy sees it. No price gives 0. */
  public long steps(long stored) {
    return stored == 0 ? 0 : stored - zero();
  }

  /** Returns a stored price as a person writes it. No price gives 0. */
  public BigDecimal decimal(long stored) {
    return BigDecimal.valueOf(steps(stored), decimals);
  }

  /** Returns how a price is stored. Throws {@link BadInputException} unless it can be, exactly. */
  public long store(BigDecimal price) {
    BigDecimal floor = BigDecimal.valueOf(-zero() / unit());
    if (price.compareTo(floor) <= 0
        || price.compareTo(decimal(Ticks.MAX_PRICE)) > 0
        || price.stripTrailingZeros().scale() > decimals) {
      throw new BadInputException(
          "a price is above %s and at most %s, with up to %d decimals"
              .formatted(floor, decimal(Ticks.MAX_PRICE), decimals));
    }
    return price.signum() == 0 ? zero() : price.movePointRight(decimals).longValueExact() + zero();
  }

  /** Likewise for what a position has cost, which may always be nothing. */
  public long storeCost(BigDecimal price) {
    return price.signum() == 0 ? zero() : store(price);
  }

  /** Returns the nearest stored price, which may be out of range. */
  public long storeNearest(double price) {
    return Math.round(price * (double) unit()) + zero();
  }

  /** Returns what some contracts times steps of their price come to in the currency, exactly. */
  public BigDecimal money(BigInteger contractSteps) {
    return new BigDecimal(contractSteps, decimals).multiply(exactMultiplier());
  }

  /** Returns the multiplier as it was written. */
  public BigDecimal exactMultiplier() {
    return multiplier == Math.rint(multiplier)
        ? BigDecimal.valueOf((long) multiplier)
        : BigDecimal.valueOf(multiplier).stripTrailingZeros();
  }
}
