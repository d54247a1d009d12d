package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import java.util.OptionalLong;

/**
 * The latest fills, each with the position that it met. At average cost every fill bears on what
 * the later ones realize, so only these can say what the cost would have been without one.
 */
public final class RecentFills {
  private static final int MOST_KEPT = 256;

  private static final int SYMBOL = 1;
  private static final int SHARES = 2;
  private static final int PRICE = 3;
  private static final int HELD_BEFORE = 4;
  private static final int COST_BEFORE = 5;
  private static final int WIDTH = 6;

  public final SortedRows rows;
  private final CostBasis basis = new CostBasis();

  public RecentFills(Region words) {
    rows = new SortedRows(words, WIDTH);
  }

  public static long words(int openOrders) {
    return SortedRows.words(Math.min((openOrders + 3) / 4, MOST_KEPT), WIDTH);
  }

  /** Notes a fill that {@code positions} is about to book. */
  void add(long orderId, int symbol, long shares, long price, Positions positions) {
    if (rows.isFull()) {
      rows.remove(0);
    }
    int row = rows.append(orderId);
    rows.set(row, SYMBOL, symbol);
    rows.set(row, SHARES, shares);
    rows.set(row, PRICE, price);
    rows.set(row, HELD_BEFORE, positions.held(symbol));
    rows.set(row, COST_BEFORE, positions.cost(symbol));
  }

  /**
   * Drops a fill, and returns what its symbol's position would cost without it. That is unknown if
   * the fill is too old, or an operator has set the position since.
   */
  OptionalLong remove(long orderId, int symbol, long shares, long price, Positions positions) {
    int row = rows.size() - 1;
    while (row >= 0
        && (rows.get(row, SortedRows.ID) != orderId
            || rows.get(row, SHARES) != shares
            || rows.get(row, PRICE) != price)) {
      row--;
    }
    if (row < 0) {
      return OptionalLong.empty();
    }
    long held = rows.get(row, HELD_BEFORE);
    long cost = rows.get(row, COST_BEFORE);
    rebook(row, symbol, held, cost, false);
    boolean explained =
        basis.held == positions.held(symbol) && basis.cost == positions.cost(symbol);
    rows.remove(row);
    rebook(row, symbol, held, cost, explained);
    return explained ? OptionalLong.of(basis.cost) : OptionalLong.empty();
  }

  /** Leaves in {@link #basis} what a symbol's fills from a row on make of a position. */
  private void rebook(int first, int symbol, long held, long cost, boolean keep) {
    basis.of(held, cost, 0);
    for (int row = first; row < rows.size(); row++) {
      if (rows.get(row, SYMBOL) == symbol) {
        if (keep) {
          rows.set(row, HELD_BEFORE, basis.held);
          rows.set(row, COST_BEFORE, basis.cost);
        }
        basis.trade(rows.get(row, SHARES), rows.get(row, PRICE));
      }
    }
  }
}
