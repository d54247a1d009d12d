package dev.twinlane.fixvenue;

import dev.twinlane.market.Market;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The market's next ticks, as runs of {@link Ticks}. One thread draws them without the venue's
 * lock, and whichever thread holds the lock next takes them, so that neither waits for the other.
 */
final class DueTicks {
  private static final int MOST = 512;

  /** Ticks that the venue was too slow, or not there, to draw within this time are left out. */
  private static final long LATEST_NS = 250_000_000;

  private final Market market;
  private final VenueConfig.Share share;
  private final UnsafeBuffer draft = new UnsafeBuffer(new byte[Ticks.at(0, MOST)]);
  private final Queue<DirectBuffer> drawn = new ConcurrentLinkedQueue<>();
  private long next;
  private volatile long leftOut;

  DueTicks(Market market, VenueConfig.Share share) {
    this.market = market;
    this.share = share;
  }

  /** Draws one run of those before a time since the open. */
  void draw(long openNs, long untilNs) {
    if (nextNs() < untilNs - LATEST_NS) {
      long first = market.ticksBefore(untilNs - LATEST_NS);
      leftOut = leftOut + first - next;
      next = first;
    }
    long baseNs = nextNs();
    long endNs = Math.min(untilNs, baseNs + Ticks.MAX_SPAN_NS);
    int count = 0;
    for (long timeNs; count < MOST && (timeNs = nextNs()) < endNs; next++) {
      long firstWord = market.firstWord(next, timeNs);
      if (share.has(Ticks.symbol(firstWord))) {
        int at = Ticks.at(0, count);
        draft.putLong(at, firstWord);
        draft.putLong(
            at + Long.BYTES, Ticks.secondWord(market.size(next), (int) (timeNs - baseNs), count++));
      }
    }
    if (count > 0) {
      Ticks.putHeader(draft, 0, openNs + baseNs, 0, count);
      drawn.add(new UnsafeBuffer(Arrays.copyOf(draft.byteArray(), Ticks.at(0, count))));
    }
  }

  /** Returns the time since the open of the first that is not drawn. */
  long nextNs() {
    return market.timeNs(next);
  }

  /** Returns the oldest run that has been drawn, which fills its buffer. */
  @Nullable DirectBuffer take() {
    return drawn.poll();
  }

  /** Returns how many of the whole market's ticks were left out. */
  long leftOut() {
    return leftOut;
  }
}
