package dev.twinlane.fakes;

import java.util.concurrent.TimeUnit;

/** A monotonic clock with its own origin and rate. */
final class FakeClock {
  private static final long MILLION = 1_000_000;

  private final World world;
  private long baseWorldNs;
  private long baseNs;
  private long driftPpm;
  private long skippedToWorldNs;

  FakeClock(World world) {
    this.world = world;
    reset();
  }

  /** Picks a new origin, which may lie before the old one. */
  void reset() {
    skippedToWorldNs = 0;
    baseWorldNs = world.nowNs();
    baseNs = 1 + world.random().nextLong(1L << (10 + world.random().nextInt(45)));
  }

  void setDriftPpm(long ppm) {
    baseNs = nowNs();
    baseWorldNs = worldNs();
    driftPpm = ppm;
  }

  long nowNs() {
    long elapsedNs = worldNs() - baseWorldNs;
    return baseNs + elapsedNs + elapsedNs * driftPpm / MILLION;
  }

  /** Shows, from now until then, the time that it will show at {@code worldNs}. */
  void skipTo(long worldNs) {
    skippedToWorldNs = Math.max(skippedToWorldNs, worldNs);
  }

  /** Loses time, so that it now shows {@code shownNs}. */
  void setBackTo(long shownNs) {
    baseNs -= nowNs() - shownNs;
  }

  long worldNs() {
    return Math.max(world.nowNs(), skippedToWorldNs);
  }

  /** Returns about when, in true time, this clock shows {@code deadlineNs}; at most an hour on. */
  long trueTimeOf(long deadlineNs) {
    long nowNs = nowNs();
    if (deadlineNs <= nowNs) {
      return world.nowNs();
    }
    long waitNs = Math.min(deadlineNs - nowNs, TimeUnit.HOURS.toNanos(1));
    return world.nowNs() + Math.max(1, waitNs * MILLION / (MILLION + driftPpm));
  }
}
