package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.log.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fills the next segment's file with zeros ahead of time, so that a sync has no file size to
 * update. It writes small pieces, spread over three quarters of the current segment's use.
 */
final class SpareSegment implements Job {
  private static final long MIN_GAP_NS = 1_000_000;
  private static final long RETRY_NS = 500_000_000;

  final String name;

  private final Disk disk;
  private final Background background;
  private final int targetBytes;
  private final int pieceBytes;
  private @Nullable ByteBuffer zeros;
  private long filledBytes;
  private long nextWriteNs;
  private boolean busy;
  private boolean failed;
  private boolean mayExist = true;

  SpareSegment(Environment environment, String prefix, Limits limits) {
    this.name = prefix + ".spare";
    this.disk = environment.disk();
    this.background = environment.background(prefix + "-spare");
    this.targetBytes = limits.segmentBytes;
    this.pieceBytes = Limits.blocks(Math.min(limits.segmentBytes, 256 << 10));
  }

  boolean ready() {
    return !busy && filledBytes >= targetBytes;
  }

  /** Notes that the file has become a segment. */
  void used() {
    filledBytes = 0;
  }

  /** Writes a piece if one is due, given how much of a prepared segment is used up. */
  long poll(long nowNs, long usedBytes, long roomBytes) {
    if (!busy && roomBytes == 0 && mayExist && !ready()) {
      giveUp();
    }
    if (busy
        || ready()
        || filledBytes > usedBytes + usedBytes / 3
        || roomBytes < targetBytes - filledBytes) {
      return Long.MAX_VALUE;
    }
    if (nowNs < nextWriteNs) {
      return nextWriteNs;
    }
    busy = true;
    mayExist = true;
    nextWriteNs = nowNs + MIN_GAP_NS;
    background.submit(this);
    return Long.MAX_VALUE;
  }

  @Override
  public void run() {
    if (zeros == null) {
      zeros = Disk.alignedBuffer(pieceBytes);
    }
    try (DiskFile file = disk.openDirect(name)) {
      file.writeGently(filledBytes, zeros.clear());
      if (filledBytes + pieceBytes >= targetBytes) {
        file.truncate(filledBytes + pieceBytes);
        file.sync();
      }
    } catch (IOException e) {
      // Another program may just have filled the disk. The log can do without a spare.
      failed = true;
    }
  }

  @Override
  public void done() {
    busy = false;
    filledBytes += pieceBytes;
    if (failed) {
      failed = false;
      nextWriteNs += RETRY_NS;
      giveUp();
    }
  }

  /** Returns an unfinished file's space to a disk that is low. */
  private void giveUp() {
    busy = true;
    mayExist = false;
    filledBytes = 0;
    Jobs.submit(background, () -> disk.delete(name), () -> busy = false);
  }
}
