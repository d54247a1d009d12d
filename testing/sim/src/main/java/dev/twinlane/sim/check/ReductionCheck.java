package dev.twinlane.sim.check;

import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Under reduce-only, a saved order fits in the position that the log's fills add up to, or is a
 * must-send hedge of another.
 */
final class ReductionCheck {
  private record Place(int strategy, int symbol) {}

  private final Plan plan;
  private final Events events;

  /** Each by log position. */
  private final Map<Place, NavigableMap<Long, Long>> positions = new HashMap<>();

  private final Map<Integer, NavigableMap<Long, Boolean>> reducing = new HashMap<>();

  /** The strategies whose positions an operator has set, so that fills no longer give them. */
  private final Set<Integer> adjusted = new HashSet<>();

  ReductionCheck(Plan plan, Events events) {
    this.plan = plan;
    this.events = events;
  }

  void logged(int lane, long position, Entry entry) {
    if (entry instanceof Entry.ReduceOnly order) {
      plan.deployments().stream()
          .filter(one -> one.lane() == lane && order.covers(one.name()))
          .forEach(
              one ->
                  reducing
                      .computeIfAbsent(one.strategy(), unused -> new TreeMap<>())
                      .put(position, order.on()));
    } else if (entry instanceof LaneChange.Arrive arrive) {
      boolean reduces =
          at(
              reducing.getOrDefault(arrive.predecessor(), Collections.emptyNavigableMap()),
              Long.MAX_VALUE,
              false);
      reducing.put(arrive.successor().strategy(), new TreeMap<>(Map.of(0L, reduces)));
    } else if (entry instanceof Entry.Change change && !change.deployment().carried().isEmpty()) {
      adjusted.add(change.deployment().strategy());
    }
  }

  void logged(long position, Report report) {
    if (report.type.isTrade()) {
      Order order = report.order;
      NavigableMap<Long, Long> history = history(order);
      history.put(position, at(history, position, 0L) + report.bought());
    }
  }

  void saved(String endpoint, Order order) {
    long position = OrderIds.position(order.id);
    if (order.kind == Order.Kind.CANCEL
        || adjusted.contains(order.strategy)
        || !at(
            reducing.getOrDefault(order.strategy, Collections.emptyNavigableMap()),
            position,
            false)) {
      return;
    }
    events.count("order saved under reduce-only");
    if (order.quantity > -order.side.sign() * at(history(order), position, 0L)
        && !(order.maxAgeNs == Order.NEVER_EXPIRES && hedgesAnotherSymbol(order, position))) {
      throw Events.violation(
          endpoint, "saves", OrderCheck.describe(order), "though it may only reduce");
    }
  }

  /** No strategy of the simulator names a group, so a hedge needs shares on the other side. */
  private boolean hedgesAnotherSymbol(Order order, long position) {
    return positions.entrySet().stream()
        .filter(held -> held.getKey().strategy == order.strategy)
        .filter(held -> held.getKey().symbol != order.symbol)
        .anyMatch(held -> order.side.sign() * at(held.getValue(), position, 0L) < 0);
  }

  private NavigableMap<Long, Long> history(Order order) {
    return positions.computeIfAbsent(
        new Place(order.strategy, order.symbol), unused -> new TreeMap<>());
  }

  private static <T> T at(NavigableMap<Long, T> history, long position, T atFirst) {
    Map.Entry<Long, T> last = history.floorEntry(position);
    return last == null ? atFirst : last.getValue();
  }
}
