package dev.twinlane.log;

import dev.twinlane.io.Disk;

/** Times and sizes, all derived from the {@link LogConfig}. */
public final class Limits {
  /** How long a detour by the witness is kept up once it has helped: stalls seldom come alone. */
  static final long HEDGE_HOLD_NS = 1_000_000_000L;

  /**
   * The memory tail takes its room in arrays of this size, which a node's JVM puts straight among
   * its old objects. Only a full collection frees those, so short-lived buffers must be smaller.
   */
  public static final int SLAB_BYTES = 4 << 20;

  public final long timeoutNs;
  final long heartbeatNs;
  public final int segmentBytes;
  public final int memoryBytes;

  /** How many lanes share the data disk, and the archive. */
  public final int lanesPerDisk;

  /** The size of a piece of the memory tail, and of a frame of batches. */
  public final int chunkBytes;

  /** The most that one disk read takes, or a group commit that is not behind. */
  public final int transferBytes;

  /** The most that is sent to one peer ahead of that peer's syncs, or for one pull. */
  public final int windowBytes;

  /** With this much in a link's queue, no batches are added to it. */
  final int queuedBytes;

  /** To pack this much takes less than another thread may wait for a core. */
  final int packedInLineBytes;

  public Limits(long timeoutNs, int segmentBytes, int memoryBytes, int lanesPerDisk) {
    this.lanesPerDisk = lanesPerDisk;
    this.timeoutNs = timeoutNs;
    this.heartbeatNs = timeoutNs / 10;
    this.segmentBytes = segmentBytes;
    this.memoryBytes = memoryBytes;
    this.chunkBytes = Math.max(1 << 10, Math.min(memoryBytes / 8, 256 << 10));
    this.transferBytes = blocks(Math.max(16 << 10, Math.min(memoryBytes / 8, 1 << 20)));
    this.windowBytes = Math.max(64 << 10, Math.min(memoryBytes / 8, 8 << 20));
    this.packedInLineBytes = chunkBytes / 4;
    this.queuedBytes = Math.max(64 << 10, chunkBytes);
  }

  /** Returns the next time on the grid that lets one wake-up serve all that is periodic. */
  long nextHeartbeatNs(long nowNs) {
    return nowNs - nowNs % heartbeatNs + heartbeatNs;
  }

  /** Returns whether one disk is so much slower than another that it should not be elected. */
  boolean slowerDisk(long diskNs, long thanNs) {
    return diskNs > timeoutNs / 4 + 4 * thanNs;
  }

  /** Rounds up to whole disk blocks. */
  public static int blocks(int bytes) {
    return (bytes + Disk.BLOCK_BYTES - 1) & -Disk.BLOCK_BYTES;
  }
}
