package dev.twinlane.state.snapshot;

import dev.twinlane.io.DiskFile;
import dev.twinlane.state.WordHash;
import java.io.IOException;
import org.agrona.DirectBuffer;

/** Brings a slot's image up to date, writing only the pages whose hash differs from the file's. */
final class SlotWriter {
  /** Changed pages this close share one write, which costs the disk less than two. */
  static final int LARGEST_GAP_BYTES = 32 << 10;

  /** A log that shares the disk never has to wait for more than this to be flushed. */
  private static final int SYNC_EVERY_BYTES = 2 << 20;

  private final SnapshotSlot slot;
  private final PageHashes pages;
  private long writtenBytes;
  private long syncedBytes;

  /** Gives up the snapshot that the slot held. */
  SlotWriter(SnapshotSlot slot, long memoryBytes) throws IOException {
    this.slot = slot;
    pages = slot.invalidate(memoryBytes);
  }

  SnapshotSlot slot() {
    return slot;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  /** Stores the range that is in the slot's {@link Chunk}, and returns its share of the hash. */
  long write(long offset, int length) throws IOException {
    DirectBuffer content = slot.chunk().content(length);
    long hash = 0;
    int runStart = 0;
    int runEnd = 0;
    try (DiskFile file = slot.open()) {
      for (int at = 0; at < length; at += PageHashes.PAGE_BYTES) {
        Chunk.giveWayAt(at);
        long pageHash = WordHash.of(offset + at, content, at, PageHashes.PAGE_BYTES);
        hash += pageHash;
        if (pages.update(offset + at, pageHash)) {
          if (runEnd == 0 || at - runEnd > LARGEST_GAP_BYTES) {
            writeRun(file, offset, runStart, runEnd);
            runStart = at;
          }
          runEnd = at + PageHashes.PAGE_BYTES;
        }
      }
      writeRun(file, offset, runStart, runEnd);
      if (writtenBytes - syncedBytes >= SYNC_EVERY_BYTES) {
        file.sync();
        syncedBytes = writtenBytes;
      }
    }
    return hash;
  }

  private void writeRun(DiskFile file, long offset, int start, int end) throws IOException {
    if (end > start) {
      file.writeGently(Header.BYTES + offset + start, slot.chunk().slice(start, end - start));
      writtenBytes += end - start;
    }
  }

  /** Makes the snapshot durable. The caller has checked the content against the header's hash. */
  void seal(Header header) throws IOException {
    slot.seal(header);
  }
}
