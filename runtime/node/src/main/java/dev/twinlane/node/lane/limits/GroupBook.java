package dev.twinlane.node.lane.limits;

import dev.twinlane.api.Prices;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.function.ToLongFunction;

/** A group, and what the lanes' logs say of its members. Sums stop at {@link Long#MAX_VALUE}. */
public record GroupBook(RiskGroup group, List<GroupStake> members) {
  public long used(int measure) {
    return sum(stake -> stake.used(measure));
  }

  long charge(int measure) {
    return sum(stake -> stake.charge(measure));
  }

  /** Returns whether no order can take the group over a limit, or further over. */
  public boolean holds(int measure, long limit) {
    return charge(measure) <= limit || sum(stake -> stake.ceiling(measure)) == 0;
  }

  /** Returns the latest trading day that a member has reported on. */
  public int day() {
    return members.stream().mapToInt(stake -> stake.usage().day()).max().orElse(0);
  }

  /** Returns the profit of that day, in units of price. */
  public long dayPnl() {
    int day = day();
    return (long)
        members.stream()
            .map(GroupStake::usage)
            .filter(usage -> usage.day() == day)
            .mapToDouble(usage -> (double) usage.dayPnl())
            .sum();
  }

  /** Returns the group, stopped if it has reached its limit on the day's loss. */
  RiskGroup judged() {
    long floor = group.lossStop().baseline(day()) - group.maxDayLoss() * Prices.UNIT;
    return group.maxDayLoss() != 0 && dayPnl() <= floor
        ? group.with(RiskGroup.LossStop.STOPPED)
        : group;
  }

  private long sum(ToLongFunction<GroupStake> amount) {
    long sum = 0;
    for (GroupStake stake : members) {
      sum += Math.min(amount.applyAsLong(stake), Long.MAX_VALUE - sum);
    }
    return sum;
  }
}
