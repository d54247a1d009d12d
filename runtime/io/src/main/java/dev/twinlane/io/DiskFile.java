package dev.twinlane.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Until {@link #sync}, a power loss may keep any subset of the sectors written. */
public interface DiskFile extends Closeable {
  int GENTLE_BYTES = 64 << 10;

  /** A copy syncs this often, since one large flush would stall the log's syncs behind it. */
  int COPY_BYTES = 1 << 20;

  /**
   * Fills {@code into}, or stops at the end of the file. Returns the number of bytes read. A block
   * that the device cannot read is no failure: it reads as wrong bytes, like any other damage.
   */
  int read(long position, ByteBuffer into) throws IOException;

  /** Returns whether a read since the file was opened has met a block that cannot be read. */
  default boolean metUnreadableBlock() {
    return false;
  }

  /** Copies this file into an empty one, and syncs that. Neither may be open for direct access. */
  default void copyTo(DiskFile empty) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(COPY_BYTES, size()));
    for (long at = 0; read(at, chunk.clear()) > 0; at += chunk.limit()) {
      empty.write(at, chunk.flip());
      empty.sync();
    }
  }

  /** Writes all that remains in {@code from}. */
  void write(long position, ByteBuffer from) throws IOException;

  /**
   * Like {@link #write}, in pieces so small that a log's sync on the same disk never waits long.
   */
  default void writeGently(long position, ByteBuffer from) throws IOException {
    int start = from.position();
    int end = from.limit();
    for (int at = start; at < end; at = from.position()) {
      write(position + at - start, from.limit(Math.min(end, at + GENTLE_BYTES)));
    }
  }

  long size() throws IOException;

  void truncate(long size) throws IOException;

  /** Runs {@code fdatasync}. */
  void sync() throws IOException;
}
