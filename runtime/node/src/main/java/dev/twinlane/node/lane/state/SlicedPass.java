package dev.twinlane.node.lane.state;

import java.util.List;

/**
 * Paces a recurring pass over a lane's strategies, so that ticks never wait for more than a short
 * slice of it. A large lane's pass takes longer instead of taking more of the thread.
 */
public final class SlicedPass {
  private static final int SLICE = 32;

  /** A lane of more slices than this has its pass drawn out. */
  private static final int SLICES_A_PERIOD = 8;

  /** About ten times as long as a look at the strategies of one period takes. */
  private static final long REST_NS = 1_500_000;

  private final long periodNs;
  private long takenNs;

  private long passNs;
  private int from;
  private int count;

  /**
   * Returns how long to rest after work for so many strategies that cannot be sliced, so that it
   * takes a bounded share of its thread. A small lane needs no rest.
   */
  public static long restAfterNs(int strategies) {
    return strategies / (SLICE * SLICES_A_PERIOD) * REST_NS;
  }

  public SlicedPass(long periodNs) {
    this.periodNs = periodNs;
  }

  /**
   * Moves on to the strategies that are due, and returns how many they are. A lane that is polled
   * seldom is idle, and gets several slices at once.
   */
  public int advance(int strategies, long nowNs) {
    int slices = Math.max(1, (strategies + SLICE - 1) / SLICE);
    long gapNs = periodNs / Math.min(slices, SLICES_A_PERIOD);
    long due = Math.min(Math.min(slices, SLICES_A_PERIOD), (nowNs - takenNs) / gapNs);
    if (due == 0) {
      return 0;
    }
    passNs = Math.min(nowNs - takenNs, 2 * periodNs) * slices / due;
    takenNs = nowNs;
    from = strategies == 0 ? 0 : (from + count) % strategies;
    count = (int) Math.min(strategies, due * SLICE);
    return count;
  }

  /** Returns one of those that are due. */
  public <T> T get(List<T> strategies, int index) {
    return strategies.get((from + index) % strategies.size());
  }

  /** Returns how long a whole pass takes at the pace of the last step, leaving out any pause. */
  public long passNs() {
    return passNs;
  }

  /** Returns by when it must be advanced again, to keep its pace. */
  public long deadlineNs() {
    return takenNs + periodNs;
  }
}
