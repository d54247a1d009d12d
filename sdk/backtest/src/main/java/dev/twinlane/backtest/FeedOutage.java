package dev.twinlane.backtest;

import dev.twinlane.engine.LocalLane;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import java.util.function.LongConsumer;

/**
 * A time in which the exchange gets the ticks and the strategy does not. They are lost for good,
 * but depth and statuses are then repeated, as a live feed does.
 */
public final class FeedOutage {
  private final long fromNs;
  private final long toNs;
  private final StandingNews news = new StandingNews();
  private long missed;
  private boolean silent;
  private boolean ended;

  public static FeedOutage none() {
    return new FeedOutage(Long.MAX_VALUE, 0);
  }

  /** Times count from the market's first open. */
  public FeedOutage(long fromNs, long lengthNs) {
    this.fromNs = fromNs;
    this.toNs = fromNs + lengthNs;
  }

  /** Takes each tick of {@link BookNews}, whether it is lost or not. */
  void onNews(long firstWord, long size) {
    if (!ended && fromNs != Long.MAX_VALUE) {
      news.take(firstWord, size);
    }
  }

  /** Logs what a leader would before a tick at {@code sinceNs}, and returns if that one is lost. */
  boolean loses(long openNs, long sinceNs, LocalLane lane, LongConsumer advanceTo) {
    if (sinceNs < fromNs) {
      return false;
    }
    long silentNs = fromNs + FeedSilence.AFTER_NS;
    if (!silent && silentNs < toNs && sinceNs >= silentNs) {
      silent = true;
      advanceTo.accept(openNs + silentNs);
      lane.setFeedSilent(true, openNs + silentNs);
    }
    if (sinceNs < toNs) {
      missed++;
      return true;
    }
    if (!ended) {
      ended = true;
      advanceTo.accept(openNs + toNs);
      if (missed > 0) {
        lane.append(new Entry.FeedGap(0, missed));
      }
      if (silent) {
        lane.setFeedSilent(false, openNs + toNs);
      }
      news.repeat(lane, openNs + toNs);
    }
    return false;
  }
}
