package dev.twinlane.log;

import dev.twinlane.io.Disk;
import java.util.List;

/** Reads a lane's whole committed log from stopped members' directories. */
public final class History {
  private History() {}

  /**
   * Returns the batches from position 1 to {@code commitPosition}, taking each from whichever
   * directory has a sound copy. Throws {@link MalformedException} on reaching one that none has.
   *
   * @param disks data and archive directories of both sites; the first is a data directory whose
   *     member reported {@code commitPosition}
   */
  public static Iterable<Batch> read(List<Disk> disks, long commitPosition) {
    throw new UnsupportedOperationException();
  }
}
