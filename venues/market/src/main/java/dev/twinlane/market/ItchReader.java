package dev.twinlane.market;

import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;

/** Reads Nasdaq TotalView-ITCH 5.0 messages, each behind a two-byte big-endian length. */
final class ItchReader {
  private static final int BUFFER_BYTES = 1 << 17;

  private final ItchDecoder decoder;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  private int filled;
  private int next;

  ItchReader(Books books, FileOptions options) {
    decoder = new ItchDecoder(books, options.firstReading(), LongUnaryOperator.identity());
  }

  /** Reads to the end, or throws {@link MalformedException} naming the byte offset. */
  void read(InputStream in) throws IOException {
    long offset = 0;
    try {
      while (fill(in, Short.BYTES)) {
        int length = Short.toUnsignedInt(buffer.getShort(next));
        if (length == 0) {
          // An empty message marks the end of a session.
          MalformedException.check(!fill(in, Short.BYTES + 1), "a message has no length");
          return;
        }
        MalformedException.check(fill(in, Short.BYTES + length), "the file ends inside a message");
        decoder.decode(buffer.array(), next + Short.BYTES, length);
        next += Short.BYTES + length;
        offset += Short.BYTES + length;
      }
      MalformedException.check(next == filled, "the file ends inside a message");
    } catch (MalformedException e) {
      throw new MalformedException("ITCH message at byte " + offset + ": " + e.getMessage());
    }
  }

  /** Returns whether the buffer holds so many unread bytes, after reading more if need be. */
  private boolean fill(InputStream in, int bytes) throws IOException {
    if (filled - next < bytes) {
      filled -= next;
      System.arraycopy(buffer.array(), next, buffer.array(), 0, filled);
      next = 0;
      filled += in.readNBytes(buffer.array(), filled, BUFFER_BYTES - filled);
    }
    return filled - next >= bytes;
  }
}
