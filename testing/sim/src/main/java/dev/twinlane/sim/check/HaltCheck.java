package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * A worker that has confirmed a halt sends nothing but cancels, nor does any other from a lease
 * after it is logged. What it held is never sent, and replicas save nothing under it.
 */
public final class HaltCheck {
  private static final long NEVER = Long.MAX_VALUE;

  private final Plan plan;
  private final Events events;
  private final IntToLongFunction leaseNs;
  private final List<Halt> halts = new ArrayList<>();

  /** One halt of one strategy. */
  private static final class Halt {
    final long id;
    final Deployment strategy;

    /** By the endpoints that confirmed it, whether their files of halts are as they left them. */
    final Map<String, BooleanSupplier> confirmed = new HashMap<>();

    long loggedNs = NEVER;
    long loggedAt = NEVER;
    long liftedAt = NEVER;

    Halt(long id, Deployment strategy) {
      this.id = id;
      this.strategy = strategy;
    }
  }

  HaltCheck(Plan plan, Events events, IntToLongFunction leaseNs) {
    this.leaseNs = leaseNs;
    this.plan = plan;
    this.events = events;
  }

  public void given(int lane, Entry.Halt order) {
    plan.deployments().stream()
        .filter(deployment -> deployment.lane() == lane && order.covers(deployment.name()))
        .forEach(deployment -> halts.add(new Halt(order.id(), deployment)));
  }

  /** A node says that the halt is on its disk. */
  public void confirmed(String endpoint, FakeDisk disk, Entry.Halt order) {
    long harms = disk.harms(PendingHalts.FILE);
    withId(order.id())
        .forEach(
            halt -> halt.confirmed.put(endpoint, () -> disk.harms(PendingHalts.FILE) == harms));
  }

  /** Returns whether some node has confirmed a halt, and has no excuse for losing it. */
  public boolean isKept(Entry.Halt order) {
    return withId(order.id())
        .anyMatch(halt -> halt.confirmed.keySet().stream().anyMatch(node -> keeps(halt, node)));
  }

  public boolean isLogged(int lane, Entry.Halt order) {
    return withId(order.id()).anyMatch(h -> h.strategy.lane() == lane && h.loggedAt != NEVER);
  }

  void logged(int lane, long position, Entry entry) {
    for (Halt halt : halts) {
      if (halt.strategy.lane() != lane) {
        continue;
      }
      if (entry instanceof Entry.Halt order
          && order.id() == halt.id
          && order.covers(halt.strategy.name())) {
        if (halt.liftedAt != NEVER) {
          throw violation("a halt was logged again after its lifting:", order);
        }
        halt.loggedAt = Math.min(halt.loggedAt, position);
        halt.loggedNs = Math.min(halt.loggedNs, events.nowNs());
      } else if (entry instanceof Entry.Lift lift
          && lift.frees(halt.strategy.name(), halt.loggedAt)) {
        halt.liftedAt = Math.min(halt.liftedAt, position);
      }
    }
  }

  void saved(Order order) {
    // A strategy that is deployed under a halt gets an entry of its own, before it sees any other.
    if (holding(order).anyMatch(halt -> halt.loggedAt < OrderIds.position(order.id))) {
      throw violation("halt:", OrderCheck.describe(order), "was saved under a halt");
    }
  }

  void sending(String endpoint, Order order) {
    if (holding(order)
        .anyMatch(
            halt ->
                keeps(halt, endpoint)
                    || events.nowNs() - leaseNs.applyAsLong(halt.strategy.lane())
                        > halt.loggedNs)) {
      throw violation("halt:", endpoint, "sends", OrderCheck.describe(order));
    }
  }

  /** Returns whether a halt that the log holds may have caught an intent. */
  boolean mayCancel(Order order) {
    return holding(order).anyMatch(halt -> halt.loggedAt != NEVER);
  }

  private Stream<Halt> holding(Order order) {
    return halts.stream()
        .filter(
            halt -> halt.strategy.strategy() == order.strategy && order.kind != Order.Kind.CANCEL)
        .filter(halt -> OrderIds.position(order.id) < halt.liftedAt);
  }

  private Stream<Halt> withId(long id) {
    return halts.stream().filter(halt -> halt.id == id);
  }

  /** Until the log holds a halt, it is only as safe as the disks that do. */
  private static boolean keeps(Halt halt, String endpoint) {
    BooleanSupplier unharmed = halt.confirmed.get(endpoint);
    return unharmed != null && unharmed.getAsBoolean();
  }
}
