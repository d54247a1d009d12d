package dev.twinlane.fixvenue;

import dev.twinlane.market.Market;
import dev.twinlane.wire.Ticks;

/** The market's next ticks. They are drawn before the book is locked, so that no order waits. */
final class DueTicks {
  private static final int MOST = 512;

  /** Ticks that the venue was too slow, or not there, to send within this time are left out. */
  private static final long LATEST_NS = 250_000_000;

  private final Market market;
  private final VenueConfig.Share share;
  private final long[] timesNs = new long[MOST];
  private final long[] firstWords = new long[MOST];
  private final long[] sizes = new long[MOST];
  private int count;
  private long next;

  interface Taker {
    void onTick(long sinceOpenNs, long firstWord, long size);
  }

  DueTicks(Market market, VenueConfig.Share share) {
    this.share = share;
    this.market = market;
  }

  /**
   * Draws one message's worth of those before a time since the open, and returns how many of the
   * whole market's it has left out.
   */
  long draw(long untilNs) {
    long first = next;
    if (nextNs() < untilNs - LATEST_NS) {
      next = market.ticksBefore(untilNs - LATEST_NS);
    }
    long leftOut = next - first;
    long timeNs;
    for (count = 0; count < MOST && (timeNs = nextNs()) < untilNs; next++) {
      long firstWord = market.firstWord(next, timeNs);
      if (share.has(Ticks.symbol(firstWord))) {
        timesNs[count] = timeNs;
        firstWords[count] = firstWord;
        sizes[count++] = market.size(next);
      }
    }
    return leftOut;
  }

  void deal(Taker taker) {
    for (int i = 0; i < count; i++) {
      taker.onTick(timesNs[i], firstWords[i], sizes[i]);
    }
  }

  /** Returns the time since the open of the first that is not drawn. */
  long nextNs() {
    return market.timeNs(next);
  }
}
