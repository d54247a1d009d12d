package dev.twinlane.engine.orders;

/**
 * The price at which a position is valued: that of the last tick, unless that is a stub quote. A
 * mark is negated while it is in doubt, which it is until a trade or a close book has borne it out.
 */
public final class Mark {
  private Mark() {}

  /** Returns the mark after a tick, given the book that it leaves. 0 is no mark, or no quote. */
  public static long after(long mark, boolean trade, long price, long bid, long ask) {
    if (trade || (ask != 0 && ask <= 2 * bid)) {
      return price;
    }
    return mark == 0 ? -price : Long.signum(mark) * amidStubs(Math.abs(mark), bid, ask);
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
