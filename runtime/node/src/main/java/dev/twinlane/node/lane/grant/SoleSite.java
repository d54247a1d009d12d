package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog.PeerState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Settings;
import org.jspecify.annotations.Nullable;

/** One lane's part in the choice of a {@link TradingSide}. */
public final class SoleSite {
  /** What a strategy that trades counts for. A stopped one has only cancels and manual orders. */
  private static final long LIVE_WEIGHT = 1 << 20;

  private final TradingSide side;
  private final Site here;
  private final int lane;
  private final WorkerHealth health;
  private final Settings settings;
  private boolean apart;
  private boolean hasGuests;
  private long turn;

  /** Whether the resting side has stopped in this lane, and whether it has in all. */
  private boolean cleared;

  private boolean allCleared;
  private TradingSide.@Nullable Count untold;
  private long countAtNs;
  private long oneLateSinceNs = Long.MAX_VALUE;

  public SoleSite(TradingSide side, Site here, int lane, WorkerHealth health) {
    this.side = side;
    this.here = here;
    this.lane = lane;
    this.health = health;
    settings = health.settings();
  }

  /** Returns the only site that may emit, or null if each strategy is judged by itself. */
  @Nullable Site get() {
    if (!apart) {
      return null;
    }
    return guestsTrade() ? here.other() : hasGuests ? here : null;
  }

  /** Returns whether a site's workers must not emit, should they be heard again. */
  boolean rests(Site site) {
    return apart && guestsTrade() == (site == here);
  }

  /** Returns whether trading is passing to the other side, which must not start yet. */
  boolean isTurning() {
    return apart && !allCleared;
  }

  /** Returns whether the other lanes wait for {@link #onCleared}. */
  boolean mustClear() {
    return apart && !cleared;
  }

  /** Nobody can send in this lane for the side that rests. */
  void onCleared() {
    cleared = true;
    countAtNs = 0;
  }

  /** Takes the count of a lane of another log node. */
  void onCount(TradingSide.Count count, TradingSide.Way way, long nowNs) {
    side.report(count, way, nowNs, staleAtNs(nowNs));
  }

  /** Returns this lane's latest count, once. */
  TradingSide.@Nullable Count takeCount() {
    TradingSide.Count count = untold;
    untold = null;
    return count;
  }

  void poll(LaneState state, PeerState peer, boolean leads, long nowNs) {
    boolean wasApart = apart;
    apart = peer == PeerState.DOWN || peer == PeerState.APART;
    if (wasApart && !apart) {
      hasGuests = false;
      countAtNs = 0;
      oneLateSinceNs = Long.MAX_VALUE;
    }
    if (!apart) {
      sayInTouch(state, nowNs);
      return;
    }
    if (!wasApart || nowNs >= countAtNs) {
      long restNs = SlicedPass.restAfterNs(state.strategies().size());
      countAtNs = nowNs + Math.max(settings.renewalNs() / 2, restNs);
      count(state, nowNs);
    }
    if (!wasApart || turn != side.turn()) {
      turn = side.turn();
      cleared = false;
      // A plain takeover waits for no other lane.
      allCleared = !wasApart && !guestsTrade();
    }
    cleared |= !leads || get() == null;
    allCleared = allCleared || side.isClearFor(turn, settings.longestLeaseNs(), nowNs);
  }

  /**
   * Without this, the other lanes could not tell a lane that is in touch from one that is silent.
   */
  private void sayInTouch(LaneState state, long nowNs) {
    if (nowNs >= countAtNs) {
      countAtNs = nowNs + settings.readyLagNs() / 2;
      TradingSide.Count count = TradingSide.Count.inTouch(lane);
      side.report(count, TradingSide.Way.LOCAL, nowNs, staleAtNs(nowNs));
      untold = state.version() >= TradingSide.Count.IN_TOUCH_SINCE ? count : null;
    }
  }

  private boolean guestsTrade() {
    return TradingSide.guestsTradeIn(turn);
  }

  private long staleAtNs(long nowNs) {
    return nowNs + 2 * settings.readyLagNs();
  }

  private void count(LaneState state, long nowNs) {
    long own = 0;
    long guests = 0;
    boolean oneIsLate = false;
    for (StrategyRecord strategy : state.strategies()) {
      WorkerHealth.Vitals host = health.at(here, strategy.worker());
      WorkerHealth.Vitals twin = health.at(here.other(), strategy.worker());
      hasGuests |= twin.guest() && twin.fresh(nowNs);
      if (!state.barsEmitter(strategy)) {
        oneIsLate |=
            host.fresh(nowNs)
                && twin.fresh(nowNs)
                && isLate(strategy, host, nowNs) != isLate(strategy, twin, nowNs);
        boolean handedHere =
            state.drained(here.other(), strategy.worker())
                && !state.drained(here, strategy.worker());
        long weight = strategy.stopped().isEmpty() ? LIVE_WEIGHT : 1;
        // Workers that die together are found dead one by one. So the side that trades counts
        // a strategy as soon as the other falls silent.
        boolean twinFails = fails(strategy, twin, nowNs) || (!guestsTrade() && !twin.fresh(nowNs));
        boolean hostFails = fails(strategy, host, nowNs) || (guestsTrade() && !host.fresh(nowNs));
        own += runs(strategy, host, nowNs) && (handedHere || twinFails) ? weight : 0;
        guests += twin.guest() && runs(strategy, twin, nowNs) && hostFails ? weight : 0;
      }
    }
    oneLateSinceNs = oneIsLate ? Math.min(oneLateSinceNs, nowNs) : Long.MAX_VALUE;
    untold = new TradingSide.Count(lane, own, guests, turn, cleared, false);
    side.report(untold, TradingSide.Way.LOCAL, nowNs, staleAtNs(nowNs));
  }

  /**
   * After a stall of this node or the feed, one worker's renewal is read just before the other's.
   */
  private boolean runs(StrategyRecord strategy, WorkerHealth.Vitals worker, long nowNs) {
    return !fails(strategy, worker, nowNs)
        && worker.inTimeFor(strategy)
        && worker.heardTwiceSince(nowNs - settings.readyLagNs());
  }

  /** Lateness must last, since twins do not recover from a common stall at the same moment. */
  private boolean fails(StrategyRecord strategy, WorkerHealth.Vitals worker, long nowNs) {
    return worker.holder() == 0
        || nowNs - worker.heardNs() >= 2 * settings.readyLagNs()
        || !worker.latest().ready(strategy.number())
        || (isLate(strategy, worker, nowNs) && oneLateSinceNs <= nowNs - settings.readyLagNs());
  }

  /** Jitter alone can pass a tight age limit, and must not move every emitter. */
  private static boolean isLate(StrategyRecord strategy, WorkerHealth.Vitals worker, long nowNs) {
    return worker.tooLateFor(strategy) && !worker.ready(strategy.number(), nowNs);
  }
}
