package dev.twinlane.engine.orders;

/**
 * The price at which a position is valued: that of the last tick, unless that is a stub quote or an
 * odd trade. A mark is negated while it is in doubt, which it is until a trade or a sound book has
 * borne it out. Marks, flattens and groups all take their idea of a stub from here.
 */
public final class Mark {
  /** A trade may lie this part of the price outside the book, besides the spread. */
  private static final long ODD_BEYOND_ONE_IN = 100;

  /** A shift by this gives a smaller part than that. */
  private static final int SURELY_NEAR_SHIFT = 7;

  private Mark() {}

  /** Returns whether a book has both sides, and an offer of at most twice the bid. */
  public static boolean isSound(long bid, long ask) {
    return ask != 0 && ask <= 2 * bid;
  }

  /** Returns the mark after a tick, given the book that it leaves. 0 is no mark, or no quote. */
  public static long after(long mark, boolean trade, long price, long bid, long ask) {
    if (trade || isSound(bid, ask)) {
      return price;
    }
    return mark == 0 ? -price : Long.signum(mark) * amidStubs(Math.abs(mark), bid, ask);
  }

  /**
   * Returns whether a trade lies so far outside a sound book that it is taken for a late or a wrong
   * print. If the tick before it lay out there too, it is rather the book that is out of date.
   */
  public static boolean isOddTrade(long price, long tickBefore, long bid, long ask) {
    int side = sideFarOutside(price, bid, ask);
    return side != 0 && side != sideFarOutside(tickBefore, bid, ask) && isSound(bid, ask);
  }

  /**
   * Returns a number that is negative unless the book is sound and a price above 0 is near it. That
   * price is the next mark, whatever kind of tick brought it. It takes no branch.
   */
  static long plainness(long price, long bid, long ask) {
    long slack = ask >> SURELY_NEAR_SHIFT;
    return (2 * bid - ask) | (price - bid + slack) | (ask + slack - price);
  }

  private static int sideFarOutside(long price, long bid, long ask) {
    long slack = Math.abs(ask - bid) + ask / ODD_BEYOND_ONE_IN;
    return price < bid - slack ? -1 : price > ask + slack ? 1 : 0;
  }

  /**
   * Returns what becomes of a price in a book that has one side, or whose offer is over twice its
   * bid. A quote that stands alone counts unless it is a bid below half of it, or an offer above
   * twice.
   */
  public static long amidStubs(long price, long bid, long ask) {
    if (ask == 0) {
      return price > 2 * bid ? price : bid;
    } else if (bid == 0) {
      return ask > 2 * price ? price : ask;
    }
    return Math.max(bid, Math.min(price, ask));
  }
}
