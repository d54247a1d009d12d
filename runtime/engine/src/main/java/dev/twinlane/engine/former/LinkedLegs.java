package dev.twinlane.engine.former;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.orders.SortedRows;

/**
 * The table of {@link GuessedGroups}. A group is named by its first row. A group of one row stands
 * for a working hedge: it has nothing filled, and its leaves are how much of it still counts as
 * one.
 */
final class LinkedLegs extends SortedRows {
  /** The fraction of a leg that rounding to whole shares may hide. */
  static final double ROUNDING = 0.01;

  static final int GROUP = 1;
  static final int SYMBOL = 2;

  /** Negative for a sale. */
  static final int SHARES = 3;

  static final int FILLED = 4;
  static final int LEAVES = 5;
  static final int CREATED_NS = 6;

  /** In the row of a hedge, the ID of a leg that had use for it. */
  static final int CARRIER = CREATED_NS;

  static final int WIDTH = 7;

  LinkedLegs(Region words) {
    super(words, WIDTH);
  }

  boolean hasEnded(int first) {
    boolean ended = true;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      ended &= get(row, LEAVES) == 0;
    }
    return ended;
  }

  double mostFilled(int first) {
    double most = 0;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      most = Math.max(most, fraction(row, get(row, FILLED)));
    }
    return most;
  }

  double leastFilled(int first) {
    double least = Double.MAX_VALUE;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      least = Math.min(least, fraction(row, get(row, FILLED)));
    }
    return least;
  }

  double fraction(int row, long shares) {
    return (double) shares / (double) quantity(row);
  }

  long sharesAt(int row, double fraction) {
    return Math.round(fraction * (double) quantity(row));
  }

  long quantity(int row) {
    return Math.abs(get(row, SHARES));
  }

  Side side(int row) {
    return get(row, SHARES) > 0 ? Side.BUY : Side.SELL;
  }

  /** A group's legs have consecutive IDs, and leave the table together. */
  int firstOfGroup(int row) {
    return row - (int) (get(row, SortedRows.ID) - get(row, GROUP));
  }

  int endOfGroup(int first) {
    int end = first + 1;
    while (end < size() && get(end, GROUP) == get(first, GROUP)) {
      end++;
    }
    return end;
  }

  /** Returns a group's first leg in a symbol, or -1. */
  int legIn(int first, long symbol) {
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      if (get(row, SYMBOL) == symbol) {
        return row;
      }
    }
    return -1;
  }

  boolean isHedge(int row) {
    return firstOfGroup(row) == row && endOfGroup(row) == row + 1;
  }

  /** Returns whether a hedge is working whose surplus would go to this group. */
  boolean isCarrier(int first) {
    int end = endOfGroup(first);
    for (int row = end; row < size(); row++) {
      long leg = get(row, CARRIER) - get(first, ID);
      if (leg >= 0 && leg < end - first && isHedge(row)) {
        return true;
      }
    }
    return false;
  }

  void removeGroup(int first) {
    for (int left = endOfGroup(first) - first; left > 0; left--) {
      remove(first);
    }
  }
}
