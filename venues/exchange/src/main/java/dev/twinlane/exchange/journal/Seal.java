package dev.twinlane.exchange.journal;

import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The first 12 bytes of an entry: its checksum, the checksum of the entry before it, and how many
 * entries before it were written by the same sync. The chain keeps entries of another history out.
 */
final class Seal {
  private static final int PREVIOUS_AT = 4;
  private static final int PLACE_AT = 8;

  private final CRC32C crc = new CRC32C();

  /** Seals an entry and returns its checksum. */
  int put(UnsafeBuffer buffer, int offset, int previous, int placeInSync) {
    buffer.putInt(offset + PREVIOUS_AT, previous);
    buffer.putInt(offset + PLACE_AT, placeInSync);
    buffer.putInt(offset, compute(buffer, offset));
    return checksum(buffer, offset);
  }

  boolean isIntact(UnsafeBuffer buffer, int offset) {
    return checksum(buffer, offset) == compute(buffer, offset);
  }

  boolean follows(UnsafeBuffer buffer, int offset, int previous) {
    return buffer.getInt(offset + PREVIOUS_AT) == previous && isIntact(buffer, offset);
  }

  static int checksum(UnsafeBuffer buffer, int offset) {
    return buffer.getInt(offset);
  }

  static int previous(UnsafeBuffer buffer, int offset) {
    return buffer.getInt(offset + PREVIOUS_AT);
  }

  static int placeInSync(UnsafeBuffer buffer, int offset) {
    return buffer.getInt(offset + PLACE_AT);
  }

  private int compute(UnsafeBuffer buffer, int offset) {
    crc.reset();
    crc.update(buffer.byteArray(), offset + PREVIOUS_AT, Event.BYTES - PREVIOUS_AT);
    return (int) crc.getValue();
  }
}
