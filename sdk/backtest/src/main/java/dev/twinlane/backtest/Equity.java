package dev.twinlane.backtest;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.List;

/**
 * Values the positions at every tick, in 1/10,000 of the currency. A symbol's mark is the middle of
 * its quotes while they are close together. A missing side or a far-off quote says little of the
 * price, so the mark then stays, or follows trades, within the quotes that there are.
 */
final class Equity {
  // A symbol's row starts with its bid and ask.
  private static final int MARK = 2;
  private static final int POSITION = 3;
  private static final int SIDES_SEEN = 4;
  private static final int WIDTH = 5;
  private static final int BOTH_SIDES = 3;

  /** Quotes are close if their spread is at most the ask divided by this. */
  private static final int CLOSE_SPREAD = 5;

  private final long[] rows;
  private final double[] stepWorths;
  private final List<Pricing> pricings;

  /** It may pass a {@code long}, and is exact up to 2^53. */
  private double value;

  private double settledValue;
  private double peak;
  private double deepestDrawdown;

  Equity(List<Pricing> pricings) {
    stepWorths = pricings.stream().mapToDouble(Pricing::stepWorth).toArray();
    this.pricings = pricings;
    rows = new long[WIDTH * pricings.size()];
  }

  void onTick(long firstWord, long size) {
    int row = WIDTH * Ticks.symbol(firstWord);
    TickKind kind = Ticks.kind(firstWord);
    long price = size == 0 ? 0 : Ticks.price(firstWord);
    if (kind != TickKind.TRADE) {
      int side = kind == TickKind.BID ? 0 : 1;
      rows[row + side] = price;
      rows[row + SIDES_SEEN] |= price == 0 ? 0 : 1 << side;
    }
    boolean telling = kind == TickKind.TRADE || rows[row + SIDES_SEEN] != BOTH_SIDES;
    remark(row, telling ? price : rows[row + MARK]);
  }

  /**
   * Sets the mark to the middle if the quotes are close, and else as near to a price as they allow.
   */
  private void remark(int row, long price) {
    long bid = rows[row];
    long ask = rows[row + 1];
    boolean close =
        bid > 0 && ask > 0 && ask - bid <= magnitude(ask, pricings.get(row / WIDTH)) / CLOSE_SPREAD;
    long mark = close ? (bid + ask) / 2 : Math.max(bid, ask > 0 ? Math.min(ask, price) : price);
    if (mark == 0) {
      return;
    }
    value += (double) rows[row + POSITION] * (mark - rows[row + MARK]) * stepWorths[row / WIDTH];
    rows[row + MARK] = mark;
  }

  /** Where prices pass through zero, a small one does not make every spread wide. */
  private static long magnitude(long price, Pricing pricing) {
    return pricing.signed() ? Math.max(Math.abs(pricing.steps(price)), pricing.unit()) : price;
  }

  /** Books a purchase, or a sale if the quantity is negative, and returns the position. */
  long onFill(int symbol, long quantity, long price) {
    remark(WIDTH * symbol, price);
    value += (double) quantity * (mark(symbol) - price) * stepWorths[symbol];
    rows[WIDTH * symbol + POSITION] += quantity;
    return rows[WIDTH * symbol + POSITION];
  }

  void pay(double fee) {
    value -= fee;
  }

  long mark(int symbol) {
    return rows[WIDTH * symbol + MARK];
  }

  double value() {
    return value;
  }

  double deepestDrawdown() {
    return deepestDrawdown;
  }

  /**
   * Counts the value once all ticks of one time are in. Between the two sides of a quote it is
   * nobody's price. Returns whether it has changed since the last call.
   */
  boolean settle() {
    boolean changed = value != settledValue;
    settledValue = value;
    peak = Math.max(peak, value);
    deepestDrawdown = Math.max(deepestDrawdown, peak - value);
    return changed;
  }
}
