package dev.twinlane.io;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Fills a reusable buffer with bytes, and with numbers that take seven bits to a byte. */
public final class VarintWriter {
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private int length;

  public VarintWriter clear() {
    length = 0;
    return this;
  }

  public MutableDirectBuffer buffer() {
    return buffer;
  }

  public int length() {
    return length;
  }

  /** Writes a number, which is short if it is small and not negative. */
  public VarintWriter put(long value) {
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer.putByte(length++, (byte) (rest | 0x80));
      rest >>>= 7;
    }
    buffer.putByte(length++, (byte) rest);
    return this;
  }

  /** Writes a number, which is short if it is near zero. */
  public VarintWriter putSigned(long value) {
    return put((value << 1) ^ (value >> 63));
  }

  public VarintWriter putInt(int value) {
    buffer.putInt(skip(Integer.BYTES), value);
    return this;
  }

  public VarintWriter putBytes(DirectBuffer source, int offset, int count) {
    buffer.putBytes(skip(count), source, offset, count);
    return this;
  }

  /** Leaves room for bytes that the caller writes into the buffer. Returns where they start. */
  public int skip(int count) {
    length += count;
    return length - count;
  }

  /** Drops what was written from an offset on. */
  public void cut(int offset) {
    length = offset;
  }
}
