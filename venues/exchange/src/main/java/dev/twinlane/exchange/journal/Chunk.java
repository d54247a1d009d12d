package dev.twinlane.exchange.journal;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A stretch of encoded entries on its way to or from a file. */
public final class Chunk {
  final UnsafeBuffer buffer = new UnsafeBuffer();
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  long first;
  int count;

  /** Makes this the stretch of {@code newCount} entries from {@code newFirst}, contents unset. */
  void reset(long newFirst, int newCount) {
    first = newFirst;
    count = newCount;
    if (bytes.capacity() < count * Event.BYTES) {
      bytes = ByteBuffer.allocate(Math.max(count * Event.BYTES, 2 * bytes.capacity()));
      buffer.wrap(bytes.array());
    }
  }

  /** Reads the stretch. What lies past the end of the file reads as zeros, which are not intact. */
  void readFrom(DiskFile file) throws IOException {
    int length = count * Event.BYTES;
    int got = Math.max(0, file.read(first * Event.BYTES, bytes.clear().limit(length)));
    Arrays.fill(bytes.array(), got, length, (byte) 0);
  }

  /** Leaves no entry intact. */
  void clear() {
    Arrays.fill(bytes.array(), (byte) 0);
  }

  void writeTo(DiskFile file) throws IOException {
    file.write(first * Event.BYTES, bytes.clear().limit(count * Event.BYTES));
  }

  /** Replaces one entry with the same entry of another copy of this stretch. */
  void take(Chunk other, long entry) {
    buffer.putBytes(offset(entry), other.buffer, offset(entry), Event.BYTES);
  }

  public DirectBuffer buffer() {
    return buffer;
  }

  public int offset(long entry) {
    return (int) (entry - first) * Event.BYTES;
  }

  public long first() {
    return first;
  }

  public long end() {
    return first + count;
  }
}
