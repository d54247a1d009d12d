package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.log.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Fills the files of coming segments with zeros, so that a sync has no file size to update.
 *
 * <p>Those writes delay the log's own, the more the busier it is. So a stock of spares is made
 * while no order waits, kept up while the log is quiet, and spent while it is busy. With no stock,
 * the next spare is spread over three quarters of the current segment's use.
 */
final class SpareSegments implements Job {
  private static final long MIN_GAP_NS = 1_000_000;
  private static final long RETRY_NS = 500_000_000;

  /** The log is busy while it grows by more than this within a window: 8 MB a second. */
  private static final long BUSY_BYTES = 800_000;

  private static final long WINDOW_NS = 100_000_000;

  /** A disk on which pieces take this long has few operations to give, and the log needs them. */
  private static final long SLOW_PIECE_NS = 10_000_000;

  private static final int SLOW_DISK_SHARE = 20;

  /** The stock takes at most this share of the disk's room. */
  private static final int ROOM_SHARE = 8;

  private final Environment environment;
  private final Disk disk;
  private final Background background;
  private final String name;
  private final int targetBytes;
  private final int pieceBytes;
  private final ArrayDeque<String> ready = new ArrayDeque<>();
  private @Nullable ByteBuffer zeros;
  private int wanted = 1;
  private boolean idle;
  private long serial;
  private long filledBytes;
  private long earnedBytes;
  private long windowBytes;
  private long windowEndNs;
  private long busyUntilNs;
  private long nextWriteNs;
  private long lastTookNs;
  private boolean working;
  private boolean mayExist = true;

  // The job's results.
  private boolean failed;
  private long tookNs;

  SpareSegments(Environment environment, String prefix, Limits limits) throws IOException {
    this.environment = environment;
    this.name = prefix + ".spare";
    this.disk = environment.disk();
    this.background = environment.background(prefix + "-spare");
    this.targetBytes = limits.segmentBytes;
    this.pieceBytes = Limits.blocks(Math.min(limits.segmentBytes, 256 << 10));
    for (String found : disk.list()) {
      if (found.matches(prefix + "\\.spare-\\d{1,18}")) {
        serial = Math.max(serial, Long.parseLong(found.substring(name.length() + 1)) + 1);
        adopt(found);
      }
    }
  }

  /** A backup of a running node may have caught a spare as it became a segment. */
  private void adopt(String found) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(Disk.BLOCK_BYTES);
    try (DiskFile file = disk.open(found)) {
      file.read(0, start);
      if (file.size() >= targetBytes && start.flip().equals(ByteBuffer.allocate(start.limit()))) {
        ready.add(found);
        return;
      }
    }
    disk.delete(found);
  }

  /** See {@link dev.twinlane.log.ReplicatedLog#prepare}. */
  void prepare(int segments, boolean noOrderWaits) {
    wanted = Math.max(1, segments);
    idle = noOrderWaits;
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  /** Returns the name of a spare, which the caller must rename. */
  String take() {
    return ready.remove();
  }

  void onWritten(int bytes) {
    windowBytes += bytes;
    earnedBytes = Math.min(earnedBytes + bytes + bytes / 3, 2L * pieceBytes);
  }

  /** Writes a piece if one is due, given how much of a prepared segment is used up. */
  long poll(long nowNs, long usedBytes, long roomBytes) {
    busyUntilNs = windowBytes > BUSY_BYTES ? nowNs + 2 * WINDOW_NS : busyUntilNs;
    if (nowNs >= windowEndNs) {
      windowEndNs = nowNs + WINDOW_NS;
      windowBytes = 0;
    }
    if (working) {
      return Long.MAX_VALUE;
    } else if (ready.size() > 1 && roomBytes < (long) ready.size() * targetBytes) {
      delete(ready.removeLast());
    } else if (roomBytes == 0 && mayExist) {
      giveUp();
    } else if (roomBytes >= targetBytes - filledBytes && pieceIsDue(nowNs, usedBytes, roomBytes)) {
      if (nowNs < nextWriteNs) {
        return nextWriteNs;
      }
      working = true;
      mayExist = true;
      earnedBytes = Math.max(0, earnedBytes - pieceBytes);
      nextWriteNs = nowNs + MIN_GAP_NS;
      background.submit(this);
    }
    return Long.MAX_VALUE;
  }

  private boolean pieceIsDue(long nowNs, long usedBytes, long roomBytes) {
    if (ready.isEmpty() && filledBytes <= usedBytes + usedBytes / 3) {
      return true;
    }
    long most = Math.min(wanted, roomBytes / ROOM_SHARE / targetBytes);
    return most > 1
        && ready.size() < most
        && nowNs >= busyUntilNs
        && (idle || earnedBytes >= pieceBytes);
  }

  @Override
  public void run() {
    if (zeros == null) {
      zeros = Disk.alignedBuffer(pieceBytes);
    }
    long startNs = environment.nowNs();
    failed = false;
    try (DiskFile file = disk.openDirect(name)) {
      file.writeGently(filledBytes, zeros.clear());
      tookNs = environment.nowNs() - startNs;
      if (filledBytes + pieceBytes >= targetBytes) {
        file.truncate(filledBytes + pieceBytes);
        file.sync();
        disk.rename(name, name + "-" + serial);
      }
    } catch (IOException e) {
      // Another program may just have filled the disk. The log can do without a spare.
      failed = true;
    }
  }

  @Override
  public void done() {
    working = false;
    filledBytes += pieceBytes;
    long restNs = Math.min(tookNs, lastTookNs);
    lastTookNs = tookNs;
    if (failed) {
      nextWriteNs += RETRY_NS;
      giveUp();
    } else if (filledBytes >= targetBytes) {
      ready.add(name + "-" + serial++);
      filledBytes = 0;
    } else if (restNs > SLOW_PIECE_NS) {
      nextWriteNs += SLOW_DISK_SHARE * restNs;
    }
  }

  /** Returns an unfinished file's space to a disk that is low. */
  private void giveUp() {
    mayExist = false;
    filledBytes = 0;
    delete(name);
  }

  private void delete(String file) {
    working = true;
    Jobs.submit(background, () -> disk.delete(file), () -> working = false);
  }
}
