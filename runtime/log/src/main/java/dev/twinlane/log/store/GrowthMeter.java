package dev.twinlane.log.store;

/** How fast a leader makes the log grow. What a member only catches up on does not count. */
public final class GrowthMeter {
  private static final long WINDOW_NS = 2_000_000_000L;

  private long startNs;
  private long bytes;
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

  void poll(long nowNs) {
    if (nowNs - startNs >= WINDOW_NS) {
      bytesPerSecond = (long) (bytes * 1e9 / (nowNs - startNs));
      busiestBytesPerSecond = Math.max(busiestBytesPerSecond, bytesPerSecond);
      startNs = nowNs;
      bytes = 0;
    }
  }
}
