package dev.twinlane.io;

import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The encoded components of a record, which are read from the front. Bytes that are cut short or
 * out of range draw a {@link MalformedException}.
 */
public final class Components {
  private static final DirectBuffer ZEROS = new UnsafeBuffer(new byte[1024]);

  private final DirectBuffer buffer;
  private final int limit;
  private final int version;
  private int offset;

  Components(DirectBuffer buffer, int offset, int limit, int version) {
    this.version = version;
    this.buffer = buffer;
    this.offset = offset;
    this.limit = limit;
  }

  /** Returns what stands for a component that older bytes lack. */
  static Components zeros() {
    return new Components(ZEROS, 0, ZEROS.capacity(), 1);
  }

  /** Returns the version of the format in which they were written. */
  public int version() {
    return version;
  }

  public int nextInt() {
    return buffer.getInt(take(Integer.BYTES));
  }

  public long nextLong() {
    return buffer.getLong(take(Long.BYTES));
  }

  public boolean nextFlag() {
    return nextIndex(2) == 1;
  }

  public <T> T nextChoice(T[] values) {
    return values[nextIndex(values.length)];
  }

  /** Reads the length of a list, an array or a text. */
  public int nextCount() {
    int count = nextInt();
    MalformedException.check(count >= 0 && count <= remaining(), "a length is impossible");
    return count;
  }

  public byte[] nextBytes() {
    byte[] bytes = new byte[nextCount()];
    buffer.getBytes(take(bytes.length), bytes);
    return bytes;
  }

  public String nextText() {
    int length = nextCount();
    int start = take(length);
    if (length == 0) {
      return "";
    }
    byte[] array = buffer.byteArray();
    return array == null || buffer.byteBuffer() != null
        ? buffer.getStringWithoutLengthUtf8(start, length)
        : new String(array, buffer.wrapAdjustment() + start, length, StandardCharsets.UTF_8);
  }

  int remaining() {
    return limit - offset;
  }

  private int nextIndex(int choices) {
    int index = buffer.getByte(take(1)) & 0xff;
    MalformedException.check(index < choices, "a choice is out of range");
    return index;
  }

  /** Consumes {@code bytes} and returns where they start. */
  int take(int bytes) {
    MalformedException.check(bytes <= remaining(), "a message is cut short");
    offset += bytes;
    return offset - bytes;
  }
}
