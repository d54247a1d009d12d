package dev.twinlane.node.lane.limits;

import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.MarketPrices;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The day's last price of each symbol, by feed number. See {@link MarketPrices#amidStubs}. */
final class LivePrices {
  private static final int LAST = 0;
  private static final int BID = 1;
  private static final int ASK = 2;

  /** The last price, of any day, that did not come from a book with one side. */
  private static final int SOUND = 3;

  private static final int WIDTH = 4;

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
    long earlier = rows[row + SOUND] != 0 ? rows[row + SOUND] : rows[row + LAST];
    long kept = MarketPrices.amidStubs(earlier, rows[row + BID], rows[row + ASK]);
    if (quote && kept != 0) {
      rows[row + LAST] = kept;
    } else if (price != 0) {
      rows[row + LAST] = price;
    }
    if (price != 0 && (!quote || (rows[row + BID] != 0 && rows[row + ASK] != 0))) {
      rows[row + SOUND] = rows[row + LAST];
    }
  }

  /** Returns 0 for a symbol that has had no price. */
  long of(int symbolId) {
    return symbolId * WIDTH < rows.length ? rows[symbolId * WIDTH + LAST] : 0;
  }

  /**
   * Returns the prices of those positions that are still marked at a quote, and so were not split.
   */
  IntToLongFunction fitting(List<LimitEntry.Position> positions) {
    BitSet symbols = new BitSet();
    for (LimitEntry.Position held : positions) {
      int row = held.symbolId() * WIDTH;
      symbols.set(
          held.symbolId(),
          row < rows.length && (held.mark() == rows[row + BID] || held.mark() == rows[row + ASK]));
    }
    return symbolId -> symbols.get(symbolId) ? of(symbolId) : 0;
  }

  /** Converts the price that an earlier day has left. */
  void split(int symbolId, Lineage.Split split) {
    int at = symbolId * WIDTH + SOUND;
    if (at < rows.length) {
      rows[at] = Math.round((double) rows[at] * split.oldShares() / split.newShares());
    }
  }

  /** Begins a day. */
  void clear() {
    for (int row = 0; row < rows.length; row += WIDTH) {
      Arrays.fill(rows, row, row + SOUND, 0);
    }
  }
}
