package dev.twinlane.trail;

import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.List;
import org.agrona.DirectBuffer;

/** One site's record of one lane's orders, near or far. Calls block. */
public interface Trail {
  /** The position that a {@link Step} names when nothing follows. */
  long END = Long.MAX_VALUE;

  /** Gathers all that bears on one intent and, if that is a new order, on its whole life. */
  Facts about(int strategy, long id) throws IOException;

  /** Returns, in log order, what a query asks for in a bounded part of the record. */
  TrailMessage.Part part(Query query) throws IOException;

  /** Visits one {@link #part}. */
  default Step read(Query query, Visitor visitor) throws IOException {
    TrailMessage.Part part = part(query);
    part.replay(visitor);
    return part.step();
  }

  /** Takes log records, each valid only during the call. */
  interface Visitor {
    /**
     * Takes one record.
     *
     * @param timeNs the log time at an entry, to within a clock's interval, or 0 if unknown
     */
    void visit(long timeNs, DirectBuffer buffer, int record) throws IOException;
  }

  /** One log record's body, with the time as a {@link Visitor} gets it. */
  record Kept(long position, long timeNs, byte[] body) {}

  /**
   * The version from which on a setting kept its value, as far as one site knows.
   *
   * @param setting its name in {@link SettingOrigins#settingsOf}
   * @param differedAt the position of the last version without that value, or 0
   */
  record Since(
      String setting, long position, long timeNs, long number, String operator, long differedAt) {}

  /** The positions from {@code first} to {@code last}. */
  record Span(long first, long last) {}

  /**
   * What one site holds about an intent.
   *
   * @param entries its strategy's version at the time, and the grants, halts and sessions near it
   * @param origins since when each setting of that version had held
   * @param reports the reports that name it, as intent or as root order
   * @param cause the entry at its position, if that is still held
   * @param covered the parts of the log that were searched
   * @param endTimeNs the log time at the end of those, or 0
   * @param overtaken whether the exchange took a later intent of the strategy
   * @param cut whether there were more reports than are given
   */
  record Facts(
      List<Kept> entries,
      List<Since> origins,
      List<Kept> reports,
      List<Kept> cause,
      List<Span> covered,
      long endTimeNs,
      boolean overtaken,
      boolean cut) {}

  /**
   * What to read.
   *
   * @param position where to start. At 1, the files are looked at afresh
   * @param strategies whose reports are wanted, sorted, or none for all
   * @param fromNs the earliest time of a fill, or of any other report's cause
   * @param toNs the time after the latest
   * @param types the {@link #bit} of each type of report wanted, or 0 for the other entries
   * @param byOwnTime whether every report goes by its own time, as a fill does
   * @param tally whether the exchange's reports are only counted, a volume at a time. Cancellations
   *     are still visited, since only the reader can tell which of them are void
   */
  record Query(
      long position,
      int[] strategies,
      long fromNs,
      long toNs,
      int types,
      boolean byOwnTime,
      boolean tally) {
    public Query(
        long position, int[] strategies, long fromNs, long toNs, int types, boolean byOwnTime) {
      this(position, strategies, fromNs, toNs, types, byOwnTime, false);
    }

    public static int bit(Report.Type type) {
      return 1 << type.ordinal();
    }

    public Query at(long next) {
      return new Query(next, strategies, fromNs, toNs, types, byOwnTime, tally);
    }

    public boolean isInTime(Report report) {
      long timeNs = byOwnTime ? report.timeNs : TrailFile.timeOf(report);
      return fromNs <= timeNs && timeNs < toNs;
    }
  }

  /**
   * How a read ended.
   *
   * @param held whether the record holds the position that was asked for
   * @param next where to go on: if not held, at the next position that is, or {@link #END}
   * @param end the last position of the record
   * @param tallied how many reports were counted and not visited
   */
  record Step(boolean held, long next, long end, long tallied) {}
}
