package dev.twinlane.fakes;

import static dev.twinlane.io.Disk.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.agrona.BitUtil;

/** A file's bytes, and what each sector held at the last sync. Bytes past the size are zero. */
final class Inode {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZEROS = new byte[SECTOR_BYTES];

  private Map<Integer, byte[]> syncedSectors = new LinkedHashMap<>();
  private final BitSet unreadableBlocks = new BitSet();
  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;
  private long modifiedMs;

  Inode(long modifiedMs) {
    this.modifiedMs = modifiedMs;
  }

  int size() {
    return size;
  }

  long modifiedMs() {
    return modifiedMs;
  }

  int read(int position, ByteBuffer into) throws IOException {
    int length = Math.min(into.remaining(), size - position);
    requireReadable(position, position + length);
    into.put(bytes, position, length);
    return length;
  }

  void write(int position, ByteBuffer from, long nowMs) throws IOException {
    if (!from.hasRemaining()) {
      return;
    }
    int end = Math.addExact(position, from.remaining());
    // The kernel first reads a block of which only a part is written.
    requireReadable(position - position % BLOCK_BYTES, position);
    requireReadable(end, Math.min(size, BitUtil.align(end, BLOCK_BYTES)));
    unreadableBlocks.clear(position / BLOCK_BYTES, (end - 1) / BLOCK_BYTES + 1);
    if (end > bytes.length) {
      int wholeSectors = (end + SECTOR_BYTES - 1) / SECTOR_BYTES * SECTOR_BYTES;
      bytes = Arrays.copyOf(bytes, Math.max(wholeSectors, 2 * bytes.length));
    }
    remember(position, end);
    from.get(bytes, position, end - position);
    size = Math.max(size, end);
    modifiedMs = nowMs;
  }

  void shrink(int newSize) {
    remember(newSize, size);
    Arrays.fill(bytes, newSize, size, (byte) 0);
    unreadableBlocks.clear(BitUtil.align(newSize, BLOCK_BYTES) / BLOCK_BYTES, Integer.MAX_VALUE);
    size = newSize;
  }

  void sync() {
    syncedSectors = new LinkedHashMap<>(); // clearing costs as much as the largest write so far
    syncedSize = size;
  }

  /** Undoes each unsynced sector by chance, and leaves the old size, the new, or one between. */
  void tear(RandomGenerator random) {
    int lostQuarters = random.nextInt(5);
    syncedSectors.forEach(
        (sector, old) -> {
          if (random.nextInt(4) < lostQuarters) {
            System.arraycopy(old, 0, bytes, sector * SECTOR_BYTES, SECTOR_BYTES);
          }
        });
    if (random.nextInt(4) < lostQuarters) {
      int low = Math.min(size, syncedSize);
      int between = random.nextInt(low, Math.max(size, syncedSize) + 1);
      size = random.nextBoolean() ? syncedSize : Math.max(low, between - between % SECTOR_BYTES);
    }
    Arrays.fill(bytes, size, bytes.length, (byte) 0);
    sync();
  }

  void flipBit(int position, int bit) {
    bytes[Objects.checkIndex(position, size)] ^= (byte) (1 << bit);
  }

  void makeUnreadable(int position) {
    unreadableBlocks.set(Objects.checkIndex(position, size) / BLOCK_BYTES);
  }

  /** Returns a synced copy, in which what could not be read is wrong. */
  Inode copy() {
    Inode copy = new Inode(modifiedMs);
    copy.bytes = bytes.clone();
    unreadableBlocks.stream()
        .map(block -> block * BLOCK_BYTES)
        .filter(at -> at < size)
        .forEach(at -> Arrays.fill(copy.bytes, at, Math.min(size, at + BLOCK_BYTES), (byte) -1));
    copy.size = size;
    copy.sync();
    return copy;
  }

  private void requireReadable(int from, int to) throws IOException {
    int block = unreadableBlocks.nextSetBit(from / BLOCK_BYTES);
    if (from < to && block >= 0 && block * BLOCK_BYTES < to) {
      throw new IOException("Input/output error");
    }
  }

  private void remember(int from, int to) {
    for (int start = from - from % SECTOR_BYTES; start < to; start += SECTOR_BYTES) {
      if (!syncedSectors.containsKey(start / SECTOR_BYTES)) {
        byte[] old =
            start >= syncedSize ? ZEROS : Arrays.copyOfRange(bytes, start, start + SECTOR_BYTES);
        syncedSectors.put(start / SECTOR_BYTES, old);
      }
    }
  }
}
