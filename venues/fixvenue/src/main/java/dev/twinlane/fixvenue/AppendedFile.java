package dev.twinlane.fixvenue;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A file that grows only at a {@link #flush}, so that its owner decides which of several files is
 * ahead after a kill. It is never synced.
 */
final class AppendedFile implements Closeable {
  private static final int FIRST_BYTES = 1 << 16;

  private final RandomAccessFile file;
  private ByteBuffer pending = ByteBuffer.allocate(FIRST_BYTES);
  private volatile long writtenBytes;

  AppendedFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    writtenBytes = file.length();
    file.seek(writtenBytes);
  }

  long length() {
    return writtenBytes + pending.position();
  }

  /** Returns the length as of the last flush. Any thread may call it. */
  long writtenBytes() {
    return writtenBytes;
  }

  /** Returns the buffer in which to put up to so many more bytes. */
  ByteBuffer room(int bytes) {
    if (pending.remaining() < bytes) {
      pending = ByteBuffer.allocate(2 * (pending.position() + bytes)).put(pending.flip());
    }
    return pending;
  }

  /** Returns bytes that were put together, whether or not they have been flushed. */
  ByteBuffer read(long offset, int bytes) {
    if (offset >= writtenBytes) {
      return pending.slice((int) (offset - writtenBytes), bytes);
    }
    ByteBuffer found = ByteBuffer.allocate(bytes);
    try {
      while (found.hasRemaining()) {
        if (file.getChannel().read(found, offset + found.position()) < 0) {
          throw new IOException("a file of the venue has been cut short");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found.flip();
  }

  void flush() {
    if (pending.position() > 0) {
      try {
        file.write(pending.array(), 0, pending.position());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      writtenBytes = length();
      pending.clear();
    }
  }

  /** Keeps only the first bytes of what has been flushed. */
  void truncate(long bytes) {
    try {
      file.setLength(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writtenBytes = bytes;
    pending.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
