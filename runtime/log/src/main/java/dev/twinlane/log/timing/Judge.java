package dev.twinlane.log.timing;

import dev.twinlane.io.MoveReason;

/**
 * Says whether a job, such as leading a lane or emitting for a strategy, should leave its holder
 * for the other of two places. It knows one figure of each: how long an order would take from
 * there.
 *
 * <p>A move holds orders up too. So a place counts as slower only beyond a margin, and is left only
 * once that has lost as much as a move costs: in one spell that is too long to be a hiccup, or in
 * several that its rival has not matched. The job goes home when home has rested, which takes
 * longer after each return that fails.
 */
public final class Judge {
  /** The figure of a place that cannot do the job at all. */
  public static final long NEVER_NS = 60_000_000_000L;

  /** For how long a place must have had no trouble. */
  private static final long REST_NS = 2_000_000_000L;

  private static final long LONGEST_REST_NS = 16_000_000_000L;

  /** A return has failed if it lasts less. Amid noise, none follows the last move sooner. */
  private static final long LASTING_NS = 60_000_000_000L;

  private static final double LOSS_FADES_NS = 5e9;

  /**
   * A spell that is over is no reason to move, however bad it was. Three in quick succession are.
   */
  private static final double MOST_LOSS_OF_A_SPELL = 0.36;

  private final long timeoutNs;
  private final long graceNs;
  private final ShortStalls shortStalls = new ShortStalls();
  private final Place home = new Place(0);
  private final Place away = new Place(1);
  private boolean atHome = true;
  private boolean held;
  private long weighedNs;
  private long movedNs;

  /** When the holder was last later than its rival said that it would be. */
  private long lateAtNs;

  /** Whether the job last left home for a fault of home's. */
  private boolean forced;

  private int failedReturns;

  /** Until when the holder's lateness is put down to the job, which made its rival late too. */
  private long keptUntilNs;

  /** The holder's last figure while it was kept and up, which starts no spell, or else 0. */
  private long keptFigureNs;

  private static final class Place {
    final int index;
    long figureNs;

    /** Its recent worst. Rivals report at different moments, and a common stall ends unevenly. */
    long recentNs;

    boolean slower;
    long slowerAtNs;

    /** When the spell that it is in began, or 0. */
    long spellSinceNs;

    long spellNs;
    long spellWorstNs;

    /** What that spell has lost, and what earlier ones have, as shares of what a move costs. */
    double spellLoss;

    double earlierLoss;

    /** When it was last bad enough to leave, and its figure then. */
    long troubledNs = Long.MIN_VALUE / 2;

    long troubleNs;

    Place(int index) {
      this.index = index;
    }

    /**
     * Time that nobody saw lengthens no spell, and earlier losses fade in it. Else two bad moments
     * would be one long spell to a caller that weighs seldom, as a large lane does.
     */
    void skip(long unseenNs) {
      spellSinceNs += spellSinceNs == 0 ? 0 : unseenNs;
      earlierLoss *= Math.max(0, 1 - unseenNs / LOSS_FADES_NS);
    }
  }

  /** A move is taken to cost half of {@code timeoutNs}, and the margin is a thirteenth of it. */
  public Judge(long timeoutNs) {
    this(timeoutNs, timeoutNs);
  }

  /** Makes one that lets a lone spell last for {@code graceNs}, and others for the timeout. */
  public Judge(long timeoutNs, long graceNs) {
    this.graceNs = graceNs;
    this.timeoutNs = timeoutNs;
  }

  /**
   * Notes where the job is now.
   *
   * @param ordered whether an operator wants it there, so that a move says nothing of either place
   */
  public void onHeld(boolean isAtHome, boolean ordered, long nowNs) {
    if (held && isAtHome != atHome) {
      Place left = holder();
      if (ordered) {
        // Nothing else would keep the job from leaving again at once, and returning.
        rival().earlierLoss = 0;
      } else {
        trouble(left, nowNs);
        left.troubleNs = Math.max(left.troubleNs, keptFigureNs);
      }
      if (atHome) {
        failedReturns = forced && !ordered && nowNs - movedNs < LASTING_NS ? failedReturns + 1 : 0;
        forced = !ordered;
      }
      movedNs = nowNs;
      keptUntilNs = failedReturns > 0 && left.troubleNs > 0 ? nowNs + LONGEST_REST_NS / 2 : 0;
    }
    if (!held && !isAtHome) {
      trouble(home, nowNs);
    }
    held = true;
    atHome = isAtHome;
  }

  /** Takes both figures, about every eighth of the timeout. */
  public void weigh(long homeNs, long awayNs, long nowNs) {
    weigh(homeNs, awayNs, false, nowNs);
  }

  /**
   * Does the same for a job whose size varies.
   *
   * @param swollen whether it is far larger than usual. One that has bounced then stays put
   */
  public void weigh(long homeNs, long awayNs, boolean swollen, long nowNs) {
    // After a pause of the caller, nobody knows what the figures were meanwhile.
    long stepNs = Math.min(nowNs - weighedNs, timeoutNs / 4);
    long unseenNs = Math.max(0, nowNs - weighedNs - timeoutNs / 2);
    home.skip(unseenNs);
    away.skip(unseenNs);
    weighedNs = nowNs;
    Place holder = holder();
    Place rival = rival();
    long holderNs = follow(holder, atHome ? homeNs : awayNs, stepNs);
    long rivalNs = follow(rival, atHome ? awayNs : homeNs, stepNs);
    long wellNs = nowNs - Math.max(movedNs, lateAtNs);
    lateAtNs = excessNs(holderNs, rivalNs) > 0 ? nowNs : lateAtNs;
    if (wellNs > (swollen ? 2 * REST_NS : 2 * ShortStalls.LONGEST_NS)) {
      keptUntilNs = 0;
    }
    if (holderNs < NEVER_NS) {
      keptFigureNs = nowNs < keptUntilNs ? holderNs : 0;
    }
    long expectedNs = Math.max(rivalNs, rival.recentNs);
    if (nowNs < keptUntilNs) {
      keptUntilNs = swollen ? nowNs + timeoutNs + REST_NS / 2 : keptUntilNs;
      expectedNs = Math.max(expectedNs, swollen ? holderNs : rival.troubleNs * 4 / 3);
    } else if (movedNs != 0 && nowNs - rival.troubledNs < REST_NS) {
      // A place that was left a moment ago is likely to stall again, however quick it is now.
      expectedNs = Math.max(expectedNs, Math.min(rival.troubleNs / 2, ShortStalls.LONGEST_NS / 4));
    }
    compare(holder, rival, expectedNs, stepNs);
    compare(rival, holder, Math.max(holderNs, holder.recentNs), stepNs);
  }

  /**
   * Returns why the job should go to the holder's rival now, or {@code NONE}.
   *
   * @param rivalWellNs for how long at most the rival has been well, in ways that no figure shows
   */
  public MoveReason verdict(long rivalWellNs) {
    if (outdone(holder(), rival())) {
      return MoveReason.SLOWER;
    } else if (!rivalHasRested(rivalWellNs)) {
      return MoveReason.NONE;
    } else if (erratic(holder(), rival())) {
      return MoveReason.ERRATIC;
    }
    boolean noisy = forced && shortStalls.expectedNs(home.index, weighedNs) > timeoutNs;
    return atHome || (noisy && weighedNs - movedNs < LASTING_NS)
        ? MoveReason.NONE
        : MoveReason.HOME_IS_BACK;
  }

  /** Returns for how long either place may stall if both keep doing so, or else 0. */
  public long noiseNs() {
    return shortStalls.noiseNs(weighedNs);
  }

  /** Returns whether home, or the other place, is slower than its rival at this moment. */
  public boolean slower(boolean ofHome) {
    return (ofHome ? home : away).slower;
  }

  private boolean rivalHasRested(long wellNs) {
    Place rival = rival();
    long restNs = Math.min(REST_NS << Math.min(2 * failedReturns, Byte.SIZE), LONGEST_REST_NS);
    return !rival.slower
        && weighedNs >= keptUntilNs
        && Math.min(wellNs, weighedNs - rival.troubledNs) >= restNs;
  }

  /** That a place was down says nothing of how quick it is when it is up. */
  private long follow(Place place, long figureNs, long stepNs) {
    place.recentNs -= (long) (place.recentNs * (stepNs / (2.0 * timeoutNs)));
    place.recentNs = figureNs < NEVER_NS ? Math.max(place.recentNs, figureNs) : 0;
    place.figureNs = Math.min(figureNs, NEVER_NS);
    return place.figureNs;
  }

  private void compare(Place place, Place other, long otherNs, long stepNs) {
    long figureNs = place.figureNs;
    long excessNs = excessNs(figureNs, otherNs);
    place.slower = excessNs > 0;
    place.earlierLoss *= 1 - stepNs / LOSS_FADES_NS;
    if (place.slower) {
      place.slowerAtNs = weighedNs;
      if (place.spellSinceNs == 0) {
        place.spellSinceNs = weighedNs;
        place.spellNs = 0;
        place.spellWorstNs = 0;
        place.spellLoss = 0;
      }
      // A stall is as deep as it is long, and may be heard of only when it is over.
      place.spellNs = Math.max(place.spellNs, Math.max(weighedNs - place.spellSinceNs, excessNs));
      place.spellWorstNs = Math.max(place.spellWorstNs, place.recentNs);
      // A move delays the orders of its own span by that span. A greater excess counts no faster.
      double moveNs = Math.max(timeoutNs / 2, 2 * other.figureNs);
      place.spellLoss += Math.min(1, (figureNs - otherNs) / moveNs) * stepNs / moveNs;
      if (outdone(place, other) || erratic(place, other)) {
        trouble(place, weighedNs);
      }
    } else if (place.spellSinceNs != 0 && weighedNs - place.slowerAtNs > timeoutNs) {
      if (place.spellNs > shortStalls.expectedNs(other.index, weighedNs)
          && place.spellNs < REST_NS) {
        place.earlierLoss += Math.min(place.spellLoss, MOST_LOSS_OF_A_SPELL);
      }
      if (place.spellLoss >= MOST_LOSS_OF_A_SPELL && place.spellNs < 3 * place.spellWorstNs) {
        shortStalls.add(place.index, place.spellNs, weighedNs);
      }
      place.spellSinceNs = 0;
    }
  }

  private static void trouble(Place place, long nowNs) {
    long earlierNs = nowNs - place.troubledNs < REST_NS ? place.troubleNs : 0;
    place.troubleNs = Math.max(earlierNs, place.spellWorstNs);
    place.troubledNs = nowNs;
  }

  private boolean outdone(Place place, Place other) {
    long leastNs = place.earlierLoss < MOST_LOSS_OF_A_SPELL / 2 ? graceNs : timeoutNs;
    return place.slower
        && place.spellLoss >= 1
        && place.spellNs > Math.max(leastNs, shortStalls.expectedNs(other.index, weighedNs));
  }

  private static boolean erratic(Place place, Place other) {
    return place.earlierLoss >= 1 + 3 * other.earlierLoss;
  }

  private long excessNs(long figureNs, long otherNs) {
    return figureNs - otherNs - Math.max(timeoutNs / 13, otherNs / 4);
  }

  private Place holder() {
    return atHome ? home : away;
  }

  private Place rival() {
    return atHome ? away : home;
  }
}
