package dev.twinlane.node.venue;

import dev.twinlane.io.Environment;

/**
 * Estimates the venue's time from this machine's monotonic clock, and notices when that clock has
 * stood still, as it does while a virtual machine is suspended.
 *
 * <p>A worker is suspended for 3 s, wakes, and reads the ticks that came meanwhile. By its own
 * clock no time has passed, so they look fresh and its lease looks valid. Two things can give that
 * away: the wall clock has moved further, or somebody reports a later time than the estimate
 * allows. Either voids all that was timed before. Neither is believed beyond that, so a wall clock
 * that jumps only makes orders wait for the next echo.
 */
public final class VenueClock {
  /**
   * Pings are at most this far apart. Drift within it, under 3 ms, is left to the margin of age.
   */
  static final long FRESH_NS = 25_000_000;

  /** Covers the wall clock's whole milliseconds. */
  private static final long TOLERANCE_NS = 2_000_000;

  private final Environment environment;
  private long wallMs;
  private long wallReadNs;
  private long offsetNs;
  private long pingedNs;
  private long lastEchoNs;
  private boolean measured;
  private boolean everMeasured;
  private long doubtedNs;
  private long newestReportedNs;
  private long reportedOffsetNs;
  private boolean reportUnchecked;
  private long estimateNs;
  private long estimatedAtNs;

  public VenueClock(Environment environment) {
    this.environment = environment;
    wallReadNs = environment.nowNs();
    wallMs = environment.wallClockMs();
  }

  /**
   * Returns the latest time on the venue's clock at which an order sent now should arrive: the last
   * ping's arrival, plus the time since it was sent. A late echo cannot make this too early, and
   * drift cannot add up, because each echo starts afresh.
   */
  public long arrivalTimeNs(long nowNs) {
    return nowNs + offsetNs;
  }

  /**
   * Returns the venue's time for telling people how old something is. Until the first echo, only
   * the wall clock and the log node can say, so no order may be timed by this.
   */
  public long presentNs() {
    long nowNs = environment.nowNs();
    long leastNs = newestReportedNs == 0 ? 0 : nowNs + reportedOffsetNs;
    long toldNs = Math.max(leastNs, estimateNs == 0 ? 0 : estimateNs + (nowNs - estimatedAtNs));
    return everMeasured ? arrivalTimeNs(nowNs) : Math.max(environment.wallClockNs(), toldNs);
  }

  /** Takes a log node's estimate of the venue's time, or 0. Only {@link #presentNs} goes by it. */
  public void onEstimate(long timeNs) {
    if (timeNs != 0) {
      estimateNs = timeNs;
      estimatedAtNs = environment.nowNs();
    }
  }

  /** Returns a time that the venue's clock had reached at a reading, however slow the links are. */
  public long reachedNs(long readingNs) {
    return readingNs + Math.min(offsetNs, reportedOffsetNs);
  }

  /** Like {@link #arrivalTimeNs}, were this clock as slow as it may be since the last ping. */
  public long latestArrivalNs(long nowNs) {
    return arrivalTimeNs(nowNs) + driftNs(Math.max(0, nowNs - pingedNs - FRESH_NS));
  }

  /** A ping that left at {@code sentNs} on this clock arrived at {@code timeNs} on the venue's. */
  public void onEcho(long sentNs, long timeNs) {
    lastEchoNs = timeNs;
    onReported(timeNs);
    check();
    if (sentNs > doubtedNs) {
      offsetNs = timeNs - sentNs;
      pingedNs = sentNs;
      measured = true;
      everMeasured = true;
    }
  }

  /** Returns the time on the venue's clock in its last echo, or 0. */
  public long lastEchoNs() {
    return lastEchoNs;
  }

  /** The venue's clock is known to have reached a time. */
  public void onReported(long timeNs) {
    if (timeNs > newestReportedNs) {
      newestReportedNs = timeNs;
      reportedOffsetNs = timeNs - environment.nowNs();
      reportUnchecked = true;
    }
  }

  /** Forgets the venue's clock, which may have started anew. */
  public void reset() {
    measured = false;
    newestReportedNs = 0;
    lastEchoNs = 0;
  }

  /** Returns whether the estimate holds, and the clock has run without a stop since a reading. */
  public boolean soundSince(long readingNs) {
    check();
    return measured && readingNs > doubtedNs;
  }

  private void check() {
    // The thread may lose its core between any two readings, so two enclose that of the wall clock.
    long nowNs = environment.nowNs();
    long newWallMs = environment.wallClockMs();
    boolean stood = isBeyond(newWallMs, nowNs) && isBeyond(newWallMs, environment.nowNs());
    wallMs = newWallMs;
    wallReadNs = nowNs;
    if (measured && reportUnchecked) {
      reportUnchecked = false;
      stood |= newestReportedNs > arrivalTimeNs(nowNs) + toleranceNs(nowNs - pingedNs);
    }
    if (stood) {
      doubtedNs = nowNs;
      measured = false;
    }
  }

  /** Returns whether the wall clock has moved further than this one, since it was last read. */
  private boolean isBeyond(long newWallMs, long nowNs) {
    long sinceReadNs = nowNs - wallReadNs;
    return newWallMs - wallMs > (sinceReadNs + toleranceNs(sinceReadNs)) / 1_000_000;
  }

  private static long toleranceNs(long elapsedNs) {
    return TOLERANCE_NS + driftNs(elapsedNs);
  }

  /** This clock may run a tenth slower than another, which a lease allows for too. */
  private static long driftNs(long elapsedNs) {
    return elapsedNs / 9;
  }
}
