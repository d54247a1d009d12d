package dev.twinlane.log.timing;

/**
 * The short stalls from which two rivals have lately come back. One that stalls as its rival does
 * is waited for, since a move would only trade one noise for another.
 */
public final class ShortStalls {
  /** Nobody is waited for longer. A stall of twice this is an outage, and no sign of noise. */
  public static final long LONGEST_NS = 200_000_000;

  /** Noise is remembered for this long, and for four times as long again as it has gone on. */
  private static final long LEAST_MEMORY_NS = 5_000_000_000L;

  private final long[] lengthsNs = new long[2];
  private final long[] endedNs = new long[2];
  private long goneOnNs;

  /** Notes a stall of rival 0 or 1 that has just ended. */
  public void add(int rival, long lengthNs, long nowNs) {
    long knownNs = lengthNs(rival, nowNs);
    if (lengthNs > Math.max(LONGEST_NS / 6, knownNs / 3) && lengthNs < 2 * LONGEST_NS) {
      boolean goesOn = knownNs > 0 || lengthNs(1 - rival, nowNs) > 0;
      goneOnNs = goesOn ? goneOnNs + nowNs - Math.max(endedNs[0], endedNs[1]) : 0;
      lengthsNs[rival] = Math.max(lengthNs, knownNs * 7 / 8);
      endedNs[rival] = nowNs;
    }
  }

  /** Returns for how long a rival must be expected to stall. */
  public long expectedNs(int rival, long nowNs) {
    return Math.max(Math.min(lengthNs(rival, nowNs) * 3 / 2, LONGEST_NS), noiseNs(nowNs));
  }

  /** Returns the same if both have kept stalling for seconds, or else 0. Such stalls overlap. */
  long noiseNs(long nowNs) {
    boolean both = Math.min(lengthNs(0, nowNs), lengthNs(1, nowNs)) > 0;
    long overlappingNs = Math.min(3 * Math.max(lengthsNs[0], lengthsNs[1]), LONGEST_NS);
    return both && goneOnNs > LEAST_MEMORY_NS / 2 ? overlappingNs : 0;
  }

  private long lengthNs(int rival, long nowNs) {
    long memoryNs = LEAST_MEMORY_NS + 4 * Math.min(goneOnNs, LEAST_MEMORY_NS);
    return nowNs - endedNs[rival] < memoryNs ? lengthsNs[rival] : 0;
  }
}
