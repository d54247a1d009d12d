package dev.twinlane.node.worker.replay;

/** The greatest of the values seen in the last one to two seconds. */
final class RecentPeak {
  private static final long SECOND_NS = 1_000_000_000;

  private long second;
  private long present;
  private long previous;

  void add(long value, long nowNs) {
    turn(nowNs);
    present = Math.max(present, value);
  }

  long get(long nowNs) {
    turn(nowNs);
    return Math.max(present, previous);
  }

  private void turn(long nowNs) {
    long now = nowNs / SECOND_NS;
    if (now != second) {
      previous = now == second + 1 ? present : 0;
      present = 0;
      second = now;
    }
  }
}
