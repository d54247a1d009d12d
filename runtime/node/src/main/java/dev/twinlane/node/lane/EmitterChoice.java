package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.GrantEvents.Why;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Settings;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Says which site had better emit for a strategy. The {@link Granter} knows when that is safe. */
final class EmitterChoice {
  /** How long a new strategy that could trade away from home waits for home to load it. */
  private static final long WAIT_FOR_HOME_NS = 1_000_000_000L;

  /** The same while the market is closed, when waiting costs nothing. */
  private static final long WAIT_WHILE_CLOSED_NS = 30_000_000_000L;

  /** How long any silent holder is waited for, however far behind both are. */
  private static final long LONGEST_WAIT_NS = 5_000_000_000L;

  private final LaneState state;
  private final WorkerHealth seats;
  private final TwinComparisons comparisons;
  private final Settings settings;

  /** By when every running worker has had time to be heard in this term. */
  private final long allHeardNs;

  /** By strategy that has never been granted, since when only its twin has been able. */
  private final Long2LongHashMap awaitsHomeSinceNs = new Long2LongHashMap(Long.MIN_VALUE);

  EmitterChoice(
      LaneState state,
      WorkerHealth seats,
      TwinComparisons comparisons,
      Settings settings,
      long nowNs) {
    this.state = state;
    this.seats = seats;
    this.comparisons = comparisons;
    this.settings = settings;
    allHeardNs = nowNs + settings.leaseNs();
  }

  /** Returns why a right whose holder has a lease should go to the twin, or {@code NONE}. */
  Why whyMove(StrategyRecord hosted, long nowNs) {
    int strategy = hosted.strategy();
    Site from = hosted.right.site();
    WorkerHealth.Seat twin = seat(hosted, from.other());
    WorkerHealth.Seat holder = seat(hosted, from);
    if (!twin.able(strategy, nowNs)) {
      return Why.NONE;
    } else if (!speaking(twin, nowNs)) {
      return onlySlowTwinDelivers(hosted, holder, twin, nowNs) ? Why.LAGGING : Why.NONE;
    } else if (!soonAtItsGrant(hosted, twin, holder, nowNs)) {
      return Why.NONE;
    }
    TwinComparison comparison = comparisons.of(strategy);
    boolean preferred = from == preferred(hosted);
    if (preferred && drained(hosted, from.other())) {
      // An operator is about to stop the twin, so only a holder that is far behind gives way.
      boolean behind = !holder.ready(strategy, nowNs);
      return behind && comparison.outdone(from) ? Why.LAGGING : Why.NONE;
    } else if (comparison.outdone(from)) {
      return Why.LAGGING;
    } else if (comparison.erratic(from) && rested(hosted, from.other(), nowNs)) {
      return Why.ERRATIC;
    } else if (preferred) {
      return Why.NONE;
    } else if (drained(hosted, from) && !drained(hosted, from.other())) {
      boolean fit = twin.ready(strategy, nowNs) && twin.steadyNs() >= settings.failureTimeoutNs();
      return fit ? Why.HANDED_OVER : Why.NONE;
    }
    return rested(hosted, from.other(), nowNs) ? Why.HOME_IS_BACK : Why.NONE;
  }

  /**
   * Returns the site to grant a right under which nobody can send now, or null to leave it.
   *
   * @param toward the site for whose sake it was recalled
   * @param commitWaitNs how late the log itself is, which no choice of site would mend
   */
  @Nullable Site successor(
      StrategyRecord hosted, @Nullable Site toward, long commitWaitNs, long nowNs) {
    GrantState right = hosted.right;
    int strategy = hosted.strategy();
    if (right.holder() != 0
        && !right.recalled()
        && right.holder() == holderAt(hosted, right.site())) {
      return twinOutdoesSilence(hosted, commitWaitNs, nowNs) ? right.site().other() : null;
    }
    Site site = toward != null ? toward : usual(hosted, nowNs);
    WorkerHealth.Seat first = seat(hosted, site);
    boolean secondAble = seat(hosted, site.other()).able(strategy, nowNs);
    if (first.able(strategy, nowNs)) {
      boolean behind = !first.ready(strategy, nowNs) && comparisons.of(strategy).slower(site);
      return behind && secondAble && right.epoch() != 0 ? site.other() : site;
    }
    return secondAble && !awaitsHome(hosted, first, nowNs) ? site.other() : null;
  }

  /** A new strategy that is still starting at home would only be moved twice. */
  private boolean awaitsHome(StrategyRecord hosted, WorkerHealth.Seat home, long nowNs) {
    if (hosted.right.epoch() != 0 || (!home.fresh(nowNs) && nowNs >= allHeardNs)) {
      return false;
    }
    long sinceNs = awaitsHomeSinceNs.computeIfAbsent(hosted.strategy(), (long unused) -> nowNs);
    boolean open = state.session != null && state.session.open();
    return nowNs - sinceNs < (open ? WAIT_FOR_HOME_NS : WAIT_WHILE_CLOSED_NS);
  }

  /**
   * A new holder sends nothing until it has replayed up to its grant, while one that is merely late
   * sends all the time. So the right goes to a twin that is behind only if that is little beside
   * the holder's lag, or if its orders would be in time and the holder's expire.
   */
  private static boolean soonAtItsGrant(
      StrategyRecord hosted, WorkerHealth.Seat twin, WorkerHealth.Seat holder, long nowNs) {
    int strategy = hosted.strategy();
    return twin.ready(strategy, nowNs)
        || 4 * twin.lagNs(strategy) <= holder.lagNs(strategy)
        || (holder.tooLateFor(hosted) && !twin.tooLateFor(hosted));
  }

  /** A twin that renews too seldom to be compared still beats a holder whose orders all expire. */
  private boolean onlySlowTwinDelivers(
      StrategyRecord hosted, WorkerHealth.Seat holder, WorkerHealth.Seat twin, long nowNs) {
    long maxAgeNs = hosted.current().limits().maxAgeNs();
    long twinNs = twin.recentCostNs(hosted.strategy()) + twin.gapNs(nowNs);
    // A replica that has only just been loaded has no delay yet, which is not a long one.
    return holder.tooLateFor(hosted)
        && holder.measured(hosted.strategy(), nowNs)
        && holder.costNs(hosted.strategy()) - 2 * settings.readyLagNs() > maxAgeNs
        && twinNs < maxAgeNs;
  }

  Why whyChosen(StrategyRecord hosted, Site site) {
    if (site != preferred(hosted)) {
      return Why.TWIN_NOT_READY;
    }
    return site == hosted.deployment.home() ? Why.AT_HOME : Why.HOME_HANDED_OVER;
  }

  long holderAt(StrategyRecord hosted, Site site) {
    return seat(hosted, site).holder();
  }

  /** Returns when the holder last renewed, if that is known. */
  long lastHeardNs(StrategyRecord hosted, long nowNs) {
    WorkerHealth.Seat seat = seat(hosted, hosted.right.site());
    return seat.holder() == hosted.right.holder() ? seat.heardNs() : nowNs;
  }

  /**
   * The holder's lease has ended, and one more renewal would let it go on. The twin takes over only
   * if its own backlog is less than the holder's would be by now. A holder that stays silent is
   * probably dead, and then any twin will do, however slow: one that holds the right is also fed
   * first. The further behind both are, the longer that silence must be, since the right could not
   * come back cheaply.
   *
   * <p>A twin that has lately stalled for longer itself, and come back, is no better.
   *
   * <p>When a stall hits everyone, both leases end, and the twin's next renewal may come just
   * before the holder's. So the twin must have renewed twice, which gives the holder its turn.
   */
  private boolean twinOutdoesSilence(StrategyRecord hosted, long commitWaitNs, long nowNs) {
    int strategy = hosted.strategy();
    WorkerHealth.Seat holder = seat(hosted, hosted.right.site());
    WorkerHealth.Seat twin = seat(hosted, hosted.right.site().other());
    long silentNs = nowNs - holder.heardNs();
    if (!twin.able(strategy, nowNs) || silentNs < twin.stallNs(nowNs)) {
      return false;
    }
    long bothBehindNs = Math.min(twin.lagNs(strategy) / 2, holder.lagNs(strategy));
    long patienceNs = Math.min(bothBehindNs, LONGEST_WAIT_NS);
    if (silentNs >= Math.max(2 * settings.readyLagNs(), patienceNs)) {
      return speaking(twin, nowNs) || twin.heardTwiceSince(holder.heardNs() + settings.leaseNs());
    }
    return speaking(twin, nowNs)
        && silentNs >= patienceNs
        && twin.costNs(strategy) - commitWaitNs < holder.costNs(strategy) + silentNs;
  }

  /** A worker that has just died looks able for a lease, but misses its next renewals sooner. */
  private boolean speaking(WorkerHealth.Seat seat, long nowNs) {
    return seat.steadyNs() >= settings.renewalNs()
        && nowNs - seat.heardNs() <= settings.leaseNs() / 2;
  }

  /**
   * A large lane compares each strategy's twins so seldom that most comparisons miss a stall. The
   * seats miss none.
   */
  private boolean rested(StrategyRecord hosted, Site site, long nowNs) {
    long steadyNs = seat(hosted, site).steadyNs();
    boolean stalledAlone = seat(hosted, site.other()).steadyNs() > steadyNs + settings.leaseNs();
    long wellNs = stalledAlone ? steadyNs : Long.MAX_VALUE;
    return comparisons.of(hosted.strategy()).rested(site, wellNs, nowNs);
  }

  /** Returns the preferred site, unless the right is away from it and it has yet to rest. */
  private Site usual(StrategyRecord hosted, long nowNs) {
    Site site = preferred(hosted);
    boolean stayAway =
        hosted.right.epoch() != 0
            && hosted.right.site() != site
            && !drained(hosted, site.other())
            && !rested(hosted, site, nowNs);
    return stayAway ? site.other() : site;
  }

  private Site preferred(StrategyRecord hosted) {
    Site home = hosted.deployment.home();
    return drained(hosted, home) && !drained(hosted, home.other()) ? home.other() : home;
  }

  private boolean drained(StrategyRecord hosted, Site site) {
    return state.drained(site, hosted.worker());
  }

  private WorkerHealth.Seat seat(StrategyRecord hosted, Site site) {
    return seats.at(site, hosted.worker());
  }
}
