package dev.twinlane.exchange.journal;

import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The journal's two copies, which hold the same bytes. Every call blocks.
 *
 * @param first the oldest entry that may be read
 * @param archiveIsBehind whether the archive's copy fails or hangs, or is still catching up after
 *     that
 */
record Mirror(Segments data, Segments archive, AtomicLong first, AtomicBoolean archiveIsBehind) {
  static final String FILE = "exchange.journal";
  private static final String SECOND = "exchange.mirror";

  static Mirror open(Environment environment, int segmentEntries) throws IOException {
    Disk archive = environment.archive();
    long segmentBytes = (long) segmentEntries * Event.BYTES;
    Segments moving = new Segments(FILE, environment.disk(), archive, segmentBytes);
    return new Mirror(
        moving,
        new Segments(SECOND, archive, archive, segmentBytes),
        new AtomicLong(),
        new AtomicBoolean());
  }

  /** Returns the first entry that the archive has a piece for, or 0 if it has none. */
  long firstArchived() {
    long bytes = Math.min(data.firstArchived(), archive.firstArchived());
    return bytes == Long.MAX_VALUE ? 0 : bytes / Event.BYTES;
  }

  /** Deletes the pieces that lie wholly below an entry. */
  void deleteBelow(long entry) throws IOException {
    data.deleteBelow(entry * Event.BYTES);
    archive.deleteBelow(entry * Event.BYTES);
  }

  /** Writes entries that the data disk's copy has synced. */
  void copyToArchive(Chunk chunk) throws IOException {
    try {
      chunk.writeTo(archive);
      archive.sync();
    } catch (IOException e) {
      archive.close(); // The files may work again only once they are opened anew.
      throw e;
    }
    data.moveOlderPieces();
  }

  long entriesInLonger() throws IOException {
    return Math.max(data.size(), archive.size()) / Event.BYTES;
  }
}
