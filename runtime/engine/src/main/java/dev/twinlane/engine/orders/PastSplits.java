package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The latest splits. A venue reports a bust or a late fill in the shares of its order's day. */
final class PastSplits {
  // A row starts with the lowest ID that a later order can have, or 0 if it is from another lane.
  private static final int SYMBOL = 1;
  private static final int TIME_NS = 2;
  private static final int NEW_SHARES = 3;
  private static final int OLD_SHARES = 4;
  private static final int HELD_BEFORE = 5;
  private static final int PRICE_AFTER = 6;

  private static final int WIDTH = 7;

  /** Above the symbol, its word has how many positions of the log lie between close and split. */
  private static final int NIGHT_SHIFT = 24;

  private static final int MOST_KEPT = 256;

  /**
   * An old trade in today's shares.
   *
   * @param fraction what it adds to the fraction of a share that the last split has closed
   * @param profit the money that it moves beside the price of its whole shares
   * @param closedAt the price at which the last split closed its fraction
   */
  record Trade(long shares, long price, double fraction, long profit, long closedAt) {}

  final SortedRows rows;

  PastSplits(Region words) {
    rows = new SortedRows(words, WIDTH);
  }

  static long words(int openOrders) {
    return SortedRows.words(Math.min(2 + openOrders / 32, MOST_KEPT), WIDTH);
  }

  /**
   * Notes a split whose ratio {@link #multiply} will give.
   *
   * @param closeId the lowest ID that an order from after the close can have
   */
  void begin(int symbol, long closeId, long firstId, long timeNs, long held) {
    if (rows.isFull()) {
      rows.remove(0);
    }
    int row = rows.append(firstId);
    long night = OrderIds.position(firstId) - OrderIds.position(closeId);
    rows.set(row, SYMBOL, night << NIGHT_SHIFT | symbol);
    rows.set(row, TIME_NS, timeNs);
    rows.set(row, NEW_SHARES, 1);
    rows.set(row, OLD_SHARES, 1);
    rows.set(row, HELD_BEFORE, held);
  }

  boolean has(int symbol) {
    return latest(symbol) >= 0;
  }

  /** Multiplies the ratio of a symbol's latest split. */
  void multiply(int symbol, long newShares, long oldShares, long priceAfter) {
    int row = latest(symbol);
    long above = Math.multiplyExact(rows.get(row, NEW_SHARES), newShares);
    long below = Math.multiplyExact(rows.get(row, OLD_SHARES), oldShares);
    long common = BigInteger.valueOf(above).gcd(BigInteger.valueOf(below)).longValue();
    rows.set(row, NEW_SHARES, above / common);
    rows.set(row, OLD_SHARES, below / common);
    rows.set(row, PRICE_AFTER, priceAfter);
  }

  void onLaneChanged() {
    for (int row = 0; row < rows.size(); row++) {
      rows.set(row, SortedRows.ID, 0);
    }
  }

  /**
   * Counts a trade into the position that each later split has met, and returns the difference that
   * this makes. Returns null if no split has followed its order.
   */
  @Nullable Trade convert(Report report, int symbol) {
    long shares = report.bought();
    double price = (double) report.fillPrice;
    double cash = (double) -shares * price;
    Trade trade = null;
    for (int row = 0; row < rows.size(); row++) {
      if (symbol(row) == symbol && follows(row, report.order)) {
        long newShares = rows.get(row, NEW_SHARES);
        long oldShares = rows.get(row, OLD_SHARES);
        long before = rows.get(row, HELD_BEFORE) * newShares;
        long after = before + shares * newShares;
        rows.set(row, HELD_BEFORE, rows.get(row, HELD_BEFORE) + shares);

        shares = after / oldShares - before / oldShares;
        price = price * (double) oldShares / (double) newShares;
        double fraction = (double) (after % oldShares - before % oldShares) / (double) oldShares;
        long closedAt = rows.get(row, PRICE_AFTER);
        cash += fraction * (closedAt == 0 ? price : (double) closedAt);
        long rounded = Math.max(1, Math.min(Math.round(price), Ticks.MAX_PRICE));
        trade =
            new Trade(
                shares,
                rounded,
                fraction,
                Math.round(cash + (double) shares * rounded),
                closedAt == 0 ? rounded : closedAt);
      }
    }
    return trade;
  }

  private int symbol(int row) {
    return (int) (rows.get(row, SYMBOL) & ((1L << NIGHT_SHIFT) - 1));
  }

  /** An order of the night for the opening auction trades in new shares, whenever it was made. */
  private boolean follows(int row, Order order) {
    long firstId = rows.get(row, SortedRows.ID);
    long night = rows.get(row, SYMBOL) >>> NIGHT_SHIFT;
    boolean forNextOpen = night != 0 && order.isForOpenAfter(OrderIds.position(firstId) - night);
    return (order.rootId < firstId && !forNextOpen)
        || (order.rootId == Bookkeeper.ORDER_OF_ANOTHER_LANE
            && order.causeTimeNs < rows.get(row, TIME_NS));
  }

  private int latest(int symbol) {
    int row = rows.size() - 1;
    while (row >= 0 && symbol(row) != symbol) {
      row--;
    }
    return row;
  }
}
