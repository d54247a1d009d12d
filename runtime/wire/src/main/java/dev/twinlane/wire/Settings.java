package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;

/**
 * What an operator can tune. Every node of a cluster uses the same values.
 *
 * @param failureTimeoutMs how long a silent peer is trusted; heartbeats and leases derive from it
 * @param segmentBytes the size of one log file
 * @param logMemoryBytes how much of each lane's newest log is served from memory
 * @param witnessQuotaBytes the most that the witness stores, over all lanes
 * @param archiveRetentionMs how long trimmed log stays in the archive
 * @param archiveLimitBytes the most trimmed log that one log node's archive holds
 * @param snapshotIntervalMs how often each replica takes a snapshot
 * @param snapshotBytesPerSecond the pace at which one worker writes, or sends, snapshots
 * @param streamFramesPerSecond the most frames that one lane sends to its emitting workers
 * @param spin whether a thread that has a core to itself spins when idle. Others always block.
 */
public record Settings(
    long failureTimeoutMs,
    int segmentBytes,
    int logMemoryBytes,
    long witnessQuotaBytes,
    long archiveRetentionMs,
    long archiveLimitBytes,
    long snapshotIntervalMs,
    long snapshotBytesPerSecond,
    int streamFramesPerSecond,
    boolean spin) {
  /**
   * More than a lane's thread can send, so with one log node a site {@code stream_rate} is off by
   * default. At 4,000 it cut a tunnel's share of a log node's core from 80% to 33%, with 4 workers
   * and 2 lanes, and left p50 as it was (4.37 ms against 4.41). It is off because spacing frames
   * costs latency on a network that does not need it. Set it where many workers make the network
   * queue packets. See journal/many-machines.md.
   */
  public static final int MAX_STREAM_RATE = 1_000_000;

  /**
   * A quota or limit beyond any disk, so that only the disk's own size counts. So {@code
   * witness_quota} and {@code archive_limit} are off by default. They leave room for others, a gain
   * that was not measured, but shorten the outage that the witness outlasts and the history that is
   * kept. Set them on a disk that is shared, or that reports no size. See
   * journal/bugs/bugs-disks.md.
   */
  public static final long WHOLE_DISK = 1L << 50;

  public static final Settings DEFAULTS =
      new Settings(
          40,
          64 << 20,
          64 << 20,
          WHOLE_DISK,
          7 * 86_400_000L,
          WHOLE_DISK,
          300_000,
          100 << 20,
          MAX_STREAM_RATE,
          true);

  /** The most that keeps a lease, and so a cut-off side's last order, well within 3 s. */
  public static final long MAX_FAILURE_TIMEOUT_MS = 1_500;

  private static final int LARGE_STREAM_RATE = 8000;
  private static final int MOST_MEMORY_FACTOR = 4;

  /** Larger defaults leave a log node no more in memory than this many lanes usually keep. */
  private static final int LANES_IN_MEMORY = 8;

  private static final long LONGEST_LEASE_NS = 1_500_000_000L;

  /** A replica that is no further behind than this is ready under any settings. */
  public static final long MIN_READY_LAG_NS = 100_000_000L;

  public Settings {
    if (failureTimeoutMs < 20 || failureTimeoutMs > MAX_FAILURE_TIMEOUT_MS) {
      throw new BadInputException(
          "the failure timeout must be from 20ms to " + MAX_FAILURE_TIMEOUT_MS + "ms");
    }
    atLeast("segmentBytes", segmentBytes, 1);
    atLeast("logMemoryBytes", logMemoryBytes, 1);
    atLeast("witnessQuotaBytes", witnessQuotaBytes, 1);
    atLeast("archiveRetentionMs", archiveRetentionMs, 0);
    atLeast("archiveLimitBytes", archiveLimitBytes, 1);
    atLeast("snapshotIntervalMs", snapshotIntervalMs, 1);
    atLeast("snapshotBytesPerSecond", snapshotBytesPerSecond, 1);
    atLeast("streamFramesPerSecond", streamFramesPerSecond, 1);
  }

  public Settings withFailureTimeoutMs(long timeoutMs) {
    return new Settings(
        timeoutMs,
        segmentBytes,
        logMemoryBytes,
        witnessQuotaBytes,
        archiveRetentionMs,
        archiveLimitBytes,
        snapshotIntervalMs,
        snapshotBytesPerSecond,
        streamFramesPerSecond,
        spin);
  }

  /**
   * Returns these defaults for a cluster's size. More log nodes mean a faster feed, of which each
   * must hold as many seconds, and more links on which frames can queue. See journal/next-size.md.
   */
  public Settings sizedFor(int logNodesPerSite, int lanes) {
    int affordable = Math.min(MOST_MEMORY_FACTOR, LANES_IN_MEMORY * logNodesPerSite / lanes);
    return new Settings(
        failureTimeoutMs,
        segmentBytes,
        logMemoryBytes * Math.max(1, Math.min(logNodesPerSite, affordable)),
        witnessQuotaBytes,
        archiveRetentionMs,
        archiveLimitBytes,
        snapshotIntervalMs,
        snapshotBytesPerSecond,
        logNodesPerSite > 1 ? LARGE_STREAM_RATE : streamFramesPerSecond,
        spin);
  }

  public long failureTimeoutNs() {
    return failureTimeoutMs * 1_000_000;
  }

  /** Returns how long a lease usually runs from when it was asked for. */
  public long leaseNs() {
    return failureTimeoutNs();
  }

  /** Returns the most that a lease grows to while the log is slow. P5 allows 3 s. */
  public long longestLeaseNs() {
    return Math.max(leaseNs(), LONGEST_LEASE_NS);
  }

  /** Returns the longest that log time stands still between two clock entries of a sound feed. */
  public long clockGapNs() {
    return 5_000_000 + failureTimeoutNs() / 10;
  }

  /** Returns how often leases are renewed and the exchange's echo is asked for. */
  public long renewalNs() {
    return failureTimeoutNs() / 4;
  }

  /** Returns how far behind a replica, or an input, may be and still be fit to trade on. */
  public long readyLagNs() {
    return Math.max(MIN_READY_LAG_NS, failureTimeoutNs());
  }

  private static void atLeast(String name, long value, long lowest) {
    if (value < lowest) {
      throw new BadInputException(name + " must be at least " + lowest);
    }
  }
}
