package dev.twinlane.io;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads what a {@link VarintWriter} wrote. Bad bytes cause a {@link MalformedException}. */
public final class VarintReader {
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int at;
  private int end;

  public VarintReader wrap(DirectBuffer source, int offset, int length) {
    buffer = source;
    at = offset;
    end = offset + length;
    return this;
  }

  public DirectBuffer buffer() {
    return buffer;
  }

  public boolean hasMore() {
    return at < end;
  }

  public long get() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.getByte(skip(1));
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number is too long");
  }

  /** Reads a number from 0 to {@code most}. */
  public long get(long most) {
    long value = get();
    MalformedException.check(value >= 0 && value <= most, "a number is impossible");
    return value;
  }

  public long getSigned() {
    long value = get();
    return (value >>> 1) ^ -(value & 1);
  }

  public int getInt() {
    return buffer.getInt(skip(Integer.BYTES));
  }

  /** Passes over bytes that the caller reads from the buffer. Returns where they start. */
  public int skip(int count) {
    MalformedException.check(count <= end - at, "a frame is cut short");
    at += count;
    return at - count;
  }
}
