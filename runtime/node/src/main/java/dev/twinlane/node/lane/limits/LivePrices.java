package dev.twinlane.node.lane.limits;

import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.MarketPrices;
import java.util.Arrays;

/** The day's last price of each symbol, by feed number. See {@link MarketPrices#amidStubs}. */
final class LivePrices {
  private static final int LAST = 0;
  private static final int BID = 1;
  private static final int ASK = 2;
  private static final int WIDTH = 3;

  private long[] rows = {};

  /** A price of 0 empties its side. */
  void note(int symbolId, TickKind kind, long price) {
    int row = symbolId * WIDTH;
    if (row >= rows.length) {
      rows = Arrays.copyOf(rows, 2 * row + WIDTH);
    }
    boolean quote = kind != TickKind.TRADE;
    if (quote) {
      rows[row + (kind == TickKind.BID ? BID : ASK)] = price;
    }
    long kept = MarketPrices.amidStubs(rows[row + LAST], rows[row + BID], rows[row + ASK]);
    if (quote && kept != 0) {
      rows[row + LAST] = kept;
    } else if (price != 0) {
      rows[row + LAST] = price;
    }
  }

  /** Returns 0 for a symbol that has had no price. */
  long of(int symbolId) {
    return symbolId * WIDTH < rows.length ? rows[symbolId * WIDTH + LAST] : 0;
  }

  void clear() {
    Arrays.fill(rows, 0);
  }
}
