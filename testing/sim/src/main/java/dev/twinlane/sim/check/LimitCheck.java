package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.api.Prices;
import dev.twinlane.fakes.World;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** No saved intent passes its strategy's size, notional or rate limit. */
final class LimitCheck {
  private static final long WINDOW_NS = 2 * World.SECOND_NS;

  private final Plan plan;
  private final Map<Integer, Long> lastIds = new HashMap<>();

  /** By strategy, the log times of its latest orders. */
  private final Map<Integer, ArrayDeque<Long>> recent = new HashMap<>();

  LimitCheck(Plan plan) {
    this.plan = plan;
  }

  /** Every replica saves every intent. Each counts once. */
  void saved(Order order, long logTimeNs) {
    if (order.kind == Order.Kind.CANCEL || order.id <= lastIds.getOrDefault(order.strategy, 0L)) {
      return;
    }
    lastIds.put(order.strategy, order.id);
    Deployment.Limits limits = plan.deployments().get(order.strategy).limits();
    if (order.quantity > limits.maxOrderQuantity()
        || order.quantity * order.price > limits.guards().maxNotional() * Prices.UNIT) {
      throw violation("limits:", OrderCheck.describe(order), "is too large");
    }
    ArrayDeque<Long> times = recent.computeIfAbsent(order.strategy, unused -> new ArrayDeque<>());
    times.add(logTimeNs);
    times.removeIf(timeNs -> timeNs < logTimeNs - WINDOW_NS);
    long since = times.size();
    for (long timeNs : times) {
      // A second's worth may come at once, and the rest at the rate.
      long allowedNs = logTimeNs - timeNs + World.SECOND_NS;
      if (since-- * World.SECOND_NS > allowedNs * limits.guards().ordersPerSecond()) {
        throw violation("limits:", OrderCheck.describe(order), "comes too soon");
      }
    }
  }
}
