package dev.twinlane.wire;

import org.agrona.DirectBuffer;

/**
 * Says which replicas need a record other than ticks. A log node filters its streams by it, and
 * replay skips what it leaves out.
 */
public final class ReplicaEntries {
  /** The addressee of a record that every replica needs. */
  public static final int ALL = -1;

  /** The addressee of a record that no replica needs. */
  public static final int NONE = -2;

  public static final int CLOCK = Entry.CODEC.tagOf(Entry.Clock.class);

  private static final int CLOCK_TIME_AT = Entry.CODEC.offsetOf(new Entry.Clock(0, 0, 0), "timeNs");

  private ReplicaEntries() {}

  /** Returns the time of a record with the tag {@link #CLOCK}, making no garbage. */
  public static long clockTimeNs(DirectBuffer buffer, int record) {
    return buffer.getLong(Records.body(record) + CLOCK_TIME_AT);
  }

  /** Returns the number of the strategy that needs a record, or {@link #ALL} or {@link #NONE}. */
  public static int addressee(DirectBuffer buffer, int record) {
    int tag = Records.tag(buffer, record);
    if (tag == Report.TAG) {
      return Report.strategy(buffer, Records.body(record));
    } else if (tag == Ticks.TAG) {
      return NONE;
    }
    return switch (EntryKinds.of(tag).replicas()) {
      case NONE -> NONE;
      case ONE -> ((Entry.Addressed) Records.entry(buffer, record)).strategy();
      case ALL -> ALL;
    };
  }
}
