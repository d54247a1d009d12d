package dev.twinlane.trail;

import java.io.IOException;

/**
 * Keeps on the data disk the trail of the segments that the archive does not take. It blocks, and
 * reads the archive only for a segment that lies there. {@link TrailShelf} moves the volumes there
 * once it can.
 */
final class TrailRescue {
  private final VolumeWriter volumeWriter;
  private final CauseFinder onDataDisk;

  /** Belongs to the archive's thread. */
  private final CauseFinder onBothDisks;

  /** What the volumes in this site's archive cover. */
  volatile Positions archivedHere = Positions.NONE;

  /** The position up to which the other site knows which entries caused intents. */
  volatile long knownThere;

  TrailRescue(VolumeWriter volumeWriter, CauseFinder onDataDisk, CauseFinder onBothDisks) {
    this.volumeWriter = volumeWriter;
    this.onDataDisk = onDataDisk;
    this.onBothDisks = onBothDisks;
  }

  /** Throws if the other site knows causes in a segment that it has not sent here yet. */
  void requireTold(long last) throws IOException {
    if (onDataDisk.completeThrough() < last && last <= knownThere) {
      throw new IOException("the other site has yet to say which of its entries caused orders");
    }
  }

  /**
   * Saves a segment's part of the audit trail at this site, or throws. A copy at the other site
   * does not count.
   */
  synchronized void save(long first, long last, VolumeWriter.Batches batches, boolean archived)
      throws IOException {
    requireTold(last);
    if (!archivedHere.covers(first, last)) {
      volumeWriter.mend(batches);
    }
    volumeWriter.saveCauses(first, last, batches, archived ? onBothDisks : onDataDisk);
  }
}
