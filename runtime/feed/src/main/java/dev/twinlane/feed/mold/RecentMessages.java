package dev.twinlane.feed.mold;

import dev.twinlane.io.Datagrams;
import java.nio.ByteBuffer;

/** The latest messages of a session, with none missing between them, for whoever lost some. */
public final class RecentMessages {
  private static final int BYTES_PER_MESSAGE = 32;

  /** A ring. A message that starts near its end runs on past it. */
  private final byte[] bytes;

  private final int ringBytes;

  /** For each message, how many bytes were written before it. */
  private final long[] starts;

  private long written;
  private long oldest = 1;
  private long next = 1;

  /** Keeps up to {@code messages}, a power of two, and fewer if they are long. */
  public RecentMessages(int messages) {
    starts = new long[messages];
    ringBytes = messages * BYTES_PER_MESSAGE;
    bytes = new byte[ringBytes + Datagrams.MAX_BYTES];
  }

  public long oldest() {
    oldest = Math.max(oldest, next - starts.length);
    while (oldest < next && written - starts[slot(oldest)] > ringBytes) {
      oldest++;
    }
    return oldest;
  }

  public long next() {
    return next;
  }

  /** Takes the next message: {@code length} bytes, of which the first two are its own length. */
  public void add(byte[] from, int offset, int length) {
    starts[slot(next++)] = written;
    System.arraycopy(from, offset, bytes, (int) written & (ringBytes - 1), length);
    written += length;
  }

  /** Appends as many of the messages asked for as it has and as fit, and returns how many. */
  public int copy(ByteBuffer out, long from, int most) {
    int count = 0;
    for (long end = from < oldest() ? from : Math.min(next, from + most);
        from + count < end;
        count++) {
      long number = from + count;
      long start = starts[slot(number)];
      int length = (int) ((number + 1 == next ? written : starts[slot(number + 1)]) - start);
      if (length > out.remaining()) {
        break;
      }
      out.put(bytes, (int) start & (ringBytes - 1), length);
    }
    return count;
  }

  void restartAt(long number) {
    oldest = number;
    next = number;
  }

  private int slot(long number) {
    return (int) number & (starts.length - 1);
  }
}
