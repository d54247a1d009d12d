package dev.twinlane.backtest;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Ticks;

/**
 * Values the positions at every tick, in units of price times quantity. A symbol's mark is the
 * middle of its quotes while it has both, and otherwise its last price of any kind.
 */
final class Equity {
  // A symbol's row starts with its bid and ask.
  private static final int MARK = 2;
  private static final int POSITION = 3;
  private static final int WIDTH = 4;

  private final long[] rows;
  private long value;
  private long peak;
  private long deepestDrawdown;

  Equity(int symbols) {
    rows = new long[WIDTH * symbols];
  }

  /** Returns whether the value changed. */
  boolean onTick(long firstWord, long size) {
    int row = WIDTH * Ticks.symbol(firstWord);
    TickKind kind = Ticks.kind(firstWord);
    long price = size == 0 ? 0 : Ticks.price(firstWord);
    if (kind != TickKind.TRADE) {
      rows[row + (kind == TickKind.BID ? 0 : 1)] = price;
    }
    long mark = rows[row] > 0 && rows[row + 1] > 0 ? (rows[row] + rows[row + 1]) / 2 : price;
    if (mark == 0) {
      return false;
    }
    long change = rows[row + POSITION] * (mark - rows[row + MARK]);
    rows[row + MARK] = mark;
    add(change);
    return change != 0;
  }

  /** Books a purchase, or a sale if the quantity is negative, and returns the position. */
  long onFill(int symbol, long quantity, long price) {
    add(quantity * (mark(symbol) - price));
    rows[WIDTH * symbol + POSITION] += quantity;
    return rows[WIDTH * symbol + POSITION];
  }

  long mark(int symbol) {
    return rows[WIDTH * symbol + MARK];
  }

  long value() {
    return value;
  }

  double deepestDrawdown() {
    return (double) deepestDrawdown;
  }

  private void add(long change) {
    value += change;
    peak = Math.max(peak, value);
    deepestDrawdown = Math.max(deepestDrawdown, peak - value);
  }
}
