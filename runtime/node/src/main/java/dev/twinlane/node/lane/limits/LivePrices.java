package dev.twinlane.node.lane.limits;

import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.Mark;
import java.util.Arrays;

/** The day's {@link Mark} of each symbol, by feed number. */
final class LivePrices implements LiveBook.Pricer {
  private static final int MARK = 0;
  private static final int BID = 1;
  private static final int ASK = 2;
  private static final int LAST_TICK = 3;
  private static final int WIDTH = 4;

  private long[] rows = {};

  /** A price of 0 empties its side. */
  void note(int symbolId, TickKind kind, long price) {
    int row = symbolId * WIDTH;
    if (row >= rows.length) {
      rows = Arrays.copyOf(rows, 2 * row + WIDTH);
    }
    boolean trade = kind == TickKind.TRADE;
    if (!trade) {
      rows[row + (kind == TickKind.BID ? BID : ASK)] = price;
    }
    if (price == 0) {
      return;
    }
    long bid = rows[row + BID];
    long ask = rows[row + ASK];
    if (!trade || !Mark.isOddTrade(price, rows[row + LAST_TICK], bid, ask)) {
      rows[row + MARK] = Mark.after(rows[row + MARK], trade, price, bid, ask);
    }
    rows[row + LAST_TICK] = price;
  }

  /** Until the day has had a sound price, the replica's own shows which quotes are stubs. */
  @Override
  public long price(int symbolId, long earlier) {
    int row = symbolId * WIDTH;
    long mark = row < rows.length ? rows[row + MARK] : 0;
    return mark < 0 && earlier != 0
        ? Mark.amidStubs(earlier, rows[row + BID], rows[row + ASK])
        : Math.max(0, mark);
  }

  /** Begins a day. */
  void clear() {
    Arrays.fill(rows, 0);
  }
}
