package dev.twinlane.engine.orders;

/**
 * A position at average cost, taken out of a replica's memory to be worked on. Sums wrap around on
 * their way, which is harmless if the result is in range, so only results are checked.
 */
final class CostBasis {
  /** The largest amount of money, in units of price: a {@code long}, less a double's rounding. */
  static final long MOST_MONEY = 9_200_000_000_000_000_000L;

  long held;

  /** What the shares held were bought for, or minus what a short position was sold for. */
  long cost;

  long realized;

  /** Whether the last {@link #trade} left an amount out of range, and so at the range's end. */
  boolean overflowed;

  CostBasis of(long held, long cost, long realized) {
    this.held = held;
    this.cost = cost;
    this.realized = realized;
    overflowed = false;
    return this;
  }

  /** Returns the part of the position that a trade would close, with the position's sign. */
  long closedBy(long shares) {
    return Math.max(Math.min(held, 0), Math.min(Math.max(held, 0), -shares));
  }

  /** Returns what fraction of the day's first position is closed once a trade has been booked. */
  double releasedAfter(double released, long shares) {
    long closed = closedBy(shares);
    return closed == 0 ? released : 1 - (1 - released) * ((double) (held - closed) / (double) held);
  }

  /** Books a purchase, or a sale if {@code shares} is negative. */
  void trade(long shares, long price) {
    long closed = closedBy(shares);
    long released = share(cost, Math.abs(closed), Math.max(1, Math.abs(held)));
    long opened = shares + closed;
    held += shares;
    cost =
        inRange(
            cost - released + opened * price, (double) (cost - released) + (double) opened * price);
    realized =
        inRange(
            realized + closed * price - released,
            (double) realized + (double) closed * price - (double) released);
  }

  /** Books a trade as version 0 of the rules does, with products that may wrap around unnoticed. */
  void tradeUnchecked(long shares, long price) {
    long closed = closedBy(shares);
    long size = Math.max(1, Math.abs(held));
    long released = cost / size * Math.abs(closed) + cost % size * Math.abs(closed) / size;
    held += shares;
    cost += (shares + closed) * price - released;
    realized += closed * price - released;
  }

  /** Returns {@code amount * part / whole}, rounded towards zero, however large the product is. */
  static long share(long amount, long part, long whole) {
    long rest = Math.abs(amount % whole);
    long estimate = (long) ((double) rest * part / whole);
    // Both products may wrap around, but they differ by a few times the whole at most.
    long exact = estimate + Math.floorDiv(rest * part - estimate * whole, whole);
    return amount / whole * part + Long.signum(amount) * exact;
  }

  static boolean fits(double amount) {
    return Math.abs(amount) <= (double) MOST_MONEY;
  }

  private long inRange(long wrapped, double estimate) {
    if (fits(estimate)) {
      return wrapped;
    }
    overflowed = true;
    return estimate < 0 ? -MOST_MONEY : MOST_MONEY;
  }
}
