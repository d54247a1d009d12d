package dev.twinlane.admin.fleet;

import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A group as it stands while its strategies are changed: with the stricter of two sets of limits.
 */
final class Tightening {
  private static final int NAME_KEPT = 24;

  private Tightening() {}

  /**
   * Returns the groups that stand for one meanwhile. If it cannot bind the members that leave, its
   * old form stays beside it under another name.
   *
   * @param policy tells that name from one that an earlier request, which was cut off, has left
   */
  static List<RiskGroup> meanwhile(RiskGroup old, RiskGroup next, long policy) {
    RiskGroup between = between(old, next);
    if (between.strategies().containsAll(old.strategies())) {
      return List.of(between);
    }
    return List.of(
        between,
        new RiskGroup(
            standInPrefix(old.name()) + policy,
            old.strategies(),
            old.maxGross(),
            old.maxNet(),
            old.maxPosition(),
            old.maxDayLoss(),
            old.restricted(),
            old.selfTrade(),
            old.lossStop()));
  }

  /** Returns how the names of a group's old forms begin. */
  static String standInPrefix(String group) {
    return "%s.until-applied-%08x-"
        .formatted(group.substring(0, Math.min(NAME_KEPT, group.length())), group.hashCode());
  }

  /**
   * The limit on the loss goes with the members, since a mixture could stop the group for nothing.
   * So only a group with no such limit binds both those that join and those that leave.
   */
  static RiskGroup between(RiskGroup old, RiskGroup next) {
    boolean onlyLosesMembers =
        old.strategies().containsAll(next.strategies())
            && (stricter(old.maxDayLoss(), next.maxDayLoss()) == old.maxDayLoss()
                || !next.strategies().containsAll(old.strategies()));
    RiskGroup whose = onlyLosesMembers ? old : next;
    List<String> leaving = whose.maxDayLoss() == 0 ? old.strategies() : List.of();
    Map<Integer, Long> positions = new TreeMap<>(old.maxPosition());
    next.maxPosition().forEach((symbol, most) -> positions.merge(symbol, most, Math::min));
    return new RiskGroup(
        next.name(),
        Stream.concat(whose.strategies().stream(), leaving.stream()).distinct().toList(),
        stricter(old.maxGross(), next.maxGross()),
        stricter(old.maxNet(), next.maxNet()),
        positions,
        whose.maxDayLoss(),
        Stream.concat(next.restricted().stream(), old.restricted().stream())
            .distinct()
            .sorted()
            .toList(),
        next.selfTrade(),
        (next.lossStop().stopped() ? next : whose).lossStop(),
        next.conversions());
  }

  private static long stricter(long one, long other) {
    return one == 0 || other == 0 ? one + other : Math.min(one, other);
  }
}
