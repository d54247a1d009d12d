package dev.twinlane.node.lane.grant;

import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Remembers when each strategy's orders last went out in time, or would have if it had made any.
 * One moment cannot tell that: a lease lapses and is renewed, and a replica that is behind sends
 * all the while.
 */
public final class OrderFlows {
  /** A shorter break delays orders, and is no stop. A desk looks again after as long. */
  private static final long LONGEST_BREAK_NS = 250_000_000;

  private static final long LOOK_EVERY_NS = 20_000_000;

  /** A replica that stands still seems to move by less, as its renewals' ways differ. */
  private static final long LEAST_STEP_NS = 50_000_000;

  private final WorkerHealth health;
  private final Int2ObjectHashMap<Flow> flows = new Int2ObjectHashMap<>();
  private final SlicedPass pass = new SlicedPass(LOOK_EVERY_NS);

  private static final class Flow {
    /** When the ticks came about that its emitter had reached, on this node's clock. */
    long reachedNs = Long.MIN_VALUE;

    long flowsUntilNs;
    long epoch;
  }

  OrderFlows(WorkerHealth health) {
    this.health = health;
  }

  /** The state must reflect all that is committed. */
  void poll(LaneState state, long nowNs) {
    int count = pass.advance(state.strategies().size(), nowNs);
    for (int i = 0; i < count; i++) {
      look(pass.get(state.strategies(), i));
    }
  }

  /** What went out under a right that has been given up says nothing of the next. */
  public boolean flowing(StrategyRecord strategy, long nowNs) {
    Flow flow = flows.get(strategy.number());
    return flow != null
        && strategy.right.holder() != 0
        && flow.epoch == strategy.right.epoch()
        && nowNs < flow.flowsUntilNs;
  }

  private void look(StrategyRecord strategy) {
    GrantState right = strategy.right;
    WorkerHealth.Vitals vitals = health.at(right.site(), strategy.worker());
    if (right.holder() != vitals.holder()
        || !vitals.fenced(strategy)
        || !vitals.latest().leased
        || !vitals.latest().ready(strategy.number())
        || vitals.tooLateFor(strategy)) {
      return;
    }
    Flow flow = flows.computeIfAbsent(strategy.number(), (int unused) -> new Flow());
    long reachedNs = vitals.heardNs() - vitals.latest().delayNs(strategy.number());
    if (reachedNs >= flow.reachedNs + LEAST_STEP_NS) {
      flow.reachedNs = reachedNs;
      flow.epoch = right.epoch();
      flow.flowsUntilNs = vitals.heardNs() + Math.max(LONGEST_BREAK_NS, 3 * pass.passNs());
    }
  }
}
