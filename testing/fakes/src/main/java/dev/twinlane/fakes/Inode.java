package dev.twinlane.fakes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** A file's bytes, and what each sector held at the last sync. Bytes past the size are zero. */
final class Inode {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZEROS = new byte[SECTOR_BYTES];

  private Map<Integer, byte[]> syncedSectors = new LinkedHashMap<>();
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

  int read(int position, ByteBuffer into) {
    int length = Math.min(into.remaining(), size - position);
    into.put(bytes, position, length);
    return length;
  }

  void write(int position, ByteBuffer from, long nowMs) {
    if (!from.hasRemaining()) {
      return;
    }
    int end = Math.addExact(position, from.remaining());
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

  /** Returns a synced copy. */
  Inode copy() {
    Inode copy = new Inode(modifiedMs);
    copy.bytes = bytes.clone();
    copy.size = size;
    copy.sync();
    return copy;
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
