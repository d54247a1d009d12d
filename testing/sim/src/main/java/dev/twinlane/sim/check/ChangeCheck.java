package dev.twinlane.sim.check;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.SavedState;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Each change is logged once, and every replica obeys it from exactly its position. */
public final class ChangeCheck {
  private final Plan plan;
  private final Events events;
  private final Map<Integer, TreeMap<Long, Terms>> histories = new HashMap<>();

  /** By strategy and the number of changes that it had by then, each logged outcome's failures. */
  private final Map<List<Long>, Integer> failures = new HashMap<>();

  private final Set<List<Long>> confirmed = new HashSet<>();

  /** How a strategy stands after so many changes. */
  private record Terms(long count, Deployment deployment, boolean paused) {}

  ChangeCheck(Plan plan, Events events) {
    this.plan = plan;
    this.events = events;
  }

  public Deployment latest(int strategy) {
    return at(strategy, Long.MAX_VALUE).deployment;
  }

  /** Returns what a strategy ran before its last change. */
  public Deployment.Code formerCode(int strategy) {
    long last = Objects.requireNonNull(histories.get(strategy)).lastKey();
    return at(strategy, last - 1).deployment.code();
  }

  public long count(int strategy) {
    return at(strategy, Long.MAX_VALUE).count;
  }

  /** A successor is as the plan says, but for the luggage that it starts from. */
  void logged(LaneChange.Arrive arrive) {
    Deployment first = arrive.successor();
    if (!first
        .with(draft -> draft.data.remove(SavedState.DATA_SET))
        .isSameAs(latest(first.strategy()))) {
      throw Events.violation(first.name(), "has other settings in lane", first.lane());
    }
    histories.put(first.strategy(), new TreeMap<>(Map.of(0L, new Terms(0, first, false))));
  }

  void logged(long position, Entry.Change change) {
    int strategy = change.deployment().strategy();
    Terms before = at(strategy, position);
    if (change.number() != before.count + 1) {
      throw Events.violation("change", change.number(), "of", strategy, "follows", before.count);
    }
    boolean paused =
        switch (change.action()) {
          case PAUSE -> true;
          case RESUME -> false;
          case REVISE,
              CANCEL_ORDERS,
              SET_POSITIONS,
              CORRECT_POSITIONS,
              SPLIT_POSITIONS,
              UPGRADE,
              ROLLBACK ->
              before.paused;
        };
    histories
        .computeIfAbsent(strategy, unused -> new TreeMap<>())
        .put(position, new Terms(change.number(), change.deployment(), paused));
    events.count(change.deployment().retired() ? "strategy retired" : "change " + change.action());
  }

  void logged(ChangeEntry.Outcome outcome) {
    Integer said = failures.put(key(outcome), outcome.failures());
    // The lane asks once more when the twins have agreed.
    if (said == null || said != outcome.failures() || !confirmed.add(key(outcome))) {
      events.count(outcome.failures() == 0 ? "change took effect" : "change failed");
    }
  }

  private List<Long> key(ChangeEntry.Outcome outcome) {
    return List.of((long) outcome.strategy(), at(outcome.strategy(), outcome.through()).count);
  }

  /** A replica is at a checkpoint. Only a fault excuses another deployment than the log's. */
  void reached(String endpoint, Replica replica) {
    ChangeEntry.Outcome own = replica.outcome();
    if (failures.getOrDefault(key(own), own.failures()) != own.failures()) {
      throw Events.violation(endpoint, "has another outcome than the log:", own);
    }
    if (replica.fault().isEmpty()
        && !replica.deployment().isSameAs(at(replica.strategy(), replica.position()).deployment)) {
      throw Events.violation(
          endpoint,
          "has another deployment of",
          replica.strategy(),
          "than the log at",
          replica.position());
    }
  }

  void saved(String endpoint, Order order) {
    Terms terms = at(order.strategy, OrderIds.position(order.id));
    if (order.kind != Order.Kind.CANCEL
        && ((terms.paused && order.cause != Order.Cause.MANUAL) || terms.deployment.retired())) {
      throw Events.violation(endpoint, "saves", OrderCheck.describe(order), "though it is stopped");
    }
  }

  private Terms at(int strategy, long position) {
    TreeMap<Long, Terms> history = histories.get(strategy);
    Map.Entry<Long, Terms> last = history == null ? null : history.floorEntry(position);
    return last == null ? new Terms(0, plan.deployments().get(strategy), false) : last.getValue();
  }
}
