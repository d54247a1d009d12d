package dev.twinlane.admin.fleet;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.lane.limits.Membership;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the shares of position limits: one for each member and limited symbol that it has. One log
 * node divides those of all lanes, and no lane's leader can count them.
 */
final class ShareCount {
  static final int MOST = 400_000;

  private ShareCount() {}

  /** Throws {@link BadInputException} if a new policy would make too many. */
  static void checkPolicy(Roster roster, LimitEntry.Policy before, LimitEntry.Policy next)
      throws IOException {
    if (mayExceed(next, roster.names().size())) {
      Collection<Deployment> fleet = fleet(roster).values();
      require(count(before, fleet), count(next, fleet));
    }
  }

  /** Likewise for steps that deploy strategies or give them other symbols. */
  static void checkSteps(Roster roster, List<Step> steps) throws IOException {
    if (steps.stream().noneMatch(ShareCount::changesSymbols)) {
      return;
    }
    LimitEntry.Policy policy = GroupStanding.policyOf(roster.operator, roster.timeout);
    if (limits(policy) > 0 && mayExceed(policy, roster.names().size() + steps.size())) {
      Map<String, Deployment> fleet = fleet(roster);
      long before = count(policy, fleet.values());
      steps.forEach(step -> fleet.put(step.name(), step.next()));
      require(before, count(policy, fleet.values()));
    }
  }

  private static boolean changesSymbols(Step step) {
    return step.before() == null
        || !Arrays.equals(step.next().symbols(), step.before().deployment().symbols());
  }

  /** Spares a small firm the look at every strategy. */
  private static boolean mayExceed(LimitEntry.Policy policy, long strategies) {
    return strategies * limits(policy) > MOST;
  }

  private static int limits(LimitEntry.Policy policy) {
    return policy.groups().stream().mapToInt(group -> group.maxPosition().size()).sum();
  }

  private static Map<String, Deployment> fleet(Roster roster) throws IOException {
    Map<String, Deployment> byName = new HashMap<>();
    roster
        .describe(roster.all(), false)
        .forEach(one -> byName.put(one.deployment().name(), one.deployment()));
    return byName;
  }

  static long count(LimitEntry.Policy policy, Collection<Deployment> fleet) {
    Membership groups = new Membership(policy);
    return fleet.stream()
        .filter(one -> !one.retired())
        .mapToLong(one -> groups.limitedSymbols(one).cardinality())
        .sum();
  }

  /** A cluster that has too many already may still have fewer. */
  static void require(long before, long after) {
    if (after > MOST && after > before) {
      throw new BadInputException(
          "a cluster can have %d shares of position limits, one for each member and limited symbol that it has, and this makes %d"
              .formatted(MOST, after));
    }
  }
}
