package dev.twinlane.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Until {@link #sync}, a power loss may keep any subset of the sectors written. */
public interface DiskFile extends Closeable {
  int GENTLE_BYTES = 64 << 10;

  /** Fills {@code into}, or stops at the end of the file. Returns the number of bytes read. */
  int read(long position, ByteBuffer into) throws IOException;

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
