package dev.twinlane.feed;

/**
 * Finds the trades that a source may be repeating after a loss. It compares the source's own times
 * of one symbol's trades with each other, since they may be hours apart from any clock. A symbol is
 * in doubt until it has had a new trade.
 */
final class RepeatedTrades {
  /** For so long after its return, a source may give several old trades of a symbol. */
  private static final long REPEATS_NS = 1_000_000_000;

  /** By symbol, the time of its latest trade, and a hash of that one's price and size. */
  private final long[] latestNs;

  private final int[] terms;

  /** By symbol, the number of the last loss since which one was taken, and one was left out. */
  private final int[] takenSince;

  private final int[] leftSince;
  private int loss;
  private long repeatsUntilNs;
  private long oldBeforeNs;

  RepeatedTrades(int symbols) {
    latestNs = new long[symbols];
    terms = new int[symbols];
    takenSince = new int[symbols];
    leftSince = new int[symbols];
  }

  /** Notes that trades from before a time are history, which lanes may have had from elsewhere. */
  void beginAt(long timeNs) {
    oldBeforeNs = Math.max(oldBeforeNs, timeNs);
  }

  /** Notes that the source is heard again after a loss. */
  void onReturn(long presentNs) {
    loss++;
    repeatsUntilNs = presentNs + REPEATS_NS;
  }

  /**
   * Takes a trade, unless it may be an old one. Returns whether it has.
   *
   * @param reachedNs the latest time that the source has told in any message
   */
  boolean take(int symbol, long timeNs, long price, long size, long reachedNs) {
    int hash = Long.hashCode(31 * price + size);
    boolean old = takenSince[symbol] != loss && mayBeOld(symbol, timeNs, hash, reachedNs);
    (old ? leftSince : takenSince)[symbol] = loss;
    if (timeNs >= latestNs[symbol]) {
      latestNs[symbol] = timeNs;
      terms[symbol] = hash;
    }
    return !old;
  }

  /** Later on, times that lag, stand still or once lay in the future must not hold trades back. */
  private boolean mayBeOld(int symbol, long timeNs, int hash, long reachedNs) {
    if (reachedNs < repeatsUntilNs) {
      return timeNs <= latestNs[symbol] || timeNs < oldBeforeNs;
    } else if (timeNs == latestNs[symbol]) {
      return hash == terms[symbol];
    } else if (timeNs < latestNs[symbol]) {
      return latestNs[symbol] <= reachedNs;
    }
    return timeNs < oldBeforeNs && leftSince[symbol] != loss;
  }
}
