package dev.twinlane.io;

import java.nio.charset.StandardCharsets;
import org.agrona.MutableDirectBuffer;

/**
 * Writes and reads the components of one record by hand, which is several times quicker than a
 * {@link Codec}'s reflection. The bytes must be the same, so each layout needs a test that compares
 * the two.
 */
public interface Layout<T> {
  /** Returns the oldest version of the format that can hold a value. */
  default int versionFor(T value) {
    return 1;
  }

  /** Writes the components that a version has, and returns the offset after them. */
  int write(T value, int version, MutableDirectBuffer buffer, int offset);

  T read(Components from);

  static int putInt(MutableDirectBuffer buffer, int offset, int value) {
    buffer.putInt(offset, value);
    return offset + Integer.BYTES;
  }

  static int putLong(MutableDirectBuffer buffer, int offset, long value) {
    buffer.putLong(offset, value);
    return offset + Long.BYTES;
  }

  static int putFlag(MutableDirectBuffer buffer, int offset, boolean value) {
    buffer.putByte(offset, (byte) (value ? 1 : 0));
    return offset + 1;
  }

  static int putChoice(MutableDirectBuffer buffer, int offset, Enum<?> value) {
    buffer.putByte(offset, (byte) value.ordinal());
    return offset + 1;
  }

  static int putBytes(MutableDirectBuffer buffer, int offset, byte[] value) {
    int start = putInt(buffer, offset, value.length);
    buffer.putBytes(start, value);
    return start + value.length;
  }

  static int putText(MutableDirectBuffer buffer, int offset, String value) {
    return value.isEmpty()
        ? putInt(buffer, offset, 0)
        : putBytes(buffer, offset, value.getBytes(StandardCharsets.UTF_8));
  }
}
