package dev.twinlane.node.lane.sequence;

import dev.twinlane.node.lane.feed.LaneShare;
import dev.twinlane.node.lane.feed.TickFilter;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Logs the ticks that a lane wants of its feeds' runs. */
final class TickRuns {
  private final Appender appender;
  private final LaneShare share;

  /** The time of the last numbered tick that was logged. */
  long lastNs;

  TickRuns(Appender appender, LaneShare share) {
    this.appender = appender;
    this.share = share;
  }

  /**
   * Logs those from the number {@code next} on. Returns whether there were any.
   *
   * @param count how many ticks the run holds
   */
  boolean log(int feed, long next, DirectBuffer buffer, int run, int count) {
    MutableDirectBuffer batch = appender.buffer();
    int body = appender.body();
    int covered = (int) (Ticks.nextSequence(buffer, run) - next);
    Ticks.putHeader(batch, body, Ticks.baseTimeNs(buffer, run), next, covered);
    int kept = TickFilter.pick(share.of(feed).symbols(), buffer, run, count, next, batch, body, 0);
    if (kept > 0) {
      lastNs = Ticks.timeNs(batch, body, kept - 1);
      Ticks.putFeed(batch, body, feed);
      appender.finish(Ticks.at(0, kept), kept);
    }
    return kept > 0;
  }

  /** Logs ticks that have no numbers and no times, as holding before the item {@code next}. */
  void logUnnumbered(int feed, long next, long timeNs, MutableDirectBuffer run) {
    int count = Ticks.count(run.capacity());
    Ticks.putHeader(run, 0, timeNs, next, count);
    Ticks.checkFeedRun(run, 0, run.capacity());
    MutableDirectBuffer batch = appender.buffer();
    int body = appender.body();
    Ticks.putHeader(batch, body, timeNs, next, count);
    int kept = TickFilter.pick(share.of(feed).symbols(), run, 0, count, next, batch, body, 0);
    if (kept > 0) {
      Ticks.putHeader(batch, body, timeNs, next, 0);
      Ticks.putFeed(batch, body, feed);
      appender.finish(Ticks.at(0, kept), kept);
    }
  }
}
