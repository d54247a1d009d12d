package dev.twinlane.wire;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stands in the report stream for a range of reports, none of which is of a strategy that the
 * subscriber has selected. Mutable, so that one instance serves many.
 */
public final class OthersReports {
  public static final int TAG = 78;

  private static final int BYTES = 1 + 2 * Long.BYTES;

  public long from;

  /** The number after the last. */
  public long to;

  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[BYTES]);

  public void add(long sequence) {
    from = from == to ? sequence : from;
    to = sequence + 1;
  }

  /** Sends the range unless it is empty, and empties it. */
  public void flush(Link link) {
    if (from < to) {
      frame.putByte(0, (byte) TAG);
      frame.putLong(1, from);
      frame.putLong(1 + Long.BYTES, to);
      link.send(frame, 0, BYTES);
      from = to;
    }
  }

  public OthersReports read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length == BYTES, "a range of reports has a wrong length");
    from = buffer.getLong(offset + 1);
    to = buffer.getLong(offset + 1 + Long.BYTES);
    MalformedException.check(from >= 0 && from < to, "a range of reports is empty");
    return this;
  }
}
