package dev.twinlane.wire;

import dev.twinlane.io.Codec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The framing of entries in a log batch and in a worker's stream. A record is its length (4 bytes,
 * header included), its position (8) and a body that starts with a tag: a run of {@link Ticks}, a
 * {@link Report} or an {@link Entry}. A run takes one position for each tick; any other body, one.
 */
public final class Records {
  public static final int HEADER_BYTES = 12;

  private Records() {}

  /** Writes the header for a body that stands at {@link #body}; returns the next record's start. */
  public static int putHeader(
      MutableDirectBuffer buffer, int record, long position, int bodyLength) {
    buffer.putInt(record, HEADER_BYTES + bodyLength);
    buffer.putLong(record + 4, position);
    return record + HEADER_BYTES + bodyLength;
  }

  public static int length(DirectBuffer buffer, int record) {
    return buffer.getInt(record);
  }

  /** Returns whether a record has a body, and lies wholly before {@code end}. */
  public static boolean fits(DirectBuffer buffer, int record, int end) {
    return end - record > HEADER_BYTES
        && length(buffer, record) > HEADER_BYTES
        && length(buffer, record) <= end - record;
  }

  public static long position(DirectBuffer buffer, int record) {
    return buffer.getLong(record + 4);
  }

  public static int body(int record) {
    return record + HEADER_BYTES;
  }

  public static int bodyLength(DirectBuffer buffer, int record) {
    return length(buffer, record) - HEADER_BYTES;
  }

  public static int tag(DirectBuffer buffer, int record) {
    return Codec.tag(buffer, body(record));
  }

  /** Decodes a record that holds neither ticks nor a report. */
  public static Entry entry(DirectBuffer buffer, int record) {
    return Entry.CODEC.decode(buffer, body(record), bodyLength(buffer, record));
  }
}
