package dev.twinlane.exchange.journal;

import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Report;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** One entry of the journal. Mutable, so that one instance serves many. */
public final class Event {
  public static final int BYTES = 128;

  // The first 12 bytes belong to the journal: see Seal.
  private static final int SERIES_AT = 12;
  private static final int KIND_AT = 16;
  private static final int ORIGIN_AT = 17;
  private static final int REPORT_AT = 18;
  private static final int VALUES_AT = REPORT_AT + 50;
  private static final Kind[] KINDS = Kind.values();
  private static final Site[] SITES = Site.values();

  /** What an entry records. */
  public enum Kind {
    /** The first entry, and that of each checkpoint. {@code History} has its values. */
    START,
    /** A reservation of time. Its values are the clock's business. */
    CLOCK,
    /** A trading day begins. Its sequence number is the first of that day. */
    OPEN,
    /** Anything that the report stream carries. */
    REPORT,
    DUPLICATE_ORDER,
    STALE_ORDER,
    STALE_FENCE,
    /** An operator brings the close forward to this time. */
    CLOSE,
    /** In a checkpoint: a strategy's epoch, and as the order's ID the highest that it has used. */
    ACCOUNT,
    /** In a checkpoint: a strategy's position in a symbol, as the order's quantity. */
    POSITION,
    /** An order that came past its age limit, or a later leg of one. */
    LATE_ORDER,
    /** The process starts. Its sequence number is that of the first report that it did not find. */
    LIFE
  }

  public Kind kind = Kind.START;

  // Who sent the fence or the order.
  public int series;
  public int lane;
  public Site site = Site.NORTH;

  /**
   * The time of any entry, and the epoch and order of those that have one. In an entry that is not
   * a report, {@code sequence} is that of the next report, so the journal can be searched by it.
   */
  public final Report report = new Report();

  /** What {@code START} and {@code CLOCK} hold in place of an order. */
  public final long[] values = new long[5];

  /** What a request to cancel orders covers. Only its effects are stored. */
  public CancelScope cancels = CancelScope.NONE;

  public long cancelsUntilNs;

  /** Returns whether this is an intent that used up its client order ID. */
  public boolean usesOrderId() {
    return kind == Kind.REPORT
        && (report.type == Report.Type.ACCEPTED || report.type == Report.Type.REJECTED);
  }

  /** Returns whether this is a fence, accepted or not. */
  public boolean isFence() {
    return kind == Kind.STALE_FENCE || (kind == Kind.REPORT && report.type == Report.Type.FENCED);
  }

  /** Returns whether an encoded entry is the report of that sequence number. */
  public static boolean isReport(DirectBuffer buffer, int offset, long sequence) {
    return buffer.getByte(offset + KIND_AT) == Kind.REPORT.ordinal()
        && Report.sequence(buffer, offset + REPORT_AT) == sequence;
  }

  /** Returns the strategy of an encoded report. */
  public static int strategy(DirectBuffer buffer, int offset) {
    return Report.strategy(buffer, offset + REPORT_AT);
  }

  /** Copies this entry's report, as the stream carries it, from an encoded entry to a link. */
  public static void sendReport(DirectBuffer buffer, int offset, Link link) {
    link.send(buffer, offset + REPORT_AT, Report.BYTES);
  }

  void write(MutableDirectBuffer buffer, int offset) {
    buffer.putInt(offset + SERIES_AT, series);
    buffer.putByte(offset + KIND_AT, (byte) kind.ordinal());
    buffer.putByte(offset + ORIGIN_AT, (byte) ((lane << 1) | site.ordinal()));
    report.write(buffer, offset + REPORT_AT);
    if (hasValues()) {
      for (int i = 0; i < values.length; i++) {
        buffer.putLong(offset + VALUES_AT + i * Long.BYTES, values[i]);
      }
    }
  }

  public Event read(DirectBuffer buffer, int offset) {
    series = buffer.getInt(offset + SERIES_AT);
    kind = KINDS[buffer.getByte(offset + KIND_AT)];
    int origin = buffer.getByte(offset + ORIGIN_AT);
    lane = origin >> 1;
    site = SITES[origin & 1];
    report.read(buffer, offset + REPORT_AT, Report.BYTES);
    if (hasValues()) {
      for (int i = 0; i < values.length; i++) {
        values[i] = buffer.getLong(offset + VALUES_AT + i * Long.BYTES);
      }
    }
    return this;
  }

  private boolean hasValues() {
    return kind == Kind.START || kind == Kind.CLOCK;
  }
}
