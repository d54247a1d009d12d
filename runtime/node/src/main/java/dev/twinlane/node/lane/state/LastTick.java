package dev.twinlane.node.lane.state;

import dev.twinlane.feed.FeedHandler;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;

/**
 * The last numbered tick that a lane has logged. A feed handler that hears of a close late serves
 * the ticks after it under the old day. If the next day has opened by then, another handler serves
 * those ticks again, and only the lane knows that it has had them.
 */
public final class LastTick {
  /** The cluster version from which a lane's summary keeps it. */
  static final int SAVED_SINCE = 5;

  record Saved(long sequence, long timeNs) {
    static final Saved NONE = new Saved(0, 0);
  }

  private long sequence;
  private long timeNs;

  public LastTick copy() {
    LastTick copy = new LastTick();
    copy.load(save());
    return copy;
  }

  /** Takes a run of the log that holds so many ticks. */
  public void take(DirectBuffer buffer, int run, int count) {
    if (count > 0 && Ticks.covered(buffer, run) > 0) {
      take(Ticks.firstSequence(buffer, run), Ticks.timeNs(buffer, run, count - 1));
    }
  }

  /** Takes the first number of a run of the log, and the time of its last tick. */
  public void take(long firstSequence, long lastNs) {
    sequence = firstSequence;
    timeNs = lastNs;
  }

  /** Returns the time up to which an item's day can only repeat the day before, or -1. */
  public long repeatedUntilNs(long item) {
    return Sequences.day(item) > Sequences.day(sequence) && FeedHandler.hasNumbered(sequence)
        ? timeNs
        : -1;
  }

  /** Only a handler's ticks can come again, so a lane on any other feed saves nothing. */
  Saved save() {
    return FeedHandler.hasNumbered(sequence) ? new Saved(sequence, timeNs) : Saved.NONE;
  }

  void load(Saved saved) {
    sequence = saved.sequence;
    timeNs = saved.timeNs;
  }
}
