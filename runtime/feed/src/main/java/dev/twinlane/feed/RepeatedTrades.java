package dev.twinlane.feed;

/**
 * Finds the trades that a source may be repeating after a loss. It compares the source's own times
 * of one symbol's trades with each other, since they may be hours apart from any clock.
 */
final class RepeatedTrades {
  /** A symbol's old trades come together. If they go on for longer, it is their times that lag. */
  private static final long REPEATS_NS = 1_000_000_000;

  /** By symbol, the time of its latest trade. */
  private final long[] latestNs;

  /** By symbol, the number of the last loss since which one was taken, and one was left out. */
  private final int[] takenSince;

  private final int[] leftSince;

  /** By symbol, until when more may be left out once one has been. */
  private final long[] repeatsUntilNs;

  private int loss;
  private long oldBeforeNs;

  RepeatedTrades(int symbols) {
    latestNs = new long[symbols];
    takenSince = new int[symbols];
    leftSince = new int[symbols];
    repeatsUntilNs = new long[symbols];
  }

  /** Notes that trades from before a time are history, which lanes may have had from elsewhere. */
  void beginAt(long timeNs) {
    oldBeforeNs = Math.max(oldBeforeNs, timeNs);
  }

  /** Notes that the source is heard again after a loss. */
  void onReturn() {
    loss++;
  }

  /**
   * Takes a trade, unless it may be an old one. Returns whether it has.
   *
   * @param reachedNs the latest time that the source has told in any message
   */
  boolean take(int symbol, long timeNs, long reachedNs) {
    if (takenSince[symbol] == loss) {
      latestNs[symbol] = Math.max(latestNs[symbol], timeNs);
      return true;
    } else if (timeNs <= latestNs[symbol] || timeNs < oldBeforeNs) {
      if (leftSince[symbol] != loss) {
        leftSince[symbol] = loss;
        repeatsUntilNs[symbol] = reachedNs + REPEATS_NS;
      }
      if (reachedNs < repeatsUntilNs[symbol]) {
        return false;
      }
    }
    takenSince[symbol] = loss;
    latestNs[symbol] = timeNs;
    return true;
  }
}
