package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;

/**
 * For each symbol, the shares held, the profit on them, and the most that could still fill on each
 * side. The present day's fills are also booked apart, so that the position with which the day
 * began can be replaced.
 */
public final class Positions {
  // A row starts with the shares held, and the working quantity of each side.
  private static final int COST = 3;
  private static final int REALIZED = 4;
  private static final int PNL_AT_OPEN = 5;
  private static final int ROW_WORDS = 6;

  // A row in the tail starts with what all fills add up to.
  private static final int TODAY_HELD = 1;
  private static final int TODAY_COST = 2;

  /** All that was realized before today, and what today's fills realize among themselves. */
  private static final int TODAY_REALIZED = 3;

  private static final int START_COST = 4;

  /** The fraction of {@link #START_COST} that today's fills have moved into realized profit. */
  private static final int START_RELEASED = 5;

  private static final int MARK_AT_OPEN = 6;
  private static final int TAIL_ROW_WORDS = 7;

  // A row of corrections has the shares that today's have added, and what they were booked at.
  private static final int CORRECTION_COST = 1;
  private static final int CORRECTION_WORDS = 2;

  public final EarlyDays early;

  private final Region words;
  private final Region tail;
  private final Region corrections;
  private final ExactBooks exact;
  private final ReplicaFields fields;
  private final CostBasis basis = new CostBasis();

  public Positions(
      Region words,
      Region tail,
      Region corrections,
      ExactBooks exact,
      EarlyDays early,
      ReplicaFields fields) {
    this.early = early;
    this.corrections = corrections;
    this.exact = exact;
    this.words = words;
    this.tail = tail;
    this.fields = fields;
  }

  public static long tailWords(int symbols) {
    return (long) symbols * TAIL_ROW_WORDS;
  }

  public static long correctionWords(int symbols) {
    return (long) symbols * CORRECTION_WORDS;
  }

  public static long words(int symbols) {
    return (long) symbols * ROW_WORDS;
  }

  public long held(int symbol) {
    return words.get(row(symbol));
  }

  boolean holdsNothing() {
    for (int symbol = 0; row(symbol) < words.length(); symbol++) {
      if (held(symbol) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns what the shares held were bought for, or minus what a short position was sold for. */
  public long cost(int symbol) {
    return words.get(row(symbol) + COST);
  }

  public long realized(int symbol) {
    return words.get(row(symbol) + REALIZED);
  }

  /** Returns the profit since the day opened. With a mark of 0, shares are valued at their cost. */
  public long dayPnl(int symbol, long markPrice) {
    if (early.has(symbol)) {
      return early.closedDaysPnl(symbol);
    }
    long unrealized = markPrice == 0 ? 0 : held(symbol) * markPrice - cost(symbol);
    return realized(symbol) + unrealized - words.get(row(symbol) + PNL_AT_OPEN);
  }

  /** Throws if the open position's profit at a price is beyond what a {@code long} can say. */
  public void checkMark(int symbol, long markPrice, double stepWorth) {
    if (fields.follows(Rule.DAYS_BOOKS)
        && !CostBasis.fits(
            ((double) held(symbol) * markPrice - (double) cost(symbol)) * Math.max(1, stepWorth))) {
      throw new IllegalArgumentException(
          "the profit at the price " + markPrice + " is out of range");
    }
  }

  public void beginDay(int symbol, long lastPrice) {
    long at = row(symbol) + PNL_AT_OPEN;
    words.update(at, words.get(at) + dayPnl(symbol, lastPrice));
    if (fields.follows(Rule.DAYS_BOOKS)) {
      foldFills(symbol, lastPrice);
    }
  }

  /** Replaces a symbol's books with ones that were kept elsewhere, between two days. */
  public void takeOver(int symbol, Holding books, long dayPnl, long lastPrice) {
    save(symbol, basis.of(books.quantity(), books.cost(), books.realizedPnl()));
    beginDay(symbol, lastPrice);
    leaveOutOfToday(symbol, -dayPnl);
  }

  /** Makes the whole position the one with which the day began. */
  public void foldFills(int symbol, long markPrice) {
    saveToday(symbol, basis.of(0, 0, realized(symbol)));
    tail.update(tailRow(symbol) + START_COST, cost(symbol));
    tail.update(tailRow(symbol) + START_RELEASED, 0);
    tail.update(tailRow(symbol) + MARK_AT_OPEN, markPrice);
    exact.forget(symbol, false);
    forgetCorrections(symbol);
  }

  /**
   * Has something act only on the position with which the day began. Today's fills then meet what
   * it leaves, as one trade.
   */
  public void withoutTodaysFills(int symbol, Runnable change) {
    long shares = today(symbol).held;
    long cost = basis.cost;
    replace(symbol, startShares(symbol), startCost(symbol), basis.realized);
    change.run();
    long price = shares == 0 ? 0 : Math.max(1, cost / shares);
    if (shares != 0 && !adjust(symbol, shares, price)) {
      throw new IllegalArgumentException("a position's cost would be out of range");
    }
    realizeToday(symbol, shares * price - cost);
  }

  private void realizeToday(int symbol, long profit) {
    words.update(row(symbol) + REALIZED, realized(symbol) + profit);
    long today = tailRow(symbol) + TODAY_REALIZED;
    tail.update(today, tail.get(today) + profit);
  }

  /** Notes that an adjustment was no trade, but a correction of the quantity. */
  void noteCorrection(int symbol, long shares, long price) {
    corrections.add(correctionWords(symbol), shares);
    corrections.add(correctionWords(symbol) + CORRECTION_COST, shares * price);
  }

  /** Takes today's corrections back, with all that they have gained or lost. */
  public void undoCorrections(int symbol) {
    long shares = corrections.get(correctionWords(symbol));
    long cost = corrections.get(correctionWords(symbol) + CORRECTION_COST);
    long price = shares == 0 ? 0 : Math.max(1, cost / shares);
    if (shares != 0 && !adjust(symbol, -shares, price)) {
      throw new IllegalArgumentException("a position's cost would be out of range");
    }
    long rest = cost - shares * price;
    realizeToday(symbol, rest);
    if (rest != 0) {
      exact.forget(symbol, true);
    }
    forgetCorrections(symbol);
  }

  private void forgetCorrections(int symbol) {
    corrections.update(correctionWords(symbol), 0);
    corrections.update(correctionWords(symbol) + CORRECTION_COST, 0);
  }

  /** With no earlier price, what the day's first position has gained so far is not today's. */
  public void onFirstPrice(int symbol, long price) {
    long at = tailRow(symbol);
    if (fields.follows(Rule.FIRST_PRICE_MARKS_THE_OPEN) && tail.get(at + MARK_AT_OPEN) == 0) {
      tail.update(at + MARK_AT_OPEN, price);
      leaveOutOfToday(symbol, startShares(symbol) * price - tail.get(at + START_COST));
    }
  }

  void replace(int symbol, long held, long cost, long realized) {
    save(symbol, basis.of(held, cost, realized));
  }

  /** Returns the price from which the day's profit counts, or 0. */
  public long markAtOpen(int symbol) {
    return tail.get(tailRow(symbol) + MARK_AT_OPEN);
  }

  /** Undoes {@link #onFirstPrice}, for a symbol that has a mark. */
  public void forgetMarkAtOpen(int symbol) {
    long at = tailRow(symbol);
    leaveOutOfToday(symbol, tail.get(at + START_COST) - startShares(symbol) * markAtOpen(symbol));
    tail.update(at + MARK_AT_OPEN, 0);
  }

  /** Lets the day's profit count from another price. */
  void markOpenAgain(int symbol, long price) {
    if (markAtOpen(symbol) != 0) {
      forgetMarkAtOpen(symbol);
    }
    onFirstPrice(symbol, price);
  }

  private void leaveOutOfToday(int symbol, long gain) {
    long at = row(symbol) + PNL_AT_OPEN;
    words.update(at, words.get(at) + gain);
  }

  public long startShares(int symbol) {
    return held(symbol) - tail.get(tailRow(symbol) + TODAY_HELD);
  }

  public long startCost(int symbol) {
    return tail.get(tailRow(symbol) + START_COST);
  }

  /** Fills in the tail of a replica that has had none. */
  public void startCounting(int symbol, boolean allFilledToday, long markPrice) {
    addFilled(symbol, held(symbol));
    if (allFilledToday) {
      saveToday(symbol, whole(symbol));
    } else {
      foldFills(symbol, markPrice);
    }
  }

  /** Returns what all fills add up to, under the revised rules. */
  public long filled(int symbol) {
    return tail.get(tailRow(symbol));
  }

  public void addFilled(int symbol, long shares) {
    tail.update(tailRow(symbol), filled(symbol) + shares);
  }

  /**
   * Replaces the position with which the day began. If only its price changes, cost and profit
   * become what they would have been, and so they do if its quantity returns to what it was when
   * the day's fills began. Otherwise today's fills close each other first, since their order is no
   * longer known, and what is left of them meets the new position.
   */
  public void setStartOfDay(int symbol, long shares, long price) {
    long at = tailRow(symbol);
    long mark = tail.get(at + MARK_AT_OPEN);
    if (mark != 0) {
      // What the new position had gained by the open is no profit of today's.
      leaveOutOfToday(
          symbol,
          (shares - startShares(symbol)) * mark - (shares * price - tail.get(at + START_COST)));
    }
    if (exact.beganWith(symbol, shares)) {
      save(symbol, exact.books(symbol));
      tail.update(at + START_COST, exact.startCost(symbol));
      tail.setDouble(at + START_RELEASED, exact.released(symbol));
      exact.forget(symbol, true);
    }
    double released = tail.getDouble(at + START_RELEASED);
    if (shares == startShares(symbol)) {
      long addedCost = shares * price - tail.get(at + START_COST);
      long closedCost = released == 1 ? addedCost : Math.round((double) addedCost * released);
      whole(symbol).cost += addedCost - closedCost;
      basis.realized -= closedCost;
    } else {
      exact.keep(symbol, whole(symbol), startShares(symbol), tail.get(at + START_COST), released);
      double closed = (double) Math.abs(today(symbol).closedBy(shares));
      tail.setDouble(at + START_RELEASED, closed / (double) Math.max(1, Math.abs(shares)));
      basis.trade(shares, price);
      if (basis.overflowed) {
        throw new IllegalArgumentException("a position's cost would be out of range");
      }
    }
    save(symbol, basis);
    tail.update(at + START_COST, shares * price);
  }

  public long averagePrice(int symbol) {
    return held(symbol) == 0 ? 0 : cost(symbol) / held(symbol);
  }

  /** Books a fill, a sale if {@code shares} is negative. Returns whether the money is in range. */
  boolean fill(int symbol, long shares, long price) {
    if (!fields.follows(Rule.DAYS_BOOKS)) {
      trade(symbol, shares, price);
      return true;
    }
    addFilled(symbol, shares);
    today(symbol).trade(shares, price);
    saveToday(symbol, basis);
    if (fields.follows(Rule.EXACT_BOOKS)) {
      exact.onFill(symbol, shares, price);
    }
    if (whole(symbol).closedBy(shares) != 0) {
      long at = tailRow(symbol) + START_RELEASED;
      tail.setDouble(at, basis.releasedAfter(tail.getDouble(at), shares));
    }
    basis.trade(shares, price);
    save(symbol, basis);
    return !basis.overflowed;
  }

  /**
   * Books a trade that is no fill, unless the money might leave its range. Returns whether it did.
   */
  boolean adjust(int symbol, long shares, long price) {
    double money =
        Math.abs((double) shares * price)
            + Math.abs((double) cost(symbol))
            + Math.abs((double) realized(symbol));
    if (!CostBasis.fits(money)) {
      return false;
    }
    addFilled(symbol, -shares);
    return fill(symbol, shares, price);
  }

  /** Gives a position another cost. Its realized profit moves likewise, so the whole stays. */
  void setCost(int symbol, long cost) {
    whole(symbol).realized += cost - cost(symbol);
    basis.cost = cost;
    save(symbol, basis);
  }

  /** Books a trade by version 0 of the rules. */
  public void trade(int symbol, long shares, long price) {
    whole(symbol).tradeUnchecked(shares, price);
    // Even a write that changes nothing counts towards the budget of a change.
    words.set(row(symbol), basis.held);
    words.set(row(symbol) + COST, basis.cost);
    words.set(row(symbol) + REALIZED, basis.realized);
  }

  private CostBasis whole(int symbol) {
    return basis.of(held(symbol), cost(symbol), realized(symbol));
  }

  private void save(int symbol, CostBasis whole) {
    words.update(row(symbol), whole.held);
    words.update(row(symbol) + COST, whole.cost);
    words.update(row(symbol) + REALIZED, whole.realized);
  }

  private CostBasis today(int symbol) {
    long at = tailRow(symbol);
    return basis.of(
        tail.get(at + TODAY_HELD), tail.get(at + TODAY_COST), tail.get(at + TODAY_REALIZED));
  }

  private void saveToday(int symbol, CostBasis today) {
    tail.update(tailRow(symbol) + TODAY_HELD, today.held);
    tail.update(tailRow(symbol) + TODAY_COST, today.cost);
    tail.update(tailRow(symbol) + TODAY_REALIZED, today.realized);
  }

  public long working(int symbol, Side side) {
    return words.get(row(symbol) + 1 + side.ordinal());
  }

  void addWorking(int symbol, Side side, long quantity) {
    words.add(row(symbol) + 1 + side.ordinal(), quantity);
  }

  private static long row(int symbol) {
    return (long) symbol * ROW_WORDS;
  }

  private static long tailRow(int symbol) {
    return (long) symbol * TAIL_ROW_WORDS;
  }
}
