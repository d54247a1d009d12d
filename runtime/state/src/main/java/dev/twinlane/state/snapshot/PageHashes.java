package dev.twinlane.state.snapshot;

import dev.twinlane.io.Disk;
import dev.twinlane.state.Block;
import dev.twinlane.state.Memory;
import java.util.Objects;

/** Each page's share of the hash of what a slot's file holds. It tells which pages to rewrite. */
final class PageHashes {
  static final int PAGE_BYTES = Disk.BLOCK_BYTES;

  private final long memoryBytes;
  private final Block hashes;

  /** Describes an image of zeros. */
  PageHashes(long memoryBytes) {
    this.memoryBytes = memoryBytes;
    long tableBytes = Memory.padded(memoryBytes) / PAGE_BYTES * Long.BYTES;
    hashes = new Block(tableBytes, tableBytes, memoryBytes);
  }

  long memoryBytes() {
    return memoryBytes;
  }

  /** Records the hash of the page at {@code offset}, and returns whether it changed. */
  boolean update(long offset, long hash) {
    long at = Objects.checkIndex(offset, Memory.padded(memoryBytes)) / PAGE_BYTES * Long.BYTES;
    long former = hashes.get(at);
    hashes.put(at, hash);
    return former != hash;
  }

  void free() {
    hashes.release();
  }
}
