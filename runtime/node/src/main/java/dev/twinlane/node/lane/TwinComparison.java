package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Settings;

/**
 * Compares, for one strategy, how soon orders would arrive from each of its two replicas.
 *
 * <p>A move holds orders up for a few round trips. So a site is outdone only once staying there has
 * cost about as much, in one long spell or in many short ones, and its twin has not suffered alike.
 */
final class TwinComparison {
  /** How long a short spell of slowness is remembered. */
  private static final double SPELL_MEMORY_NS = 5e9;

  /** A slight excess that lasts is likely to go on, so it counts for at least this much. */
  private static final double LEAST_RATE = 1.0 / 5;

  /** How long a moment of delay counts towards what is usual for a replica. */
  private static final double USUAL_MEMORY_NS = 4e8;

  /** How long it counts towards what a replica's machine is known to do now and then. */
  private static final double NOISE_MEMORY_NS = 5e9;

  /** A home whose process has had trouble must be free of it for this long. */
  private static final long REST_NS = 2_000_000_000L;

  /** A new process need only have run for this many failure timeouts. */
  private static final int NEW_PROCESS_TIMEOUTS = 10;

  /** Each return that does not last quadruples the rest, up to this. */
  private static final long LONGEST_REST_NS = 16_000_000_000L;

  private static final long LASTING_RETURN_NS = 60_000_000_000L;

  private final Settings settings;
  private final int strategy;
  private final Side north = new Side();
  private final Side south = new Side();
  private boolean atHome;
  private boolean left;
  private long returnedNs;
  private int failedReturns;

  /** The record of one replica against its twin. */
  private static final class Side {
    /** Whether it is slower now, by more than the margin. */
    boolean slower;

    /** The excess delay that it has run up, as a share of what a move costs. */
    double regret;

    /** What it has lately cost in its worst moments. On a noisy machine, it will again. */
    double usualCostNs;

    /** The same over a longer time, of the moments in which its twin was quicker. */
    double noiseNs;

    /** Whether it is slower now than even its twin has been in those moments. */
    boolean inSpell;

    /** How often it has lately turned so slow. */
    double spells;

    /** When it was last outdone or erratic, or unable while its twin was able. */
    long troubleNs;

    /** The most that its orders would have been delayed in its recent troubles. */
    long troubleCostNs;

    /** The last process that was able when trouble struck. */
    long troubledHolder;

    long holder;
  }

  TwinComparison(int strategy, Settings settings) {
    this.strategy = strategy;
    this.settings = settings;
  }

  /** Takes in what both workers last reported, {@code stepNs} after the last time. */
  void update(WorkerHealth.Seat atNorth, WorkerHealth.Seat atSouth, long stepNs, long nowNs) {
    update(north, south, atNorth, atSouth, stepNs, nowNs);
    update(south, north, atSouth, atNorth, stepNs, nowNs);
  }

  /** Notes whether the strategy is granted to its home, and counts the returns that failed. */
  void onEmitter(boolean home, boolean handedOver, long nowNs) {
    if (home && !atHome) {
      returnedNs = left ? nowNs : 0;
    } else if (!home && atHome) {
      boolean lasted = returnedNs == 0 || nowNs - returnedNs >= LASTING_RETURN_NS;
      failedReturns = lasted || handedOver ? 0 : failedReturns + 1;
      left = !handedOver;
    }
    atHome = home;
  }

  /** Returns whether a site is slower than its twin at this moment. */
  boolean slower(Site site) {
    return side(site).slower;
  }

  /** Returns whether a site has been slower for long enough that a move away from it pays. */
  boolean outdone(Site site) {
    return side(site).slower && side(site).regret >= 1;
  }

  /** Returns whether a site keeps turning slower for a moment, and its twin does not. */
  boolean erratic(Site site) {
    return erratic(side(site), side(site.other()));
  }

  private static boolean erratic(Side side, Side other) {
    return side.spells >= 3.5 + 3 * other.spells;
  }

  /**
   * Returns whether a site has been as good as its twin for long enough to be given the right.
   *
   * @param wellNs for how long at most, by what is known of its whole worker
   */
  boolean rested(Site site, long wellNs, long nowNs) {
    Side side = side(site);
    long restNs = NEW_PROCESS_TIMEOUTS * settings.failureTimeoutNs();
    if (side.holder == side.troubledHolder) {
      restNs = Math.max(restNs, REST_NS);
    }
    restNs = Math.min(restNs << Math.min(2 * failedReturns, Byte.SIZE), LONGEST_REST_NS);
    return !side.slower
        && Math.min(wellNs, nowNs - side.troubleNs) >= restNs
        && side.spells < 2 + 2 * side(site.other()).spells;
  }

  private void update(
      Side side,
      Side other,
      WorkerHealth.Seat own,
      WorkerHealth.Seat twin,
      long stepNs,
      long nowNs) {
    side.usualCostNs *= 1 - Math.min(1, stepNs / USUAL_MEMORY_NS);
    side.noiseNs *= 1 - stepNs / NOISE_MEMORY_NS;
    side.spells *= 1 - stepNs / SPELL_MEMORY_NS;
    boolean able = own.able(strategy, nowNs);
    boolean twinAble = twin.able(strategy, nowNs);
    if (able && twinAble) {
      // A twin that stalled a moment ago is likely to stall again, however quick it is now.
      long expectedNs = Math.max((long) other.usualCostNs, other.troubleCostNs / 2);
      long twinCostNs = Math.max(twin.recentCostNs(strategy), expectedNs);
      compare(side, own.costNs(strategy), twinCostNs, (long) other.noiseNs, stepNs);
      side.usualCostNs =
          Math.max(
              side.usualCostNs, (double) Math.min(own.costNs(strategy), settings.readyLagNs() / 2));
      if (excessNs(own.costNs(strategy), twin.recentCostNs(strategy)) > 0) {
        side.noiseNs = Math.max(side.noiseNs, side.usualCostNs);
      }
    } else {
      side.inSpell = false;
      side.slower = false;
      side.regret = 0;
    }
    if (able ? side.slower && (side.regret >= 1 || erratic(side, other)) : twinAble) {
      side.troubleNs = nowNs;
      side.troubledHolder = side.holder;
      long costNs = able ? own.costNs(strategy) : nowNs - own.heardNs();
      side.troubleCostNs = Math.min(Math.max(side.troubleCostNs, costNs), settings.readyLagNs());
    } else if (nowNs - side.troubleNs >= REST_NS) {
      side.troubleCostNs = 0;
    }
    side.holder = able ? own.holder() : side.holder;
  }

  /**
   * A move delays the orders of a span of {@code moveNs} by about that much. Excess beyond it
   * counts no faster, so that twins which wake from one stall a moment apart do not move. Nor does
   * a spell that is no longer and no worse than those of the twin.
   */
  private void compare(Side side, long costNs, long twinCostNs, long twinNoiseNs, long stepNs) {
    long excessNs = excessNs(costNs, twinCostNs);
    double moveNs =
        Math.max(Math.max(settings.failureTimeoutNs() / 2, 2 * twinCostNs), twinNoiseNs);
    double rate = excessNs / moveNs;
    double added = (rate > 0 ? Math.max(LEAST_RATE, Math.min(1, rate)) : rate) * stepNs / moveNs;
    side.regret = Math.max(0, Math.min(1, side.regret + added));
    side.slower = excessNs > 0;
    boolean inSpell = excessNs(costNs, Math.max(twinCostNs, twinNoiseNs)) > 0;
    side.spells += inSpell && !side.inSpell ? 1 : 0;
    side.inSpell = inSpell;
  }

  private long excessNs(long costNs, long twinCostNs) {
    return costNs - twinCostNs - Math.max(settings.failureTimeoutNs() / 11, twinCostNs / 3);
  }

  private Side side(Site site) {
    return site == Site.NORTH ? north : south;
  }
}
