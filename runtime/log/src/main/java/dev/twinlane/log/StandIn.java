package dev.twinlane.log;

/**
 * Says whether a member in maintenance must stay in service, because the other site cannot lead.
 * Each time that it is called back it stays for longer, so a site that is slow by turns does not
 * send the lead to and fro.
 */
public final class StandIn {
  private static final long SHORTEST_STAY_NS = 1_000_000_000L;
  private static final long LONGEST_STAY_NS = 16_000_000_000L;

  /** How long the other site must be fit before this member steps aside. */
  private long stayNs = SHORTEST_STAY_NS;

  private long neededUntilNs = Long.MIN_VALUE;
  private boolean hasStoodIn;

  /** Call it in every round. */
  public boolean isNeeded(boolean inMaintenance, boolean peerIsUnfit, long nowNs) {
    if (!inMaintenance || nowNs > neededUntilNs + 2 * LONGEST_STAY_NS) {
      stayNs = SHORTEST_STAY_NS;
      hasStoodIn = false;
    }
    if (peerIsUnfit) {
      stayNs =
          hasStoodIn && nowNs >= neededUntilNs ? Math.min(2 * stayNs, LONGEST_STAY_NS) : stayNs;
      hasStoodIn = inMaintenance;
      neededUntilNs = nowNs + stayNs;
    }
    return nowNs < neededUntilNs;
  }
}
