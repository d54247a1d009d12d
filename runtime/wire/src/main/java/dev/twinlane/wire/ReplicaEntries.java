package dev.twinlane.wire;

import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * The one table of the records, other than ticks, that a replica needs. A log node filters its
 * streams by it, and replay skips what it leaves out.
 */
public final class ReplicaEntries {
  /** The addressee of a record that every replica needs. */
  public static final int ALL = -1;

  /** The addressee of a record that no replica needs. */
  public static final int NONE = -2;

  public static final int CLOCK = Entry.CODEC.tagOf(Entry.Clock.class);

  private static final int CLOCK_TIME_AT = Entry.CODEC.offsetOf(new Entry.Clock(0, 0, 0), "timeNs");
  private static final int GRANT = Entry.CODEC.tagOf(Entry.Grant.class);
  private static final int CHANGE = Entry.CODEC.tagOf(Entry.Change.class);
  private static final int LATE_START = Entry.CODEC.tagOf(Entry.LateStart.class);
  private static final boolean[] FOR_ALL = new boolean[1 << Byte.SIZE];

  static {
    Stream.of(
            Entry.Clock.class,
            Entry.Checkpoint.class,
            Entry.Session.class,
            Entry.FeedGap.class,
            Entry.Halt.class,
            Entry.Lift.class,
            Entry.Rules.class,
            Entry.ReduceOnly.class)
        .forEach(type -> FOR_ALL[Entry.CODEC.tagOf(type)] = true);
  }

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
    } else if (tag == GRANT) {
      return ((Entry.Grant) Records.entry(buffer, record)).strategy();
    } else if (tag == CHANGE) {
      return ((Entry.Change) Records.entry(buffer, record)).deployment().strategy();
    } else if (tag == LATE_START) {
      return ((Entry.LateStart) Records.entry(buffer, record)).strategy();
    }
    return FOR_ALL[tag] ? ALL : NONE;
  }
}
