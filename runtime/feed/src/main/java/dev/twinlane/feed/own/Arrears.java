package dev.twinlane.feed.own;

/** For how long a handler has lacked news that its twin has read. */
final class Arrears {
  /** Two sites that date their ticks on arrival differ by less. */
  private static final long CLOCKS_APART_NS = 100_000_000;

  /** No source gathers its quotes for longer. */
  private static final long LONGEST_RHYTHM_NS = 2_500_000_000L;

  private static final long REMEMBERED_NS = 600_000_000_000L;

  private long awaitedNs;
  private long sinceNs;
  private boolean waits;
  private long usualNs;
  private long usualUntilNs;

  /**
   * Returns for how long it has waited.
   *
   * @param ownNs the latest time that this handler's source has told
   * @param twinsNs the time of the twin's last news, or 0 if the twin is silent
   */
  long look(long ownNs, long twinsNs, long nowNs) {
    if (twinsNs == 0 || ownNs >= awaitedNs) {
      usualNs = nowNs < usualUntilNs ? usualNs : 0;
      // In a stall, the twin would have read on meanwhile.
      boolean inTurns = twinsNs != 0 && twinsNs - awaitedNs < 2 * CLOCKS_APART_NS;
      if (waits && inTurns && nowNs - sinceNs < LONGEST_RHYTHM_NS) {
        usualNs = Math.max(usualNs, nowNs - sinceNs);
        usualUntilNs = nowNs + REMEMBERED_NS;
      }
      awaitedNs = twinsNs - CLOCKS_APART_NS;
      sinceNs = nowNs;
      waits = ownNs < awaitedNs;
    }
    return nowNs - sinceNs;
  }

  /** Returns how long after the twin its source has lately served it, or 0. */
  long usualNs() {
    return usualNs;
  }
}
