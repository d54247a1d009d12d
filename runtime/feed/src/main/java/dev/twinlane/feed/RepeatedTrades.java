package dev.twinlane.feed;

/**
 * Finds the trades that a source may be repeating after a loss. It compares the source's own times
 * of one symbol's trades with each other, and with no clock, from which they may be hours apart.
 */
final class RepeatedTrades {
  /** A source has repeated all that it will once it has come so far past its return. */
  private static final long REPEATS_NS = 1_000_000_000;

  /** By symbol, the time of its latest trade. */
  private final long[] latestNs;

  /** By symbol, the number of the loss since which it has had a new trade. */
  private final int[] freshSince;

  private int loss;
  private long doubtedUntilNs;
  private long oldBeforeNs;

  RepeatedTrades(int symbols) {
    latestNs = new long[symbols];
    freshSince = new int[symbols];
  }

  /** Notes that the source is heard again after a loss. Any trade before {@code oldNs} is old. */
  void onReturn(long presentNs, long oldNs) {
    loss++;
    oldBeforeNs = oldNs;
    doubtedUntilNs = presentNs + REPEATS_NS;
  }

  /**
   * Takes a trade, unless it may be an old one. Returns whether it has.
   *
   * @param reachedNs the latest time that the source has told in any message
   */
  boolean take(int symbol, long timeNs, long reachedNs) {
    if (freshSince[symbol] != loss
        && reachedNs < doubtedUntilNs
        && (timeNs <= latestNs[symbol] || timeNs < oldBeforeNs)) {
      return false;
    }
    freshSince[symbol] = loss;
    latestNs[symbol] = Math.max(latestNs[symbol], timeNs);
    return true;
  }
}
