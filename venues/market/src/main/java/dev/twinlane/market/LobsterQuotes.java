package dev.twinlane.market;

import dev.twinlane.api.Side;
import dev.twinlane.feed.book.TopOfBook;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.util.Iterator;

/**
 * Reads a LOBSTER order book file. It has a row for each message, which gives the book after that
 * message, and starts with the best ask's price and size and then the best bid's.
 */
final class LobsterQuotes {
  private static final int COLUMNS = 4;

  /** The price of an empty level, which is negative for a bid. */
  private static final long NO_PRICE = 9_999_999_999L;

  private final String name;
  private final Iterator<Row> rows;
  private long bid;
  private long ask;

  LobsterQuotes(String name, Iterator<Row> rows) {
    this.name = name;
    this.rows = rows;
  }

  /** Takes the row of the message in hand. */
  void readInto(TopOfBook top, long timeNs) {
    try {
      MalformedException.check(rows.hasNext(), "it has fewer rows than there are messages");
      Row row = rows.next();
      MalformedException.check(row.size() >= COLUMNS, "its row has fewer than 4 columns");
      long askSize = LobsterReader.whole(row, 1, "ask size", 0, Ticks.MAX_SIZE);
      long bidSize = LobsterReader.whole(row, 3, "bid size", 0, Ticks.MAX_SIZE);
      ask = askSize == 0 ? 0 : LobsterReader.whole(row, 0, "ask price", 1, NO_PRICE - 1);
      bid = bidSize == 0 ? 0 : LobsterReader.whole(row, 2, "bid price", 1, NO_PRICE - 1);
      top.set(timeNs, bid, (double) bidSize, ask, (double) askSize);
    } catch (MalformedException e) {
      throw refusal(String.valueOf(e.getMessage()));
    }
  }

  /** Checks that the last row fits an order that its message added. */
  void checkHolds(Side side, long price) {
    if (side == Side.BUY ? price > bid : ask == 0 || price < ask) {
      throw refusal("its row lacks this new order, so the two files do not belong together");
    }
  }

  void checkEnded() {
    if (rows.hasNext()) {
      throw refusal("it has more rows than there are messages");
    }
  }

  private MalformedException refusal(String cause) {
    return new MalformedException("in the order book file " + Row.printable(name) + ", " + cause);
  }
}
