package dev.twinlane.host;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link WatchedDisk}. */
record WatchedFile(DiskFile file, Watchdog watchdog) implements DiskFile {
  @Override
  public int read(long position, ByteBuffer into) throws IOException {
    int total = 0;
    boolean more = true;
    while (more && into.hasRemaining()) {
      ByteBuffer piece = piece(into.remaining());
      long at = position + total;
      total += watchdog.call(() -> file.read(at, piece));
      more = !piece.hasRemaining();
      into.put(piece.flip());
    }
    return total;
  }

  @Override
  public boolean metUnreadableBlock() {
    return file.metUnreadableBlock();
  }

  @Override
  public void write(long position, ByteBuffer from) throws IOException {
    int start = from.position();
    while (from.hasRemaining()) {
      ByteBuffer piece = piece(from.remaining());
      long at = position + from.position() - start;
      piece.put(0, from, from.position(), piece.limit());
      watchdog.run(() -> file.write(at, piece));
      from.position(from.position() + piece.limit());
    }
  }

  @Override
  public long size() throws IOException {
    return watchdog.call(file::size);
  }

  @Override
  public void truncate(long size) throws IOException {
    watchdog.run(() -> file.truncate(size));
  }

  @Override
  public void sync() throws IOException {
    watchdog.run(file::sync);
  }

  @Override
  public void close() throws IOException {
    watchdog.close(file);
  }

  private ByteBuffer piece(int mostBytes) throws IOException {
    ByteBuffer buffer = watchdog.buffer();
    return buffer.limit(Math.min(buffer.capacity(), mostBytes));
  }
}
