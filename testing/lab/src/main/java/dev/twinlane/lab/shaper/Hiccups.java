package dev.twinlane.lab.shaper;

import org.agrona.collections.Hashing;

/**
 * Spells in which a link holds everything, as TCP does behind a lost packet. Each period of {@code
 * everyNs} has one, at a random offset. They follow from the clock and the seed alone, so every
 * relay thread and both directions agree on them.
 */
public record Hiccups(long lastNs, long everyNs, long seed) {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Returns when what is due at a time gets through: at most {@code lastNs} later. */
  long releaseNs(long dueNs) {
    long periodNs = Math.max(everyNs, lastNs);
    long period = Math.floorDiv(dueNs, periodNs);
    for (long recent = period; recent >= period - 1; recent--) {
      long share = Integer.toUnsignedLong(Hashing.hash((recent + seed) * GOLDEN_RATIO));
      long startNs = recent * periodNs + (long) (periodNs * (share * 0x1p-32));
      if (startNs <= dueNs && dueNs < startNs + lastNs) {
        return startNs + lastNs;
      }
    }
    return dueNs;
  }
}
