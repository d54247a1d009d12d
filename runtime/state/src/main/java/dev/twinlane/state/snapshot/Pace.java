package dev.twinlane.state.snapshot;

/** Spaces out steps so that they average a number of bytes a second. */
final class Pace {
  /** Looking at bytes without writing or sending them may go this many times faster. */
  static final int SCAN_SPEEDUP = 8;

  /** A step that starts this late does not delay the next, as timers are coarse. */
  private static final long SLACK_NS = 5_000_000;

  private final double nsPerByte;
  private long readyNs;

  Pace(long bytesPerSecond) {
    nsPerByte = 1e9 / bytesPerSecond;
  }

  /** Returns when the next step may start. */
  long readyNs() {
    return readyNs;
  }

  /** Accounts for a step. One that started early leaves no debt for that. */
  void charge(long startedNs, long scannedBytes, long movedBytes) {
    long fromNs = Math.min(startedNs, Math.max(readyNs, startedNs - SLACK_NS));
    readyNs = fromNs + (long) (nsPerByte * Math.max(movedBytes, scannedBytes / SCAN_SPEEDUP));
  }
}
