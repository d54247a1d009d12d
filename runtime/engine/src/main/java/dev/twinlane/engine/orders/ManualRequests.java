package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import java.util.List;

/**
 * A strategy's latest manual requests, and what became of each. A row has the first ID of its
 * entry, which is that of its intent.
 */
final class ManualRequests {
  private static final int KEPT = 100;
  private static final int KEY = 1;
  private static final int DIGEST = 2;
  private static final int VERDICT = 3;
  private static final int SHARES = 4;
  private static final int WIDTH = 5;
  static final long WORDS = SortedRows.words(KEPT, WIDTH);

  private final SortedRows rows;

  ManualRequests(Region words) {
    rows = new SortedRows(words, WIDTH);
  }

  /** Returns the ID of the request with a key, or 0. */
  long find(long key) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.get(row, KEY) == key) {
        return rows.get(row, SortedRows.ID);
      }
    }
    return 0;
  }

  void add(long id, long key, long digest) {
    if (rows.isFull()) {
      rows.remove(0);
    }
    int row = rows.append(id);
    rows.set(row, KEY, key);
    rows.set(row, DIGEST, digest);
    rows.set(row, VERDICT, 0);
    rows.set(row, SHARES, 0);
  }

  /** Returns whether an ID is that of an order or a cancel which has not ended. */
  boolean isOpen(long id) {
    return has(id, Verdict.Fate.SAVED) || has(id, Verdict.Fate.RESTING);
  }

  boolean has(long id) {
    return rows.find(id) >= 0;
  }

  boolean has(long id, Verdict.Fate fate) {
    return has(id) && verdict(id).fate() == fate;
  }

  Verdict verdict(long id) {
    return Verdict.in(rows.get(rows.find(id), VERDICT));
  }

  /** Does nothing for a request that is forgotten. */
  void judge(long id, Verdict verdict) {
    int row = rows.find(id);
    if (row >= 0) {
      rows.set(row, VERDICT, verdict.word());
    }
  }

  /** Likewise. */
  void addShares(long id, long shares) {
    int row = rows.find(id);
    if (row >= 0) {
      rows.set(row, SHARES, rows.get(row, SHARES) + shares);
    }
  }

  ManualResult result(long id, Verdict verdict, int openOrders, List<ManualResult.Left> left) {
    int row = rows.find(id);
    return new ManualResult(
        id, rows.get(row, DIGEST), verdict, rows.get(row, SHARES), openOrders, left);
  }
}
