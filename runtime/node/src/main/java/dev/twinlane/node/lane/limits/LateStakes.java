package dev.twinlane.node.lane.limits;

import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Shows the members whose usages are late as using what their positions have risen to, so that
 * nobody else is given that room. A fall counts only once the member reports it.
 */
final class LateStakes {
  private record Rise(long usageAt, Map<Integer, Long> amounts) {}

  private final Map<Integer, Rise> byStrategy = new HashMap<>();

  /**
   * The log's position at the last three reviews, the oldest first. A usage is due in less time.
   */
  private final long[] reviewedAt = new long[3];

  void review(LiveProfits live) {
    for (StrategyRecord strategy : live.state.strategies()) {
      long usageAt = live.state.stakes.of(strategy).usage().position();
      Map<Integer, Long> amounts = usageAt < reviewedAt[0] ? live.rise(strategy) : Map.of();
      Rise before = byStrategy.remove(strategy.number());
      // Whoever has seen a rise must also see it go.
      if (!amounts.isEmpty() || (before != null && before.usageAt == usageAt)) {
        byStrategy.put(strategy.number(), new Rise(usageAt, amounts));
      }
    }
    System.arraycopy(reviewedAt, 1, reviewedAt, 0, reviewedAt.length - 1);
    reviewedAt[reviewedAt.length - 1] = live.state.position;
  }

  /**
   * Returns the stakes that the log has changed after a position, and those that prices may have.
   */
  List<GroupStake> changedAfter(LaneState state, long position) {
    if (byStrategy.isEmpty()) {
      return state.stakes.changedAfter(position);
    }
    Map<Integer, GroupStake> stakes = new LinkedHashMap<>();
    state.stakes.changedAfter(position).forEach(stake -> stakes.put(stake.strategy(), stake));
    byStrategy.forEach(
        (number, rise) -> {
          StrategyRecord strategy = state.find(number);
          if (strategy != null && state.stakes.of(strategy).usage().position() == rise.usageAt) {
            stakes.put(number, state.stakes.of(strategy).withRise(rise.amounts));
          }
        });
    return List.copyOf(stakes.values());
  }
}
