package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.trail.TrailFileName.Kind;
import dev.twinlane.trail.TrailFileName.Shelved;
import java.io.IOException;
import java.util.List;

/**
 * Keeps on the data disk the trail of the segments that the archive does not take. It blocks, and
 * reads the archive only for a segment that lies there. {@link TrailShelf} moves the volumes there
 * once it can.
 */
final class TrailRescue {
  private final Disk data;
  private final int lane;
  private final Archivist archivist;
  private final CauseFinder onDataDisk;

  /** Belongs to the archive's thread. */
  private final CauseFinder onBothDisks;

  /** What the volumes in this site's archive cover. */
  volatile Positions archivedHere = Positions.NONE;

  /** What the other site has just said that its archive keeps the whole trail of. */
  volatile Positions archivedThere = Positions.NONE;

  /** What it has just said that its volumes cover, on either of its disks. */
  volatile Positions shelvedThere = Positions.NONE;

  /** The positions whose causes it could not supply, when it last spoke. */
  volatile Positions causesLostThere = Positions.NONE;

  /** Up to where it can tell which entries caused an intent. */
  volatile long knownThere;

  TrailRescue(
      Disk data, int lane, Archivist archivist, CauseFinder onDataDisk, CauseFinder onBothDisks) {
    this.data = data;
    this.lane = lane;
    this.archivist = archivist;
    this.onDataDisk = onDataDisk;
    this.onBothDisks = onBothDisks;
  }

  /** Stops counting on the other site, which has fallen silent. */
  void forgetPeer() {
    archivedThere = Positions.NONE;
    shelvedThere = Positions.NONE;
  }

  /** Throws if a segment would go on the other site's word before that has told its causes. */
  void requireTold(long last) throws IOException {
    if (onDataDisk.completeThrough() < last && last <= knownThere) {
      throw new IOException("the other site has yet to say which of its entries caused orders");
    }
  }

  /** Throws unless what a segment holds of the trail is now safe without it. */
  synchronized void save(long first, long last, Archivist.Batches batches, boolean archived)
      throws IOException {
    CauseFinder finder = archived ? onBothDisks : onDataDisk;
    try {
      requireTold(last);
      archivist.useLastRoom(!Positions.of(first, last).within(causesLostThere).isEmpty());
      if (!archivedHere.covers(first, last)) {
        archivist.mend(batches);
      }
      archivist.saveCauses(first, last, batches, finder);
    } catch (IOException e) {
      if (!archivedThere.plus(shelvedThere).covers(first, last)) {
        throw e;
      }
    } finally {
      shed();
    }
  }

  /**
   * A second copy of the trail is not worth a log without room, and is fetched again later. Only
   * the other site's archive counts, or each site could delete its copy on the other's word.
   */
  private void shed() throws IOException {
    for (Kind kind : Kind.values()) {
      for (Shelved volume : TrailFileName.list(List.of(data), lane, kind)) {
        Disk.Space space = data.space();
        if (space.freeBytes() >= space.totalBytes() / 4) {
          return;
        } else if (archivedThere.covers(volume.spine().first(), volume.spine().last())) {
          data.delete(volume.spine().name());
        }
      }
    }
  }
}
