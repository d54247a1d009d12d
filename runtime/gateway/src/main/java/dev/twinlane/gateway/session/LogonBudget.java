package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;

/**
 * Spaces out the Logons of one login, since venues lock out one that logs on too often. Each site
 * counts the Logons of both, as the log shows them.
 */
final class LogonBudget {
  /** So many may follow each other at the usual pace. Each further one waits a tenth longer. */
  private static final int PROMPT_LOGONS = 20;

  private static final double GROWTH = 1.1;
  private static final long FIRST_GAP_NS = 400_000_000L;
  private static final long LONGEST_GAP_NS = 30 * Connection.SECOND_NS;

  /** A login that keeps breaking still trades in between, and must not be kept down for long. */
  private static final long LONGEST_GAP_AFTER_SUCCESS_NS = 3 * Connection.SECOND_NS;

  /** A connection that has lasted this long ends a run of Logons. */
  private static final long LASTING_NS = 10 * Connection.SECOND_NS;

  private final long leastGapNs;
  private final long heartbeatNs;
  private long connection;
  private int logons;
  private long firstNs;
  private long lastNs;
  private long nextNs = Long.MIN_VALUE;

  LogonBudget(FixSettings venue) {
    leastGapNs = venue.session().logonGapNs();
    heartbeatNs = venue.heartbeatSeconds() * Connection.SECOND_NS;
  }

  /**
   * Counts an order login's last Logon, even if its connection ended between two polls. One that
   * lies far back counts from then. A Logon is written a little after its claim.
   */
  void watch(Login login, long logTimeNs, long nowNs) {
    long ageNs =
        login.holding().isOpen()
            ? logTimeNs - login.openedNs()
            : logTimeNs - login.claimedNs().orElse(logTimeNs) - Connection.STEP_LIMIT_NS;
    count(login.lastConnection(), nowNs - Math.max(0, ageNs));
  }

  private void count(long claimed, long atNs) {
    if (claimed != connection && claimed != 0) {
      connection = claimed;
      firstNs = logons++ == 0 ? atNs : firstNs;
      lastNs = atNs;
      nextNs = atNs + Math.max(leastGapNs, gapNs(atNs));
    }
  }

  void watch(Holding holding, long nowNs) {
    count(holding.connection(), nowNs);
    if (holding.isOpen()) {
      logons = nowNs - lastNs > LASTING_NS ? 0 : logons;
      nextNs = Math.min(nextNs, lastNs + Math.max(leastGapNs, LONGEST_GAP_AFTER_SUCCESS_NS));
    }
  }

  boolean allowsLogon(long nowNs) {
    return nowNs >= nextNs;
  }

  /**
   * A venue frees a silent login within about three heartbeats, which must not be missed by far.
   */
  private long gapNs(long nowNs) {
    long longestNs = nowNs - firstNs < 4 * heartbeatNs ? heartbeatNs / 10 : LONGEST_GAP_NS;
    return logons < PROMPT_LOGONS
        ? 0
        : Math.min(
            longestNs, (long) (FIRST_GAP_NS * StrictMath.pow(GROWTH, logons - PROMPT_LOGONS)));
  }
}
