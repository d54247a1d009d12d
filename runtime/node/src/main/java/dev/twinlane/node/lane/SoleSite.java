package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog.PeerState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Settings;
import org.jspecify.annotations.Nullable;

/** One lane's part in the choice of a {@link TradingSide}. */
final class SoleSite {
  /** What a strategy that trades counts for. A stopped one has only cancels and manual orders. */
  private static final long LIVE_WEIGHT = 1 << 20;

  private final TradingSide side;
  private final Site here;
  private final int lane;
  private final WorkerHealth health;
  private final Settings settings;
  private boolean apart;
  private boolean hasGuests;
  private long countAtNs;
  private long oneLateSinceNs = Long.MAX_VALUE;

  SoleSite(TradingSide side, Site here, int lane, WorkerHealth health) {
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
    return side.guestsTrade() ? here.other() : hasGuests ? here : null;
  }

  void poll(LaneState state, PeerState peer, long nowNs) {
    boolean wasApart = apart;
    apart = peer == PeerState.DOWN || peer == PeerState.APART;
    if (wasApart && !apart) {
      side.withdraw(lane);
      hasGuests = false;
      countAtNs = 0;
      oneLateSinceNs = Long.MAX_VALUE;
    } else if (apart && nowNs >= countAtNs) {
      long restNs = SlicedPass.restAfterNs(state.strategies().size());
      countAtNs = nowNs + Math.max(settings.renewalNs() / 2, restNs);
      count(state, nowNs);
    }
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
        own +=
            runs(strategy, host, nowNs) && (handedHere || fails(strategy, twin, nowNs))
                ? weight
                : 0;
        guests +=
            twin.guest() && runs(strategy, twin, nowNs) && fails(strategy, host, nowNs)
                ? weight
                : 0;
      }
    }
    oneLateSinceNs = oneIsLate ? Math.min(oneLateSinceNs, nowNs) : Long.MAX_VALUE;
    side.report(lane, new TradingSide.Claims(own, guests));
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
