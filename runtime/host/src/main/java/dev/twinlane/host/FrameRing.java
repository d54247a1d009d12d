package dev.twinlane.host;

import dev.twinlane.io.MalformedException;
import java.util.function.Predicate;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One direction of a link, in memory that its two ends share. It is a short cut beside the link's
 * socket, which still takes every frame that the ring does not. So neither end ever waits for the
 * other, and an end that dies or pauses does to the link what it does to a socket.
 *
 * <p>Two rules keep the frames in order. The writer uses the ring only once the reader has taken
 * all frames that went by the socket. The reader empties the ring before it takes such a frame.
 */
final class FrameRing {
  static final int CAPACITY_BYTES = 256 << 10;

  /** Processors fetch cache lines in pairs. */
  private static final int APART = 128;

  // The writer stores the first of these, and the reader the others.
  private static final int PUBLISHED_AT = 0;
  private static final int CONSUMED_AT = APART;
  private static final int WATCHED_AT = 2 * APART;
  private static final int SOCKET_FRAMES_AT = WATCHED_AT + Long.BYTES;

  private static final int FRAMES_AT = 3 * APART;
  static final int BYTES = FRAMES_AT + CAPACITY_BYTES;

  private static final int HEADER_BYTES = Long.BYTES;

  /** In the place of a length, it says that the next frame is at the ring's start. */
  private static final int WRAP = -1;

  private FrameRing() {}

  private static int offsetOf(long position) {
    return (int) position & (CAPACITY_BYTES - 1);
  }

  private static int bytesOf(int length) {
    return BitUtil.align(HEADER_BYTES + length, HEADER_BYTES);
  }

  /** The sending end. */
  static final class Writer {
    private final UnsafeBuffer memory;
    private long written;
    private long published;
    private long consumed;
    private long socketFrames;

    Writer(UnsafeBuffer memory) {
      this.memory = memory;
    }

    /** Takes a frame, or returns false if the caller must send it by the socket. */
    boolean offer(DirectBuffer buffer, int offset, int length) {
      int bytes = bytesOf(length);
      int beforeEnd = CAPACITY_BYTES - offsetOf(written);
      int skipped = bytes > beforeEnd ? beforeEnd : 0;
      if (!isWatched()
          || memory.getLongVolatile(SOCKET_FRAMES_AT) != socketFrames
          || !hasRoom(skipped + bytes)) {
        socketFrames++;
        publish();
        return false;
      }
      if (skipped > 0) {
        memory.putInt(FRAMES_AT + offsetOf(written), WRAP);
        written += skipped;
      }
      int at = FRAMES_AT + offsetOf(written);
      memory.putInt(at, length);
      memory.putBytes(at + HEADER_BYTES, buffer, offset, length);
      written += bytes;
      return true;
    }

    /**
     * Shows the reader the frames that were taken. Returns whether it has stopped watching
     * meanwhile, and so must be woken by the socket.
     */
    boolean publish() {
      if (published == written) {
        return false;
      }
      published = written;
      memory.putLongVolatile(PUBLISHED_AT, published);
      return !isWatched();
    }

    private boolean isWatched() {
      return memory.getLongVolatile(WATCHED_AT) != 0;
    }

    private boolean hasRoom(int bytes) {
      if (written + bytes - consumed > CAPACITY_BYTES) {
        consumed = memory.getLongVolatile(CONSUMED_AT);
      }
      return written + bytes - consumed <= CAPACITY_BYTES;
    }
  }

  /** The receiving end. */
  static final class Reader {
    private final UnsafeBuffer memory;
    private final UnsafeBuffer frame = new UnsafeBuffer(0, 0);
    private long consumed;
    private long socketFrames;
    private boolean watching;

    Reader(UnsafeBuffer memory) {
      this.memory = memory;
    }

    /** Says whether this end keeps looking for frames. One that stops must look once more. */
    void setWatching(boolean value) {
      if (watching != value) {
        watching = value;
        memory.putLongVolatile(WATCHED_AT, value ? 1 : 0);
      }
    }

    boolean hasFrames() {
      return memory.getLongVolatile(PUBLISHED_AT) != consumed;
    }

    /** Counts a frame that came by the socket. The ring must have been emptied first. */
    void onSocketFrame() {
      memory.putLongRelease(SOCKET_FRAMES_AT, ++socketFrames);
    }

    /** Shows each published frame in place, for as long as {@code taker} returns true. */
    void read(Predicate<DirectBuffer> taker) {
      long published = memory.getLongVolatile(PUBLISHED_AT);
      check(published >= consumed && published - consumed <= CAPACITY_BYTES);
      boolean wanted = true;
      while (wanted && consumed < published) {
        int at = offsetOf(consumed);
        int length = memory.getInt(FRAMES_AT + at);
        if (length == WRAP) {
          consumed += CAPACITY_BYTES - at;
        } else {
          check(length > 0 && length <= CAPACITY_BYTES - at - HEADER_BYTES);
          consumed += bytesOf(length);
          check(consumed <= published);
          frame.wrap(memory, FRAMES_AT + at + HEADER_BYTES, length);
          wanted = taker.test(frame);
          memory.putLongRelease(CONSUMED_AT, consumed);
        }
      }
    }

    private static void check(boolean sound) {
      MalformedException.check(sound, "the memory that it shares is damaged");
    }
  }
}
