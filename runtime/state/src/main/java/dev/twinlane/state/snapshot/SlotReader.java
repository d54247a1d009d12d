package dev.twinlane.state.snapshot;

import dev.twinlane.io.DiskFile;
import dev.twinlane.state.FrozenView;
import dev.twinlane.state.Memory;
import dev.twinlane.state.WordHash;
import java.io.IOException;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a slot's image from front to back, and tells the slot whether it matched its hash. */
final class SlotReader {
  private final SnapshotSlot slot;
  private final Header header;
  private final PageHashes pages;
  private long offset;
  private long hash;

  SlotReader(SnapshotSlot slot) {
    this.slot = slot;
    header = Objects.requireNonNull(slot.header());
    pages = new PageHashes(header.bytes());
  }

  Header header() {
    return header;
  }

  boolean isFinished() {
    return offset == header.imageBytes();
  }

  boolean isSound() {
    return isFinished() && hash == header.hash();
  }

  /** Reads the next chunk, into {@code memory} if there is one, and returns its length. */
  int step(@Nullable Memory memory) throws IOException {
    int length = Chunk.lengthAt(offset, header.bytes(), FrozenView.CHUNK_BYTES);
    DirectBuffer content;
    try (DiskFile file = slot.open()) {
      content = slot.chunk().read(file, Header.BYTES + offset, length);
    }
    long chunkHash = 0;
    for (int at = 0; at < length; at += PageHashes.PAGE_BYTES) {
      Chunk.giveWayAt(at);
      long pageHash = WordHash.of(offset + at, content, at, PageHashes.PAGE_BYTES);
      pages.update(offset + at, pageHash);
      chunkHash += pageHash;
    }
    if (memory != null) {
      memory.load(offset, content, length, chunkHash);
    }
    hash += chunkHash;
    offset += length;
    if (isFinished()) {
      slot.checked(pages, isSound());
    }
    return length;
  }
}
