package dev.twinlane.node.lane;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Site;
import dev.twinlane.log.timing.Judge;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Settings;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which site had better emit for a strategy, by a {@link Judge} of its replicas' times from
 * tick to order. The {@link Granter} knows when a move is safe. Both log nodes weigh the times, so
 * that a new leader does not call an emitter back to a site that the last one found wanting.
 */
final class EmitterChoice {
  /** How long a strategy that could trade from its twin waits for a better worker. */
  private static final long WAIT_NS = 1_000_000_000L;

  /** The same while the market is closed, when waiting costs nothing. */
  private static final long WAIT_WHILE_CLOSED_NS = 30_000_000_000L;

  /** How long any silent holder is waited for, however far behind both are. */
  private static final long LONGEST_WAIT_NS = 5_000_000_000L;

  /** For about this long after a deployment, workers load and compile, and so stall by turns. */
  private static final long LOADING_NS = 30_000_000_000L;

  private final Supplier<LaneState> state;
  private final WorkerHealth seats;
  private final Settings settings;
  private final SlicedPass pass;
  private final Int2ObjectHashMap<Judge> judges = new Int2ObjectHashMap<>();

  /** By strategy that has never been granted, since when only its twin has been able. */
  private final Long2LongHashMap awaitsHomeSinceNs = new Long2LongHashMap(Long.MIN_VALUE);

  private long loadingUntilNs = Long.MIN_VALUE;

  EmitterChoice(Supplier<LaneState> state, WorkerHealth seats) {
    this.state = state;
    this.seats = seats;
    settings = seats.settings();
    pass = new SlicedPass(settings.renewalNs() / 2);
  }

  /** Renewals wake the lane often enough, so this needs no deadline. */
  void weigh(long nowNs) {
    List<StrategyRecord> strategies = state.get().strategies();
    int count = pass.advance(strategies.size(), nowNs);
    for (int i = 0; i < count; i++) {
      StrategyRecord hosted = pass.get(strategies, i);
      Site home = hosted.deployment.home();
      Judge judge = judge(hosted, nowNs);
      // Which site loads it first says nothing of either.
      if (hosted.right.epoch() != 0) {
        judge.weigh(figureNs(hosted, home, nowNs), figureNs(hosted, home.other(), nowNs), nowNs);
      }
    }
  }

  private long figureNs(StrategyRecord hosted, Site site, long nowNs) {
    WorkerHealth.Seat seat = seat(hosted, site);
    if (loadsBeforeTheOpen(nowNs)) {
      return seat.able(hosted.strategy(), nowNs) ? 0 : Judge.NEVER_NS;
    }
    return seat.expectedNs(hosted.strategy(), nowNs);
  }

  /** Those stalls delay no order, and if remembered would keep emitters from home at the open. */
  private boolean loadsBeforeTheOpen(long nowNs) {
    return nowNs < loadingUntilNs && !marketIsOpen();
  }

  private boolean marketIsOpen() {
    var session = state.get().session;
    return session != null && session.open();
  }

  /** Returns why a right whose holder has a lease should go to the twin, or {@code NONE}. */
  MoveReason whyMove(StrategyRecord hosted, long nowNs) {
    int strategy = hosted.strategy();
    Site from = hosted.right.site();
    WorkerHealth.Seat twin = seat(hosted, from.other());
    WorkerHealth.Seat holder = seat(hosted, from);
    // A silent holder would not hear a recall, and is left to its lease.
    if (!holder.speaking(nowNs)
        || !twin.speaking(nowNs)
        || !twin.able(strategy, nowNs)
        || (twin.guest() && !holder.tooLateFor(hosted))
        || !soonAtItsGrant(hosted, twin, holder, nowNs)) {
      return MoveReason.NONE;
    }
    MoveReason verdict = verdict(hosted, nowNs);
    if (drained(hosted, from) == drained(hosted, from.other())) {
      return verdict;
    } else if (verdict == MoveReason.SLOWER && !holder.ready(strategy, nowNs)) {
      return verdict;
    }
    boolean fit = twin.ready(strategy, nowNs) && twin.steadyNs() >= settings.failureTimeoutNs();
    return drained(hosted, from) && fit ? MoveReason.HANDED_OVER : MoveReason.NONE;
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
        && right.holder() == seat(hosted, right.site()).holder()) {
      return twinOutdoesSilence(hosted, commitWaitNs, nowNs) ? right.site().other() : null;
    }
    Site site = toward != null ? toward : usual(hosted, nowNs);
    WorkerHealth.Seat first = seat(hosted, site);
    boolean secondAble = seat(hosted, site.other()).able(strategy, nowNs);
    if (first.able(strategy, nowNs)) {
      if (secondAble && isCatchingUp(hosted, site, nowNs) && awaitsHome(hosted, first, nowNs)) {
        return null;
      }
      boolean behind =
          !first.ready(strategy, nowNs)
              && judge(hosted, nowNs).slower(site == hosted.deployment.home());
      return behind && secondAble && right.epoch() != 0 ? site.other() : site;
    }
    return secondAble && !awaitsHome(hosted, first, nowNs) ? site.other() : null;
  }

  WorkerHealth.Seat seat(StrategyRecord hosted, Site site) {
    return seats.at(site, hosted.worker());
  }

  /** A replica's first figures are those of the entries that were logged while it was loaded. */
  private boolean isCatchingUp(StrategyRecord hosted, Site site, long nowNs) {
    long twinNs = figureNs(hosted, site.other(), nowNs);
    return figureNs(hosted, site, nowNs) - twinNs > settings.readyLagNs();
  }

  /** A new strategy that is still starting at home would only be moved twice. */
  private boolean awaitsHome(StrategyRecord hosted, WorkerHealth.Seat home, long nowNs) {
    if (hosted.right.epoch() != 0 || (home.heardNs() != 0 && !home.fresh(nowNs))) {
      return false;
    }
    long sinceNs = awaitsHomeSinceNs.computeIfAbsent(hosted.strategy(), (long unused) -> nowNs);
    long waitNs = marketIsOpen() ? WAIT_NS : WAIT_WHILE_CLOSED_NS;
    return nowNs - sinceNs < (home.fresh(nowNs) ? waitNs : settings.leaseNs());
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

  /**
   * The holder's lease has ended, and one more renewal would let it go on. The twin takes over if
   * it would send sooner than that, and is not known to fall silent for as long itself. A holder
   * that stays silent is probably dead, and then any twin will do. That takes longer if the twin's
   * orders would expire while the holder's still would not, or if both are so far behind that the
   * right could not come back cheaply.
   *
   * <p>When a stall hits everyone, both leases end, and the twin's next renewal may come just
   * before the holder's. So the twin must have renewed twice, which gives the holder its turn.
   */
  private boolean twinOutdoesSilence(StrategyRecord hosted, long commitWaitNs, long nowNs) {
    int strategy = hosted.strategy();
    WorkerHealth.Seat holder = seat(hosted, hosted.right.site());
    WorkerHealth.Seat twin = seat(hosted, hosted.right.site().other());
    long silentNs = nowNs - holder.heardNs();
    long hiccupNs = Math.max(twin.hiccupNs(nowNs), judge(hosted, nowNs).noiseNs());
    long bothBehindNs = Math.min(twin.lagNs(strategy) / 2, holder.lagNs(strategy));
    if (!twin.able(strategy, nowNs)
        || silentNs < Math.max(hiccupNs, Math.min(bothBehindNs, LONGEST_WAIT_NS))) {
      return false;
    }
    boolean steady = twin.speaking(nowNs) && twin.steadyNs() >= settings.renewalNs();
    long inTimeNs = twin.tooLateFor(hosted) ? hosted.current().limits().maxAgeNs() : 0;
    if (silentNs >= Math.max(2 * settings.readyLagNs(), Math.min(inTimeNs, WAIT_NS))) {
      return steady || twin.heardTwiceSince(holder.heardNs() + settings.leaseNs());
    }
    return steady
        && !twin.guest()
        && twin.costNs(strategy) - commitWaitNs < holder.costNs(strategy) + silentNs;
  }

  /**
   * A large lane weighs each strategy so seldom that it misses stalls. The seats miss none. A guest
   * is only a standby, since it will have to change log nodes again.
   */
  private MoveReason verdict(StrategyRecord hosted, long nowNs) {
    Site from = hosted.right.site();
    WorkerHealth.Seat twin = seat(hosted, from.other());
    long steadyNs = twin.steadyNs();
    boolean stalledAlone = seat(hosted, from).steadyNs() > steadyNs + settings.leaseNs();
    return judge(hosted, nowNs)
        .verdict(twin.guest() ? 0 : stalledAlone ? steadyNs : Long.MAX_VALUE);
  }

  /** Returns where a right goes that nobody recalled. It stays away until home has rested. */
  private Site usual(StrategyRecord hosted, long nowNs) {
    Site home = hosted.deployment.home();
    if (drained(hosted, home) != drained(hosted, home.other())) {
      return drained(hosted, home) ? home.other() : home;
    }
    boolean isAway = hosted.right.epoch() != 0 && hosted.right.site() != home;
    return isAway && verdict(hosted, nowNs) == MoveReason.NONE ? home.other() : home;
  }

  private boolean drained(StrategyRecord hosted, Site site) {
    return state.get().drained(site, hosted.worker());
  }

  private Judge judge(StrategyRecord hosted, long nowNs) {
    Judge judge = judges.get(hosted.strategy());
    if (judge == null) {
      judge = new Judge(settings.failureTimeoutNs(), settings.readyLagNs());
      judges.put(hosted.strategy(), judge);
      loadingUntilNs = hosted.right.epoch() == 0 ? nowNs + LOADING_NS : loadingUntilNs;
    }
    if (hosted.right.epoch() != 0) {
      Site home = hosted.deployment.home();
      boolean blameless = drained(hosted, home) || loadsBeforeTheOpen(nowNs);
      judge.onHeld(hosted.right.site() == home, blameless, nowNs);
    }
    return judge;
  }
}
