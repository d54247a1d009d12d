package dev.twinlane.state.snapshot;

/** Spaces out steps so that they average a number of bytes a second. Threads may share one. */
public final class Pace {
  /** Looking at bytes without writing or sending them may go this many times faster. */
  static final int SCAN_SPEEDUP = 8;

  /** A step that starts this late does not delay the next, as timers are coarse. */
  private static final long SLACK_NS = 5_000_000;

  private final double nsPerByte;
  private long readyNs;

  public Pace(long bytesPerSecond) {
    nsPerByte = 1e9 / bytesPerSecond;
  }

  /** Returns when the next step may start. */
  synchronized long readyNs() {
    return readyNs;
  }

  /** Accounts for a step. One that started early leaves no debt for that. */
  synchronized void charge(long startedNs, long scannedBytes, long movedBytes) {
    long fromNs = Math.min(startedNs, Math.max(readyNs, startedNs - SLACK_NS));
    readyNs = fromNs + costNs(scannedBytes, movedBytes);
  }

  /** Accounts for a step that others may have run beside. */
  synchronized void add(long startedNs, long scannedBytes, long movedBytes) {
    readyNs = Math.max(readyNs, startedNs - SLACK_NS) + costNs(scannedBytes, movedBytes);
  }

  private long costNs(long scannedBytes, long movedBytes) {
    return (long) (nsPerByte * Math.max(movedBytes, scannedBytes / SCAN_SPEEDUP));
  }
}
