package dev.twinlane.log.timing;

/**
 * Remembers a part that stalls again and again, which the mean of a second or two does not show.
 */
final class Stalls {
  /** Stalls that are further apart have nothing to do with each other. */
  private static final long MEMORY_NS = 15_000_000_000L;

  private static final long LEAST_NS = 50_000_000;

  /** The length so far of the stall that is going on, or 0. */
  private long presentNs;

  private final Remembered longest = new Remembered();
  private final Remembered recurring = new Remembered();

  private static final class Remembered {
    long lengthNs;
    long untilNs;

    /** A far shorter one neither displaces it nor keeps it alive. */
    void offer(long offeredNs, long nowNs) {
      if (offeredNs > lengthNs / 2) {
        lengthNs = offeredNs;
        untilNs = nowNs + MEMORY_NS;
      }
    }

    void age(long nowNs) {
      lengthNs = nowNs < untilNs ? lengthNs : 0;
    }
  }

  /** Takes a sample of the part's delay, and what that normally is. */
  void add(long sampleNs, long normalNs, long nowNs) {
    longest.age(nowNs);
    recurring.age(nowNs);
    if (sampleNs >= 2 * normalNs + LEAST_NS) {
      presentNs = Math.max(presentNs, sampleNs - normalNs);
    } else if (presentNs > 0) {
      recurring.offer(Math.min(presentNs, longest.lengthNs), nowNs);
      longest.offer(presentNs, nowNs);
      presentNs = 0;
    }
  }

  /** Returns for how long it has lately stalled at least twice, or 0. */
  long recurringNs() {
    return recurring.lengthNs;
  }
}
