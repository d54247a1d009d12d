package dev.twinlane.feed.mold;

import dev.twinlane.io.Datagrams;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;

/** The latest messages of a session, with none missing between them, for whoever lost some. */
public final class RecentMessages {
  private static final int BYTES_PER_MESSAGE = 32;
  private static final int LEAST_RING_BYTES =
      BitUtil.findNextPositivePowerOfTwo(Datagrams.MAX_BYTES);

  private final byte[] ring;

  /** For each message, how many bytes were written before it. */
  private final long[] starts;

  private long written;
  private long oldest = 1;
  private long next = 1;

  /** Keeps up to {@code messages}, a power of two, and fewer if they are long. */
  public RecentMessages(int messages) {
    starts = new long[messages];
    ring = new byte[Math.max(messages * BYTES_PER_MESSAGE, LEAST_RING_BYTES)];
  }

  public long oldest() {
    oldest = firstFrom(written - ring.length, Math.max(oldest, next - starts.length), next);
    return oldest;
  }

  /**
   * Returns the first message in a range with at least so many bytes before it, or else {@code to}.
   */
  private long firstFrom(long bytesBefore, long from, long to) {
    long low = from;
    for (long high = to; low < high; ) {
      long middle = (low + high) >>> 1;
      if (startOf(middle) < bytesBefore) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public long next() {
    return next;
  }

  /** Takes the next message: {@code length} bytes, of which the first two are its own length. */
  public void add(byte[] from, int offset, int length) {
    starts[slot(next++)] = written;
    write(from, offset, length);
  }

  /** Takes the next messages in one piece. */
  void add(Messages messages) {
    int begin = messages.start(0);
    for (int i = 0; i < messages.count(); i++) {
      starts[slot(next + i)] = written + messages.start(i) - begin;
    }
    next += messages.count();
    write(messages.packet().array(), begin, messages.start(messages.count()) - begin);
  }

  private void write(byte[] from, int offset, int length) {
    int straight = Math.min(length, ring.length - place(written));
    System.arraycopy(from, offset, ring, place(written), straight);
    System.arraycopy(from, offset + straight, ring, 0, length - straight);
    written += length;
  }

  /** Appends as many of the messages asked for as it has and as fit, and returns how many. */
  public int copy(ByteBuffer out, long from, int most) {
    if (from < oldest() || from >= next) {
      return 0;
    }
    long start = startOf(from);
    long end =
        firstFrom(start + out.remaining() + 1, from + 1, Math.min(next, from + most) + 1) - 1;
    int length = (int) (startOf(end) - start);
    int straight = Math.min(length, ring.length - place(start));
    out.put(ring, place(start), straight).put(ring, 0, length - straight);
    return (int) (end - from);
  }

  private long startOf(long number) {
    return number == next ? written : starts[slot(number)];
  }

  private int place(long bytesBefore) {
    return (int) bytesBefore & (ring.length - 1);
  }

  void restartAt(long number) {
    oldest = number;
    next = number;
  }

  private int slot(long number) {
    return (int) number & (starts.length - 1);
  }
}
