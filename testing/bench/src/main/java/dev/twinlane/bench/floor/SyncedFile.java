package dev.twinlane.bench.floor;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;

/** The cheapest durable write: direct, into a file that is written through once beforehand. */
final class SyncedFile implements Closeable {
  static final int MAX_WRITE_BYTES = 4 << 20;

  private static final int FILE_BYTES = 4 * MAX_WRITE_BYTES;

  private final Disk disk;
  private final String name;
  private final DiskFile file;
  private final ByteBuffer blocks = Disk.alignedBuffer(MAX_WRITE_BYTES);
  private long offset;

  SyncedFile(Disk disk, String name) throws IOException {
    this.disk = disk;
    this.name = name;
    this.file = disk.openDirect(name);
    while (offset < FILE_BYTES) {
      write(MAX_WRITE_BYTES);
    }
  }

  void write(int bytes) throws IOException {
    int length = BitUtil.align(Math.max(1, bytes), Disk.BLOCK_BYTES);
    offset = offset + length > FILE_BYTES ? 0 : offset;
    file.write(offset, blocks.clear().limit(length));
    file.sync();
    offset += length;
  }

  @Override
  public void close() throws IOException {
    file.close();
    disk.delete(name);
  }
}
