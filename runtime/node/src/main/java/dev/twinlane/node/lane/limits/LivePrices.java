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

  /** A trade that came with no known book, until the next tick. */
  private static final int UNCHECKED_TRADE = 4;

  private static final int WIDTH = 5;

  private long[] rows = {};

  /** Until it sees a day begin, a symbol may have quotes from before its time. */
  private boolean mayLackQuotes = true;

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
    boolean unchecked =
        trade && mayLackQuotes && (bid == 0 || ask == 0) && rows[row + UNCHECKED_TRADE] == 0;
    rows[row + UNCHECKED_TRADE] = unchecked ? price : 0;
    if (!unchecked && !(trade && Mark.isOddTrade(price, rows[row + LAST_TICK], bid, ask))) {
      rows[row + MARK] = Mark.after(rows[row + MARK], trade, price, bid, ask);
    }
    rows[row + LAST_TICK] = price;
  }

  /**
   * Until the day has had a sound price, the replica's own shows which quotes are stubs. It also
   * stands in for the book against which a trade could not be checked.
   */
  @Override
  public long price(int symbolId, long earlier) {
    int row = symbolId * WIDTH;
    long trade = row < rows.length ? rows[row + UNCHECKED_TRADE] : 0;
    if (trade != 0 && !Mark.isOddTrade(trade, earlier, earlier, earlier)) {
      return trade;
    }
    long mark = row < rows.length ? rows[row + MARK] : 0;
    return mark < 0 && earlier != 0
        ? Mark.amidStubs(earlier, rows[row + BID], rows[row + ASK])
        : Math.max(0, mark);
  }

  void beginDay() {
    mayLackQuotes = false;
    Arrays.fill(rows, 0);
  }
}
