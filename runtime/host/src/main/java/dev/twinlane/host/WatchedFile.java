package dev.twinlane.host;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * An open file of a {@link WatchedDisk}. A watched call costs two switches of thread, so small
 * reads in a row are served from one large one. Nobody else may write to the file meanwhile.
 */
final class WatchedFile implements DiskFile {
  private static final int AHEAD_BYTES = 256 << 10;

  private final DiskFile file;
  private final Watchdog watchdog;

  /** What was read ahead, from {@link #aheadAt} up to its position. */
  private ByteBuffer ahead = ByteBuffer.allocate(0);

  private long aheadAt;
  private long lastEnd = -1;

  WatchedFile(DiskFile file, Watchdog watchdog) {
    this.file = file;
    this.watchdog = watchdog;
  }

  @Override
  public int read(long position, ByteBuffer into) throws IOException {
    int wanted = into.remaining();
    if (!isAhead(position, wanted) && position == lastEnd && wanted <= AHEAD_BYTES / 4) {
      ahead = ahead.capacity() == 0 ? ByteBuffer.allocate(AHEAD_BYTES) : ahead.clear();
      aheadAt = position;
      readThrough(position, ahead);
    }
    lastEnd = position + wanted;
    if (!isAhead(position, wanted)) {
      return readThrough(position, into);
    }
    into.put(ahead.array(), (int) (position - aheadAt), wanted);
    return wanted;
  }

  private boolean isAhead(long position, int bytes) {
    return position >= aheadAt && position + bytes <= aheadAt + ahead.position();
  }

  private int readThrough(long position, ByteBuffer into) throws IOException {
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
    ahead.clear();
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
    ahead.clear();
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
