package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What this member has synced, noted off the data disk in a place that a reboot clears. A disk that
 * holds all of it is the one that the member last used here. It does not exist while recovering.
 * After start-up only the writer's thread uses it, after each sync and before that sync is
 * reported.
 */
public final class SyncCounter {
  private static final int BYTES = 4 * Long.BYTES;

  private final Disk scratch;
  private final String name;
  private final ByteBuffer bytes = ByteBuffer.allocate(BYTES);
  private final CRC32C crc = new CRC32C();
  private @Nullable DiskFile file;
  private long ballot;
  private long position;
  private long term;

  SyncCounter(Disk scratch, String prefix) {
    this.scratch = scratch;
    this.name = prefix + ".counter1";
  }

  /** Returns what the member's last life noted. */
  public Optional<Reading> read() throws IOException {
    if (!scratch.exists(name)) {
      return Optional.empty();
    }
    try (DiskFile old = scratch.open(name)) {
      boolean sound = old.read(0, bytes.clear()) == BYTES && bytes.getLong(24) == checksum();
      return sound
          ? Optional.of(new Reading(bytes.getLong(0), bytes.getLong(8), bytes.getLong(16)))
          : Optional.empty();
    }
  }

  public void remove() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
    invalidate();
  }

  /** Takes the counter from the next life. Any thread may call it, before it stops the node. */
  public void invalidate() throws IOException {
    scratch.delete(name);
  }

  /**
   * Starts to keep the counter, once the disk is known to be current. Scratch space that was
   * cleared meanwhile keeps none, so the next life hears both others, as after a reboot.
   */
  public void enable() throws IOException {
    try {
      file = scratch.open(name);
    } catch (IOException failure) {
      if (Disk.isMissing(failure)) {
        return;
      }
      throw failure;
    }
    write();
  }

  public void ballotSynced(long serial) throws IOException {
    ballot = serial;
    write();
  }

  public void logSynced(long lastPosition, long lastTerm) throws IOException {
    position = lastPosition;
    term = lastTerm;
    write();
  }

  /** Stops counting the batches that a new segment is about to override. */
  void beforeCreating(Segment segment) throws IOException {
    if (position >= segment.first) {
      logSynced(segment.first - 1, segment.previousTerm);
    }
  }

  private void write() throws IOException {
    if (file != null) {
      bytes.clear().putLong(ballot).putLong(position).putLong(term);
      file.write(0, bytes.putLong(checksum()).flip());
    }
  }

  private long checksum() {
    crc.reset();
    crc.update(bytes.array(), 0, BYTES - Long.BYTES);
    return crc.getValue();
  }

  public record Reading(long ballot, long position, long term) {}
}
