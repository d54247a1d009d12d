package dev.twinlane.log.store;

/**
 * How fast a leader makes the log grow, in the packed form that the witness stores. What a member
 * only catches up on does not count.
 */
public final class GrowthMeter {
  private static final long WINDOW_NS = 2_000_000_000L;

  private long startNs;
  private long bytes;
  private long sampledBytes;
  private long sampledPackedBytes;
  private long bytesPerSecond;
  private long busiestBytesPerSecond;

  public long bytesPerSecond() {
    return bytesPerSecond;
  }

  /** Returns the highest rate in this life of the process. */
  public long busiestBytesPerSecond() {
    return busiestBytesPerSecond;
  }

  void add(int more) {
    bytes += more;
  }

  /** Takes one batch's size at a site and at the witness. */
  public void sample(int size, int packedSize) {
    sampledBytes += size;
    sampledPackedBytes += packedSize;
  }

  void poll(long nowNs) {
    if (nowNs - startNs >= WINDOW_NS) {
      double packedShare = sampledBytes == 0 ? 1 : (double) sampledPackedBytes / sampledBytes;
      bytesPerSecond = (long) (packedShare * bytes * 1e9 / (nowNs - startNs));
      busiestBytesPerSecond = Math.max(busiestBytesPerSecond, bytesPerSecond);
      startNs = nowNs;
      bytes = 0;
      sampledBytes = 0;
      sampledPackedBytes = 0;
    }
  }
}
