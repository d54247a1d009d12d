package dev.twinlane.gateway.session;

/**
 * Judges how long market data took to reach this site against what is usual here, so that neither
 * the distance nor a difference between the clocks counts. It outlives a connection.
 */
final class Lateness {
  /** Half of the usual age limit. */
  private static final long LATE_NS = 250_000_000L;

  /** Telling every quote anew takes time, so it must not happen at each wobble around the limit. */
  private static final long CAUGHT_UP_NS = 100_000_000L;

  /** What no new connection has mended within this time is the usual delay from then on. */
  private static final long RESIGNED_NS = 10 * Connection.SECOND_NS;

  /** The clocks may drift apart by one part in this. */
  private static final long DRIFT = 1000;

  private final ByOneClock byVenueTime = new ByOneClock();
  private final ByOneClock byMonotonicTime = new ByOneClock();

  /**
   * Data is late only if both clocks say so. This site's idea of the venue's time lags while the
   * gateway or the handler stands still, which would make the usual delay seem too short. The
   * monotonic clock never lags, but it may run fast.
   */
  boolean isLate(long sentNs, long venueTimeNs, long nowNs) {
    boolean lateByVenueTime = byVenueTime.isLate(venueTimeNs - sentNs, nowNs);
    boolean lateByMonotonicTime = byMonotonicTime.isLate(nowNs - sentNs, nowNs);
    return lateByVenueTime && lateByMonotonicTime;
  }

  private static final class ByOneClock {
    private long leastNs = Long.MAX_VALUE / 2;
    private long leastAtNs;
    private long lateSinceNs;
    private boolean late;

    boolean isLate(long delayNs, long nowNs) {
      long usualNs = leastNs + (nowNs - leastAtNs) / DRIFT;
      lateSinceNs = late ? lateSinceNs : nowNs;
      late = delayNs - usualNs > (late ? CAUGHT_UP_NS : LATE_NS);
      if (delayNs <= usualNs || nowNs - lateSinceNs > RESIGNED_NS) {
        leastNs = delayNs;
        leastAtNs = nowNs;
        late = false;
      }
      return late;
    }
  }
}
