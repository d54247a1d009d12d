package dev.twinlane.sim.check;

import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * No share is raised beyond what the other members of its groups have released, in whichever lane.
 */
final class ShareLogCheck {
  /** What the logs say of one strategy, by measure. */
  private static final class Holder {
    final Map<Integer, Long> shares = new HashMap<>();
    final Map<Integer, Long> highest = new HashMap<>();
    long loweredAt;
  }

  private final Plan plan;
  private final Events events;
  private final List<Holder> holders;
  private final Map<Integer, LimitEntry.Policy> policies = new HashMap<>();

  ShareLogCheck(Plan plan, Events events) {
    this.plan = plan;
    this.events = events;
    holders = plan.deployments().stream().map(any -> new Holder()).toList();
  }

  /** The simulator's groups name their members, or are the whole firm. */
  static boolean has(RiskGroup group, Deployment strategy) {
    return group.strategies().contains("*") || group.strategies().contains(strategy.name());
  }

  void logged(int lane, long position, Entry entry) {
    if (entry instanceof LimitEntry.Policy policy) {
      policies.put(lane, policy);
    } else if (entry instanceof LimitEntry.Binding binding && binding.policy() != 0) {
      Holder holder = holders.get(binding.strategy());
      holder.shares.keySet().retainAll(binding.measures());
      holder.highest.keySet().retainAll(binding.measures());
      binding.measures().forEach(measure -> holder.shares.putIfAbsent(measure, 0L));
    } else if (entry instanceof LimitEntry.Usage usage
        && usage.position() >= holders.get(usage.strategy()).loweredAt) {
      holders.get(usage.strategy()).highest.putAll(holders.get(usage.strategy()).shares);
    } else if (entry instanceof LimitEntry.Share share) {
      Holder holder = holders.get(share.strategy());
      share
          .amounts()
          .forEach(
              (measure, amount) -> {
                Long before = holder.shares.replace(measure, amount);
                if (before != null && amount < before) {
                  events.count("share lowered");
                  holder.loweredAt = position;
                } else if (before != null && amount > before) {
                  events.count("share raised");
                  holder.highest.merge(measure, amount, Math::max);
                  checkGroups(lane, share.strategy(), measure, amount);
                }
              });
    }
  }

  /** The others count with all that they may still hold, and this one with what it is given. */
  private void checkGroups(int lane, int strategy, int measure, long amount) {
    for (RiskGroup group : Objects.requireNonNull(policies.get(lane)).groups()) {
      long given =
          amount
              + plan.deployments().stream()
                  .filter(one -> has(group, one) && one.strategy() != strategy)
                  .mapToLong(one -> holders.get(one.strategy()).highest.getOrDefault(measure, 0L))
                  .sum();
      if (has(group, plan.deployments().get(strategy))
          && given > group.bounds().getOrDefault(measure, Long.MAX_VALUE)) {
        throw Events.violation("groups:", given, "of measure", measure, "are given out in", group);
      }
    }
  }
}
