package dev.twinlane.feed.own;

/** For how long a handler has lacked news that its twin has read. */
final class Arrears {
  /** Two sites that date their ticks on arrival differ by less. */
  private static final long CLOCKS_APART_NS = 100_000_000;

  /** No source gathers its quotes for longer, and no wait is usual that comes more seldom. */
  private static final long LONGEST_RHYTHM_NS = 2_500_000_000L;

  private long awaitedNs;
  private long sinceNs;
  private boolean waits;
  private long lastWaitNs;
  private long usualNs;
  private long caughtUpNs;

  /**
   * Returns for how long it has waited.
   *
   * @param ownNs the latest time that this handler's source has told
   * @param twinsNs the time of the twin's last news, or 0 if the twin is silent
   */
  long look(long ownNs, long twinsNs, long nowNs) {
    if (twinsNs == 0 || ownNs >= awaitedNs) {
      if (waits) {
        long waitNs = nowNs - sinceNs < LONGEST_RHYTHM_NS ? nowNs - sinceNs : 0;
        usualNs = Math.min(waitNs, lastWaitNs);
        lastWaitNs = waitNs;
        caughtUpNs = nowNs;
      } else if (nowNs - caughtUpNs > LONGEST_RHYTHM_NS) {
        usualNs = 0;
        lastWaitNs = 0;
      }
      awaitedNs = twinsNs - CLOCKS_APART_NS;
      sinceNs = nowNs;
      waits = ownNs < awaitedNs;
    }
    return nowNs - sinceNs;
  }

  /** Returns how long it has had to wait time after time, or 0. */
  long usualNs() {
    return usualNs;
  }
}
