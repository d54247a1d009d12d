package dev.twinlane.engine.orders;

import dev.twinlane.wire.Instrument;
import java.util.Arrays;
import java.util.List;

/**
 * What the {@linkplain Pricing stored} prices of a strategy's symbols stand for. Money is in
 * 1/10,000 of the currency. For a share, each answer is exactly the number that was given.
 */
public final class PriceValues {
  /** A spread's price may be 0, where no order would be too large, and every one out of band. */
  private static final long LEAST_TICKS = 100;

  private final long[] zeros;
  private final long[] leastSizes;
  private final double[] stepWorths;

  public PriceValues(List<Instrument> instruments) {
    zeros = instruments.stream().mapToLong(one -> one.pricing().zero()).toArray();
    leastSizes =
        instruments.stream()
            .mapToLong(one -> one.pricing().signed() ? LEAST_TICKS * one.tickSize() : 0)
            .toArray();
    stepWorths = instruments.stream().mapToDouble(one -> one.pricing().stepWorth()).toArray();
  }

  public boolean isAnySigned() {
    return Arrays.stream(zeros).anyMatch(zero -> zero != 0);
  }

  public boolean isSigned(int symbol) {
    return zeros[symbol] != 0;
  }

  /** Returns how a strategy's price is stored. */
  public long stored(int symbol, long price) {
    return price + zeros[symbol];
  }

  /** Returns a stored price as the strategy sees it. No price gives 0. */
  public long shown(int symbol, long stored) {
    return stored == 0 ? 0 : stored - zeros[symbol];
  }

  /** Returns the distance from zero by which limits judge a price. No price gives 0. */
  long size(int symbol, long stored) {
    return zeros[symbol] == 0 || stored == 0
        ? stored
        : Math.max(leastSizes[symbol], Math.abs(stored - zeros[symbol]));
  }

  /** Returns what one contract counts for towards limits, at a price. */
  double worth(int symbol, long stored) {
    return (double) size(symbol, stored) * stepWorths[symbol];
  }

  /** See {@link Pricing#stepWorth}. */
  public double stepWorth(int symbol) {
    return stepWorths[symbol];
  }

  /** Returns how many contracts some money buys, at a price of that {@link #size}. */
  long contractsFor(int symbol, long money, long size) {
    return (stepWorths[symbol] == 1 ? money : Math.round((double) money / stepWorths[symbol]))
        / size;
  }

  /** Turns a profit as the books keep it, in contracts times steps of price, into money. */
  public long money(int symbol, long profit) {
    return stepWorths[symbol] == 1 ? profit : Math.round((double) profit * stepWorths[symbol]);
  }
}
