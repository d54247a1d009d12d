package dev.twinlane.log.timing;

/**
 * Judges, at a lane's leader, whether the other site would deliver ticks sooner.
 *
 * <p>A handover stalls the lane too, so the leader first adds up its <em>regret</em>: how much
 * later it has delivered than the other site would have, times how long that has lasted. It moves
 * once the regret exceeds what a move costs. So a large difference moves the lane within tens of
 * milliseconds, a small one within a second, and one short stall not at all. If the other site has
 * lately had stalls of its own, a move would only trade one noise for another, so it costs more.
 *
 * <p>A lane goes back to its preferred site once that has been no worse for a while. The while
 * grows with every recent visit of the lane here, and so does the regret that sends it back sooner.
 */
public final class LeaderChoice {
  private static final double MILLISECOND_NS = 1e6;

  /** In square milliseconds, like all regret: what one stall of about 30 ms adds up to. */
  private static final double LEAST_REGRET = 400;

  /** With this much in the leader's favour, the other site counts as worse. */
  private static final double OTHER_WORSE_REGRET = 50;

  /** A site that is this much later is down or starting, which says nothing of its noise. */
  private static final long OUTAGE_NS = 1_000_000_000L;

  private static final double FORGETTING_NS = 4e9;
  private static final long MARGIN_NS = 2_000_000;
  private static final int STABLE_TIMEOUTS = 10;
  private static final long LONGEST_STABLE_NS = 8_000_000_000L;
  private static final long BOUNCE_NS = 2_000_000_000L;

  /**
   * A leader that has been in time for this long is not made late by leading, and one that is this
   * much later has nothing to lose by moving. Neither keeps a lane that has bounced.
   */
  private static final long KEEP_REFUTED_NS = 250_000_000L;

  /** Once such a lane has soon come back again, only being in time for this long frees it. */
  private static final long OVERLOAD_OVER_NS = 1_000_000_000L;

  private static final int MOST_VISITS = 3;
  private static final long VISIT_REMEMBERED_NS = 30_000_000_000L;

  private final long timeoutNs;
  private final boolean home;
  private double regret;

  /** What the other site would lately have run up against this one. It outlasts terms. */
  private double otherRegret;

  private long weighedNs;
  private long laterForNs;
  private long wellForNs;
  private long otherWorseNs;
  private long ledNs;
  private int visits = -1;
  private boolean gaveUp;
  private long keepUntilNs;

  /** How many of the last terms here began, in a row, with the lane coming back soon. */
  private int bounces;

  /**
   * Makes the judge of one site.
   *
   * @param home whether this is the lane's preferred site
   */
  public LeaderChoice(long timeoutNs, boolean home) {
    this.timeoutNs = timeoutNs;
    this.home = home;
  }

  /**
   * Starts a term.
   *
   * @param otherWasSlower whether the other site gave the lane up though it was fit
   */
  public void onElected(boolean otherWasSlower, long nowNs) {
    int earlier = nowNs - ledNs > VISIT_REMEMBERED_NS ? -1 : visits;
    visits = home ? 0 : Math.min(MOST_VISITS, earlier + (otherWasSlower ? 2 : 1));
    // Under overload each site is late only while it leads, and would pass the lane back for ever.
    long soonNs = bounces > 0 ? LONGEST_STABLE_NS : BOUNCE_NS;
    boolean bounced = !home && gaveUp && nowNs - ledNs < soonNs;
    // Overload causes false failovers too. A lane that returns from one is kept as it was.
    if (nowNs >= keepUntilNs) {
      bounces = bounced ? bounces + 1 : 0;
      keepUntilNs = bounced ? nowNs + LONGEST_STABLE_NS : 0;
    }
    gaveUp = false;
    wellForNs = 0;
    regret = 0;
    weighedNs = nowNs;
    otherWorseNs = nowNs;
  }

  /** Takes both sites' present times from tick to commit. */
  public void weigh(long ownNs, long otherNs, long nowNs) {
    long spanNs = Math.max(0, nowNs - weighedNs);
    weighedNs += spanNs;
    ledNs = nowNs;
    long marginNs = MARGIN_NS + Math.min(ownNs, otherNs) / 2;
    // The lane goes home only within half the margin at which it would leave again.
    long laterNs = Math.max(0, ownNs - otherNs - marginNs);
    // A change at both sites shows here first, so no lead counts for more than it has lasted.
    laterForNs = laterNs == 0 ? 0 : laterForNs + spanNs;
    wellForNs = laterNs == 0 ? wellForNs + spanNs : 0;
    boolean refuted =
        bounces > 1 ? wellForNs > OVERLOAD_OVER_NS : Math.max(wellForNs, laterNs) > KEEP_REFUTED_NS;
    keepUntilNs = refuted ? 0 : keepUntilNs;
    laterNs = Math.min(laterNs, laterForNs + MARGIN_NS);
    long soonerNs = Math.max(0, otherNs - ownNs - marginNs / 2);
    regret -= regret * spanNs / FORGETTING_NS;
    regret += (laterNs - soonerNs) / MILLISECOND_NS * spanNs / MILLISECOND_NS;
    otherRegret -= otherRegret * Math.min(1, spanNs / FORGETTING_NS);
    if (soonerNs < OUTAGE_NS) {
      double added = soonerNs / MILLISECOND_NS * spanNs / MILLISECOND_NS;
      otherRegret = Math.min(otherRegret + added, 2 * LEAST_REGRET);
    }
    if (regret < -OTHER_WORSE_REGRET) {
      onOtherWorse(nowNs);
      regret = 0;
    }
  }

  /**
   * Counts a pause of this process. It is over, so only several are a reason to move. The answers
   * that waited during it look late, and are not weighed.
   */
  public void onPause(long pauseNs, long nowNs) {
    weighedNs = nowNs + timeoutNs / 4;
    regret += Math.min(square(pauseNs) / 2, LEAST_REGRET / 3);
  }

  /** Starts again the wait before the lane goes home. */
  public void onOtherWorse(long nowNs) {
    otherWorseNs = nowNs;
  }

  /** Returns whether staying has cost more than a handover that takes so long would. */
  public boolean otherIsFaster(long handoverNs) {
    double price =
        (LEAST_REGRET + 3 * otherRegret + square(handoverNs)) * (1 << Math.max(0, visits));
    gaveUp = ledNs >= keepUntilNs && regret > price;
    return gaveUp;
  }

  /** Returns whether the other site is the preferred one, and has been well for long enough. */
  public boolean homeIsWell(long nowNs) {
    long leastNs = STABLE_TIMEOUTS * timeoutNs;
    long backedOffNs = Math.min(leastNs << (2 * Math.max(0, visits)), LONGEST_STABLE_NS);
    return !home && nowNs - otherWorseNs > Math.max(leastNs, backedOffNs);
  }

  private static double square(long ns) {
    return Math.pow(ns / MILLISECOND_NS, 2);
  }
}
