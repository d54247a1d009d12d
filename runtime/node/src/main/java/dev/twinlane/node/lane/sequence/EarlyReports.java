package dev.twinlane.node.lane.sequence;

import dev.twinlane.wire.FeedSilence;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Holds items of the report stream while the feed catches up with them. After an outage the few
 * reports would overtake the many ticks: log time would jump to the present, and a strategy would
 * hear of a fill, and price its hedge, with the market of seconds before.
 *
 * <p>Nothing waits for a feed that stands still. The stream's credit bounds what is held.
 */
final class EarlyReports {
  private record Held(long madeNs, DirectBuffer item) {}

  private final long slackNs;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private long lastFeedNs = -1;
  private long watchedNs;
  private long stoodNs;
  private boolean feedMoves;

  /** Reports that lead the feed by no more than {@code slackNs} pass at once. */
  EarlyReports(long slackNs) {
    this.slackNs = slackNs;
  }

  /**
   * Notes how far the feed is logged. When both streams are silent, or this node is paused, that
   * does not count as standing: the backlog is yet to come.
   *
   * @param stopped whether it is known that no more of the feed will be logged for now
   * @param reportsLateNs how late the report stream is
   */
  void watch(long feedNs, boolean stopped, long reportsLateNs, long nowNs) {
    if (feedNs != lastFeedNs) {
      stoodNs = 0;
    } else if (reportsLateNs <= slackNs || !held.isEmpty()) {
      stoodNs += Math.min(nowNs - watchedNs, slackNs);
    }
    watchedNs = nowNs;
    lastFeedNs = feedNs;
    feedMoves = !stopped && stoodNs < FeedSilence.AFTER_NS;
  }

  /** Keeps a copy of an item if it must wait, and returns whether it must. */
  boolean hold(long madeNs, long feedNs, DirectBuffer buffer, int offset, int length) {
    if (held.isEmpty() && (!feedMoves || madeNs <= feedNs + slackNs)) {
      return false;
    }
    byte[] copy = new byte[length];
    buffer.getBytes(offset, copy);
    held.add(new Held(madeNs, new UnsafeBuffer(copy)));
    return true;
  }

  /** Returns the oldest item if its wait is over, or null. */
  @Nullable DirectBuffer takeDue(long feedNs) {
    boolean due = !held.isEmpty() && (!feedMoves || held.element().madeNs <= feedNs);
    return due ? held.remove().item : null;
  }
}
