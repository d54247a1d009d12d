package dev.twinlane.gateway;

import dev.twinlane.io.Environment;

/**
 * The gateway's estimate of the venue's time, in nanoseconds since 1970. It starts from the wall
 * clock and runs at its rate, but ignores its jumps. It never goes back, and never lies behind a
 * time that the venue or the other site has named, so a clock that is slow makes no order look
 * young.
 */
public final class GatewayClock {
  private static final long SAMPLE_GAP_NS = 10_000_000L;

  /** A reading that took longer was interrupted, and would look like a jump. */
  private static final long LONGEST_READING_NS = 200_000L;

  private static final long JUMP_NS = 2_000_000L;

  /** How far the venue's timestamps may pull this clock ahead of the wall clock. */
  private static final long MOST_AHEAD_NS = 1_000_000_000L;

  /** A lead over the wall clock shrinks by one part in this, or each pull would count for ever. */
  private static final long DECAY = 10_000;

  private final Environment environment;

  // Each is added to the monotonic clock.
  private long wallOffsetNs;
  private long offsetNs;

  private long sampledNs;
  private long lastNs;

  public GatewayClock(Environment environment) {
    this.environment = environment;
    // Read in this order, an interruption makes the clock slow, which the venue's times mend.
    long wallNs = environment.wallClockNs();
    sampledNs = environment.nowNs();
    wallOffsetNs = wallNs - sampledNs;
    offsetNs = wallOffsetNs;
  }

  public long timeNs() {
    long nowNs = environment.nowNs();
    if (nowNs - sampledNs >= SAMPLE_GAP_NS) {
      sample(nowNs);
    }
    lastNs = Math.max(lastNs, nowNs + offsetNs);
    return lastNs;
  }

  /** Somebody's clock is known to have reached a time. */
  public void onReached(long reachedNs) {
    offsetNs += Math.max(0, reachedNs - timeNs());
  }

  /** Returns a timestamp of the venue, or the latest time that it can plausibly stand for. */
  public long believe(long venueNs) {
    long nowNs = timeNs();
    return venueNs <= nowNs
        ? venueNs
        : Math.min(
            venueNs,
            Math.max(nowNs, nowNs - offsetNs + Math.min(offsetNs, wallOffsetNs) + MOST_AHEAD_NS));
  }

  private void sample(long nowNs) {
    long measuredNs = environment.wallClockNs() - nowNs;
    if (environment.nowNs() - nowNs > LONGEST_READING_NS) {
      return;
    }
    long elapsedNs = nowNs - sampledNs;
    long movedNs = measuredNs - wallOffsetNs;
    if (Math.abs(movedNs) <= JUMP_NS + elapsedNs / 8) {
      offsetNs += movedNs;
    } else {
      environment.note(
          "the wall clock jumped by " + movedNs / 1_000_000 + " ms, which the gateway ignores");
    }
    wallOffsetNs = measuredNs;
    sampledNs = nowNs;
    offsetNs -= Math.max(0, Math.min(offsetNs - wallOffsetNs, elapsedNs / DECAY));
  }
}
