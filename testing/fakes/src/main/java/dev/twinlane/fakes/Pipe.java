package dev.twinlane.fakes;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The frames on their way to one end of a link. Those before {@code flushed} have left the sender
 * and have an arrival time; the rest are still in its process.
 */
final class Pipe {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
  private int head;
  private int flushed;
  private int tail;
  private long lastArrivalNs;

  void add(DirectBuffer source, int offset, int length) {
    makeRoom(HEADER_BYTES + length);
    buffer.putInt(tail + Long.BYTES, length);
    buffer.putBytes(tail + HEADER_BYTES, source, offset, length);
    tail += HEADER_BYTES + length;
  }

  int queuedBytes() {
    return tail - flushed;
  }

  int travellingBytes() {
    return flushed - head;
  }

  void flush(FakeNetwork.Path path) {
    for (; flushed < tail; flushed = after(flushed)) {
      lastArrivalNs = Math.max(lastArrivalNs, path.transmit(after(flushed) - flushed));
      buffer.putLong(flushed, lastArrivalNs);
    }
  }

  /** Drops what has not left, and every travelling frame that does not fit in {@code keptBytes}. */
  void dropAfter(int keptBytes) {
    int end = head;
    while (end < flushed && after(end) - head <= keptBytes) {
      end = after(end);
    }
    flushed = end;
    tail = end;
  }

  long firstArrivalNs() {
    return head < flushed ? buffer.getLong(head) : Long.MAX_VALUE;
  }

  DirectBuffer buffer() {
    return buffer;
  }

  int firstOffset() {
    return head + HEADER_BYTES;
  }

  int firstLength() {
    return buffer.getInt(head + Long.BYTES);
  }

  /** Takes the first frame off. Its bytes stay in place until the next {@link #add}. */
  void remove() {
    head = after(head);
  }

  /** Spoils a delivered frame, so that a handler that kept it is found out. */
  void spoil(int offset, int length) {
    Arrays.fill(buffer.byteArray(), offset, offset + length, (byte) 0xa5);
  }

  private int after(int frame) {
    return frame + HEADER_BYTES + buffer.getInt(frame + Long.BYTES);
  }

  private void makeRoom(int bytes) {
    if (tail + bytes > buffer.capacity()) {
      int usedBytes = tail - head;
      byte[] old = buffer.byteArray();
      int wantedBytes = 2 * (usedBytes + bytes);
      byte[] fresh = wantedBytes <= old.length ? old : new byte[wantedBytes];
      System.arraycopy(old, head, fresh, 0, usedBytes);
      buffer.wrap(fresh);
      flushed -= head;
      tail = usedBytes;
      head = 0;
    }
  }
}
