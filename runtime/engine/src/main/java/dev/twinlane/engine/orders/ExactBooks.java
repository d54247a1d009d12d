package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;

/**
 * A symbol's books as they were before an operator changed the quantity with which the day began.
 * Such a change loses the order of the day's fills, so these go on beside the others, and come back
 * if the change is taken back.
 */
public final class ExactBooks {
  private static final int STAGE = 0;
  private static final int START_SHARES = 1;
  private static final int START_COST = 2;
  private static final int START_RELEASED = 3;
  private static final int HELD = 4;
  private static final int COST = 5;
  private static final int REALIZED = 6;
  private static final int WIDTH = 7;

  private static final long NO_FILL_TODAY = 0;
  private static final long FILLED_TODAY = 1;
  private static final long KEPT = 2;

  private final Region words;
  private final CostBasis basis = new CostBasis();

  public ExactBooks(Region words) {
    this.words = words;
  }

  public static long words(int symbols) {
    return (long) symbols * WIDTH;
  }

  void onFill(int symbol, long shares, long price) {
    long at = row(symbol);
    if (words.get(at + STAGE) != KEPT) {
      words.update(at + STAGE, FILLED_TODAY);
      return;
    }
    words.setDouble(at + START_RELEASED, books(symbol).releasedAfter(released(symbol), shares));
    basis.trade(shares, price);
    save(at, basis);
  }

  /** Keeps these books, unless nothing would be lost or earlier ones are kept. */
  void keep(int symbol, CostBasis books, long startShares, long startCost, double released) {
    long at = row(symbol);
    if (words.get(at + STAGE) == FILLED_TODAY) {
      words.set(at + STAGE, KEPT);
      words.set(at + START_SHARES, startShares);
      words.set(at + START_COST, startCost);
      words.setDouble(at + START_RELEASED, released);
      save(at, books);
    }
  }

  boolean beganWith(int symbol, long shares) {
    return words.get(row(symbol) + STAGE) == KEPT
        && words.get(row(symbol) + START_SHARES) == shares;
  }

  CostBasis books(int symbol) {
    long at = row(symbol);
    return basis.of(words.get(at + HELD), words.get(at + COST), words.get(at + REALIZED));
  }

  long startCost(int symbol) {
    return words.get(row(symbol) + START_COST);
  }

  double released(int symbol) {
    return words.getDouble(row(symbol) + START_RELEASED);
  }

  /** Notes that the books in use are exact again. */
  void forget(int symbol, boolean filledToday) {
    words.update(row(symbol) + STAGE, filledToday ? FILLED_TODAY : NO_FILL_TODAY);
  }

  private void save(long at, CostBasis books) {
    words.update(at + HELD, books.held);
    words.update(at + COST, books.cost);
    words.update(at + REALIZED, books.realized);
  }

  private static long row(int symbol) {
    return (long) symbol * WIDTH;
  }
}
