package dev.twinlane.lab.feed;

import dev.twinlane.evidence.FeedFigures;
import dev.twinlane.lab.faults.Timeline;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** What one line has sent of each second of the day, and how late. Any thread may read it. */
final class Tally {
  static final long SECOND_NS = 1_000_000_000;

  private final AtomicLongArray messages;
  private final AtomicLongArray lateMessages;
  private final AtomicLongArray worstLateNs;
  private volatile @Nullable Timeline day;

  Tally(long durationNs) {
    int seconds = (int) Math.min(TimeUnit.DAYS.toSeconds(1), (durationNs - 1) / SECOND_NS + 1);
    messages = new AtomicLongArray(seconds);
    lateMessages = new AtomicLongArray(seconds);
    worstLateNs = new AtomicLongArray(seconds);
  }

  /** Starts to count. */
  void open(Timeline timeline) {
    day = timeline;
  }

  /** Counts a packet of the turn that ends at a {@link System#nanoTime}. */
  void add(long dueNs, int count, long lateNs) {
    Timeline open = day;
    long second = open == null ? -1 : Math.floorDiv(dueNs - 1 - open.openNanoTime(), SECOND_NS);
    if (second >= 0 && second < seconds()) {
      int at = (int) second;
      messages.setRelease(at, messages.getPlain(at) + count);
      lateMessages.setRelease(
          at, lateMessages.getPlain(at) + (lateNs > FeedFigures.LATE_NS ? count : 0));
      worstLateNs.setRelease(at, Math.max(worstLateNs.getPlain(at), lateNs));
    }
  }

  int seconds() {
    return messages.length();
  }

  long messages(int second) {
    return messages.get(second);
  }

  long lateMessages(int second) {
    return lateMessages.get(second);
  }

  long worstLateNs(int second) {
    return worstLateNs.get(second);
  }
}
