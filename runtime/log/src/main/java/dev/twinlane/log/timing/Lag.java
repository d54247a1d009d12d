package dev.twinlane.log.timing;

/** Times requests that are numbered in rising order, and answered in that order. */
public final class Lag {
  /** With this many unanswered, later requests go untimed: the oldest says enough. */
  private static final int MOST_TIMED = 256;

  /** How long the last answer stands for a part that has been asked nothing since. */
  private static final long REMEMBERED_NS = 1_000_000_000L;

  private final long[] numbers = new long[MOST_TIMED];
  private final long[] askedNs = new long[MOST_TIMED];
  private int oldest;
  private int count;
  private long highest;
  private long tookNs;
  private long answeredNs;

  /** Notes a request, unless its number has been asked before. */
  public void ask(long number, long nowNs) {
    if (number > highest && count < MOST_TIMED) {
      int slot = (oldest + count++) % MOST_TIMED;
      numbers[slot] = number;
      askedNs[slot] = nowNs;
      highest = number;
    }
  }

  /** Notes the answer to every request up to a number. */
  public void answer(long number, long nowNs) {
    while (count > 0 && numbers[oldest] <= number) {
      tookNs = Math.max(0, nowNs - askedNs[oldest]);
      answeredNs = nowNs;
      oldest = (oldest + 1) % MOST_TIMED;
      count--;
    }
  }

  /** Gives up the requests above a number, which will not be answered. */
  public void withdrawAbove(long number) {
    while (count > 0 && numbers[(oldest + count - 1) % MOST_TIMED] > number) {
      count--;
    }
    highest = Math.min(highest, number);
  }

  /** Does not count a time in which the asker could not have heard an answer. */
  public void excuse(long pauseNs) {
    for (int i = 0; i < count; i++) {
      askedNs[(oldest + i) % MOST_TIMED] += pauseNs;
    }
  }

  /** Returns how long the oldest unanswered request has waited, or 0. */
  public long waitNs(long nowNs) {
    return count == 0 ? 0 : Math.max(0, nowNs - askedNs[oldest]);
  }

  /** Returns how long the last answer took. */
  public long tookNs(long nowNs) {
    return count == 0 && nowNs - answeredNs > REMEMBERED_NS ? 0 : tookNs;
  }

  /** Returns how long an answer takes now, which grows for as long as a stall lasts. */
  public long ns(long nowNs) {
    return Math.max(tookNs(nowNs), waitNs(nowNs));
  }
}
