package dev.twinlane.io;

import static dev.twinlane.io.Disk.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;

/**
 * Turns one open file's read errors into damage. Every stored file has checksums and a way to be
 * repaired, so a block that the device cannot read is given to them as a block of wrong bytes.
 */
public final class UnreadableBlocks {
  /** Not zero, which would pass for space that was never written. */
  private static final byte FILLER = (byte) 0xFF;

  /** A file as the device gives it. */
  public interface Device {
    /** Like {@link DiskFile#read}, but throws if any of the range cannot be read. */
    int read(long position, ByteBuffer into) throws IOException;
  }

  private final DiskFile file;
  private final Device device;
  private boolean met;

  public UnreadableBlocks(DiskFile file, Device device) {
    this.file = file;
    this.device = device;
  }

  /**
   * Replaces a file durably by a copy on other blocks. A write into part of an unreadable block
   * would fail, since the kernel reads that block first. Nothing may write to the file meanwhile.
   *
   * <p>With no room to spare, those blocks are overwritten whole instead, which needs no read. A
   * full disk may never get room otherwise, since a damaged log is not trimmed.
   */
  public static void replaceFile(Disk disk, String name) throws IOException {
    String draft = name + ".draft";
    disk.delete(draft);
    try (DiskFile from = disk.open(name)) {
      if (disk.space().freeBytes() < 2 * from.size()) {
        overwriteUnreadable(from);
        return;
      }
      try (DiskFile to = disk.open(draft)) {
        from.copyTo(to);
      }
    }
    disk.rename(draft, name);
    disk.sync();
  }

  /** Writes what each such block reads as, so the file's content stays the same. */
  private static void overwriteUnreadable(DiskFile file) throws IOException {
    byte[] filler = new byte[BLOCK_BYTES];
    Arrays.fill(filler, FILLER);
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (long at = 0; file.read(at, block.clear()) > 0; at += BLOCK_BYTES) {
      if (block.flip().equals(ByteBuffer.wrap(filler, 0, block.limit()))) {
        file.write(at, block);
      }
    }
    file.sync();
  }

  /** Implements {@link DiskFile#metUnreadableBlock}. */
  public boolean met() {
    return met;
  }

  /** Implements {@link DiskFile#read}. */
  public int read(long position, ByteBuffer into) throws IOException {
    int start = into.position();
    try {
      return device.read(position, into);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException somewhere) {
      return readBlockByBlock(position, into.position(start));
    }
  }

  private int readBlockByBlock(long position, ByteBuffer into) throws IOException {
    int start = into.position();
    int length = (int) Math.max(0, Math.min(into.remaining(), file.size() - position));
    for (int done = 0; done < length; ) {
      long at = position + done;
      int part = (int) Math.min(into.remaining() - done, BLOCK_BYTES - at % BLOCK_BYTES);
      try {
        device.read(at, into.slice(start + done, part));
      } catch (IOException here) {
        met = true;
        for (int i = done; i < Math.min(length, done + part); i++) {
          into.put(start + i, FILLER);
        }
      }
      done += part;
    }
    into.position(start + length);
    return length;
  }
}
