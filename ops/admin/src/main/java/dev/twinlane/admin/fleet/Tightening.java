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
  private Tightening() {}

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
        (next.lossStop().stopped() ? next : whose).lossStop());
  }

  private static long stricter(long one, long other) {
    return one == 0 || other == 0 ? one + other : Math.min(one, other);
  }
}
