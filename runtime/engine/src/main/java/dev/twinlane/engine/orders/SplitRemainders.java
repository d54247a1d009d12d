package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import java.util.function.LongToDoubleFunction;
import org.agrona.collections.MutableLong;

/**
 * The exact values of what this night's splits have rounded, so that a correction starts from
 * those. With no room left, it starts from the rounded ones.
 */
final class SplitRemainders {
  /** What is converted. Replicas store its place, so a new one goes last. */
  enum Part {
    PRICES,
    LEGS,
    MISSED_SHARES,
    MISSED_PRICES,
    ACCOUNTS
  }

  private static final int MOST_KEPT = 1024;

  private static final int EXACT = 1;
  private static final int WIDTH = 2;
  final SortedRows rows;

  SplitRemainders(Region words) {
    rows = new SortedRows(words, WIDTH);
  }

  static long words(int openOrders) {
    return SortedRows.words(Math.min(4 + openOrders / 4, MOST_KEPT), WIDTH);
  }

  /** Returns what multiplies a part's values, which each split must give in the same order. */
  LongToDoubleFunction scale(int symbol, Part part, double factor) {
    MutableLong key = new MutableLong((long) symbol << 40 | (long) part.ordinal() << 32);
    return value -> multiply(key.getAndIncrement(), value, factor);
  }

  void forget() {
    if (rows.size() > 0) {
      rows.clear();
    }
  }

  private double multiply(long key, long value, double factor) {
    int row = rows.size() - 1;
    while (row >= 0 && rows.get(row, SortedRows.ID) != key) {
      row--;
    }
    double kept = row < 0 ? (double) value : Double.longBitsToDouble(rows.get(row, EXACT));
    boolean changedSince = Math.abs(kept - (double) value) >= 1;
    double exact = (changedSince ? (double) value : kept) * factor;
    if (row < 0 && exact != Math.rint(exact) && !rows.isFull()) {
      row = rows.append(key);
    }
    if (row >= 0) {
      rows.set(row, EXACT, Double.doubleToLongBits(exact));
    }
    return exact;
  }
}
