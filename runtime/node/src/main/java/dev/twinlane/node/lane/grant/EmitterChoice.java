package dev.twinlane.node.lane.grant;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Site;
import dev.twinlane.log.timing.Judge;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.FeedSilence;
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

  final SoleSite soleSite;
  private final Supplier<LaneState> state;
  private final WorkerHealth health;
  private final Settings settings;
  private final SlicedPass pass;
  private final Int2ObjectHashMap<Judge> judges = new Int2ObjectHashMap<>();

  /** By strategy that has never been granted, since when only its twin has been able. */
  private final Long2LongHashMap awaitsHomeSinceNs = new Long2LongHashMap(Long.MIN_VALUE);

  private long loadingUntilNs = Long.MIN_VALUE;
  private long ticks;
  private long tickedNs;

  EmitterChoice(Supplier<LaneState> state, WorkerHealth health, SoleSite soleSite) {
    this.state = state;
    this.health = health;
    this.soleSite = soleSite;
    settings = health.settings();
    pass = new SlicedPass(settings.renewalNs() / 2);
  }

  /** Renewals wake the lane often enough, so this needs no deadline. */
  void weigh(long nowNs) {
    tickedNs = state.get().ticks == ticks ? tickedNs : nowNs;
    ticks = state.get().ticks;
    List<StrategyRecord> strategies = state.get().strategies();
    int count = pass.advance(strategies.size(), nowNs);
    for (int i = 0; i < count; i++) {
      StrategyRecord strategy = pass.get(strategies, i);
      Site home = strategy.deployment.home();
      Judge judge = judge(strategy, nowNs);
      // Which site loads it first says nothing of either.
      if (strategy.right.epoch() != 0) {
        judge.weigh(
            figureNs(strategy, home, nowNs), figureNs(strategy, home.other(), nowNs), nowNs);
      }
    }
  }

  private long figureNs(StrategyRecord strategy, Site site, long nowNs) {
    WorkerHealth.Vitals vitals = vitals(strategy, site);
    if (loadsBeforeTheOpen(nowNs)) {
      return vitals.able(strategy.number(), nowNs) ? 0 : Judge.NEVER_NS;
    }
    return vitals.expectedNs(strategy.number(), nowNs);
  }

  /** Those stalls delay no order, and if remembered would keep emitters from home at the open. */
  private boolean loadsBeforeTheOpen(long nowNs) {
    return nowNs < loadingUntilNs && !marketIsOpen();
  }

  /** Log time runs ahead of ticks that come ever later, so no worker's lag shows that peak. */
  private boolean ticksTrail(long nowNs) {
    return state.get().feedSilentSinceNs != 0 && nowNs - tickedNs < FeedSilence.AFTER_NS / 2;
  }

  private boolean marketIsOpen() {
    var session = state.get().session;
    return session != null && session.open();
  }

  /** Returns whether a right is held at a site that may not trade now. */
  boolean isAtBarredSite(StrategyRecord strategy) {
    return soleSite.get() == strategy.right.site().other();
  }

  /**
   * Returns whether a right's holder is long silent, and could come back as a guest out of turn.
   */
  boolean isStranded(StrategyRecord strategy, long nowNs) {
    Site site = strategy.right.site();
    return soleSite.rests(site)
        && nowNs - vitals(strategy, site).heardNs() >= settings.readyLagNs()
        && !vitals(strategy, site.other()).able(strategy.number(), nowNs);
  }

  /** Returns whether a right's holder is gone, and a worker is there that cannot emit yet. */
  boolean isReloading(StrategyRecord strategy, long nowNs) {
    WorkerHealth.Vitals last = vitals(strategy, strategy.right.site());
    WorkerHealth.Vitals twin = vitals(strategy, strategy.right.site().other());
    boolean holderIsGone =
        last.holder() != strategy.right.holder() || nowNs - last.heardNs() >= WAIT_NS / 2;
    return holderIsGone && (loads(strategy, last, nowNs) || loads(strategy, twin, nowNs));
  }

  private static boolean loads(StrategyRecord strategy, WorkerHealth.Vitals worker, long nowNs) {
    return worker.fresh(nowNs) && !worker.able(strategy.number(), nowNs);
  }

  /** Returns why a right whose holder has a lease should go to the twin, or {@code NONE}. */
  MoveReason whyMove(StrategyRecord strategy, long nowNs) {
    if (soleSite.get() != null) {
      return isAtBarredSite(strategy) ? MoveReason.ONE_SITE : MoveReason.NONE;
    }
    int number = strategy.number();
    Site from = strategy.right.site();
    WorkerHealth.Vitals twin = vitals(strategy, from.other());
    WorkerHealth.Vitals holder = vitals(strategy, from);
    // A silent holder would not hear a recall, and is left to its lease.
    if (!holder.speaking(nowNs)
        || !twin.speaking(nowNs)
        || !twin.able(number, nowNs)
        || (twin.guest() && !holder.tooLateFor(strategy))
        || !soonAtItsGrant(strategy, twin, holder, nowNs)) {
      return MoveReason.NONE;
    }
    MoveReason verdict = verdict(strategy, nowNs);
    if (drained(strategy, from) == drained(strategy, from.other())) {
      return verdict;
    } else if (verdict == MoveReason.SLOWER && !holder.ready(number, nowNs)) {
      return verdict;
    }
    boolean fit = twin.ready(number, nowNs) && twin.steadyNs() >= settings.failureTimeoutNs();
    if (fit && holder.guest() && !drained(strategy, from) && !twin.tooLateFor(strategy)) {
      return MoveReason.SLOWER; // A guest is only a standby, even to a twin that is handed over.
    }
    return drained(strategy, from) && fit ? MoveReason.HANDED_OVER : MoveReason.NONE;
  }

  /**
   * Returns the site to grant a right under which nobody can send now, or null to leave it.
   *
   * @param toward the site for whose sake it was recalled
   */
  @Nullable Site successor(
      StrategyRecord strategy, @Nullable Site toward, Leases leases, long nowNs) {
    GrantState right = strategy.right;
    int number = strategy.number();
    boolean holderMayGoOn =
        right.holder() != 0
            && !right.recalled()
            && right.holder() == vitals(strategy, right.site()).holder();
    Site sole = soleSite.get();
    if (sole != null) {
      boolean staysPut = soleSite.isTurning() || (holderMayGoOn && right.site() == sole);
      return !staysPut && vitals(strategy, sole).able(number, nowNs) ? sole : null;
    } else if (holderMayGoOn) {
      return twinOutdoesSilence(strategy, leases, nowNs) ? right.site().other() : null;
    }
    Site site = toward != null ? toward : usual(strategy, nowNs);
    WorkerHealth.Vitals first = vitals(strategy, site);
    boolean secondAble = vitals(strategy, site.other()).able(number, nowNs);
    if (first.able(number, nowNs)) {
      if (secondAble && isCatchingUp(strategy, site, nowNs) && awaitsHome(strategy, first, nowNs)) {
        return null;
      }
      boolean behind =
          !first.ready(number, nowNs)
              && judge(strategy, nowNs).slower(site == strategy.deployment.home());
      return behind && secondAble && right.epoch() != 0 ? site.other() : site;
    }
    return secondAble && !awaitsHome(strategy, first, nowNs) ? site.other() : null;
  }

  WorkerHealth.Vitals vitals(StrategyRecord strategy, Site site) {
    return health.at(site, strategy.worker());
  }

  /** A replica's first figures are those of the entries that were logged while it was loaded. */
  private boolean isCatchingUp(StrategyRecord strategy, Site site, long nowNs) {
    long twinNs = figureNs(strategy, site.other(), nowNs);
    return figureNs(strategy, site, nowNs) - twinNs > settings.readyLagNs();
  }

  /** A new strategy that is still starting at home would only be moved twice. */
  private boolean awaitsHome(StrategyRecord strategy, WorkerHealth.Vitals home, long nowNs) {
    if (strategy.right.epoch() != 0 || (home.heardNs() != 0 && !home.fresh(nowNs))) {
      return false;
    }
    long sinceNs = awaitsHomeSinceNs.computeIfAbsent(strategy.number(), (long unused) -> nowNs);
    long waitNs = marketIsOpen() ? WAIT_NS : WAIT_WHILE_CLOSED_NS;
    return nowNs - sinceNs < (home.fresh(nowNs) ? waitNs : settings.leaseNs());
  }

  /**
   * A new holder sends nothing until it has replayed up to its grant, while one that is merely late
   * sends all the time. So the right goes to a twin that is behind only if that is little beside
   * the holder's lag, or if its orders would be in time and the holder's expire.
   */
  private static boolean soonAtItsGrant(
      StrategyRecord strategy, WorkerHealth.Vitals twin, WorkerHealth.Vitals holder, long nowNs) {
    int number = strategy.number();
    return twin.ready(number, nowNs)
        || 4 * twin.lagNs(number) <= holder.lagNs(number)
        || (holder.tooLateFor(strategy) && !twin.tooLateFor(strategy));
  }

  /**
   * The holder's lease has ended, and one more renewal would let it go on. The twin takes over if
   * it would send sooner than that, and is not known to fall silent for as long itself. A holder
   * that stays silent is probably dead, and then any twin will do. That takes longer if the twin's
   * orders would expire while the holder's still would not, or if both are so far behind that the
   * right could not come back cheaply. A holder whose log node is lost to the witness too is taken
   * for dead at once: that is no hiccup, and a twin catches up only slowly until it is granted.
   *
   * <p>When a stall hits everyone, both leases end, and the twin's next renewal may come just
   * before the holder's. So the twin must have renewed twice, which gives the holder its turn.
   */
  private boolean twinOutdoesSilence(StrategyRecord strategy, Leases leases, long nowNs) {
    int number = strategy.number();
    WorkerHealth.Vitals holder = vitals(strategy, strategy.right.site());
    WorkerHealth.Vitals twin = vitals(strategy, strategy.right.site().other());
    long silentNs = nowNs - holder.heardNs();
    // With the other site's log node down, a twin that speaks and is no guest is of this site.
    boolean siteLost = leases.peerSeemsDown() && twin.speaking(nowNs) && !twin.guest();
    long hiccupNs = siteLost ? 0 : Math.max(twin.hiccupNs(nowNs), judge(strategy, nowNs).noiseNs());
    long bothBehindNs =
        Math.min(twin.lagNs(number) / 2, holder.lagNs(number))
            + (ticksTrail(nowNs) && !siteLost ? FeedSilence.AFTER_NS : 0);
    if (!twin.able(number, nowNs)
        || silentNs < Math.max(hiccupNs, Math.min(bothBehindNs, LONGEST_WAIT_NS))) {
      return false;
    }
    boolean steady = twin.speaking(nowNs) && twin.steadyNs() >= settings.renewalNs();
    long inTimeNs = twin.tooLateFor(strategy) ? strategy.current().limits().maxAgeNs() : 0;
    long deadNs = siteLost ? 0 : 2 * settings.readyLagNs();
    if (silentNs >= Math.max(deadNs, Math.min(inTimeNs, WAIT_NS))) {
      return steady || twin.heardTwiceSince(holder.heardNs() + settings.leaseNs());
    }
    // No choice of site would mend the log's own lateness.
    return steady
        && !twin.guest()
        && twin.costNs(number) - leases.commitWaitNs(nowNs) < holder.costNs(number) + silentNs;
  }

  /**
   * A large lane weighs each strategy so seldom that it misses stalls. The vitals miss none. A
   * guest is only a standby, since it will have to change log nodes again.
   */
  private MoveReason verdict(StrategyRecord strategy, long nowNs) {
    Site from = strategy.right.site();
    WorkerHealth.Vitals twin = vitals(strategy, from.other());
    long steadyNs = twin.steadyNs();
    boolean stalledAlone = vitals(strategy, from).steadyNs() > steadyNs + settings.leaseNs();
    return judge(strategy, nowNs)
        .verdict(twin.guest() ? 0 : stalledAlone ? steadyNs : Long.MAX_VALUE);
  }

  /** Returns where a right goes that nobody recalled. It stays away until home has rested. */
  private Site usual(StrategyRecord strategy, long nowNs) {
    Site home = strategy.deployment.home();
    if (drained(strategy, home) != drained(strategy, home.other())) {
      return drained(strategy, home) ? home.other() : home;
    }
    boolean isAway = strategy.right.epoch() != 0 && strategy.right.site() != home;
    return isAway && verdict(strategy, nowNs) == MoveReason.NONE ? home.other() : home;
  }

  private boolean drained(StrategyRecord strategy, Site site) {
    return state.get().drained(site, strategy.worker());
  }

  private Judge judge(StrategyRecord strategy, long nowNs) {
    Judge judge = judges.get(strategy.number());
    if (judge == null) {
      judge = new Judge(settings.failureTimeoutNs(), settings.readyLagNs());
      judges.put(strategy.number(), judge);
      loadingUntilNs = strategy.right.epoch() == 0 ? nowNs + LOADING_NS : loadingUntilNs;
    }
    if (strategy.right.epoch() != 0) {
      Site home = strategy.deployment.home();
      boolean blameless = drained(strategy, home) || loadsBeforeTheOpen(nowNs);
      judge.onHeld(strategy.right.site() == home, blameless, nowNs);
    }
    return judge;
  }
}
