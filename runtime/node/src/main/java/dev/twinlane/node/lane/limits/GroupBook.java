package dev.twinlane.node.lane.limits;

import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.NamePatterns;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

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

  /**
   * Returns the profit of that day, in units of price. A strategy that changes lanes is in both for
   * a while, and counts by its latest books.
   */
  public long dayPnl() {
    int day = day();
    return (long)
        members.stream()
            .filter(stake -> stake.usage().day() == day)
            .collect(
                Collectors.toMap(
                    GroupStake::name,
                    GroupStake::usage,
                    (one, other) -> one.strategy() > other.strategy() ? one : other))
            .values()
            .stream()
            .mapToDouble(usage -> (double) usage.dayPnl())
            .sum();
  }

  /**
   * Returns the group's next form. After a resumption its loss counts from a sum, out of which the
   * members that leave take their profit.
   */
  public RiskGroup succeededBy(RiskGroup next) {
    RiskGroup.LossStop stop = next.lossStop();
    if (stop.resumedPnl() == 0 || stop.resumedDay() != day()) {
      return next;
    }
    List<GroupStake> leavers =
        members.stream()
            .filter(stake -> stake.usage().day() == stop.resumedDay())
            .filter(
                stake ->
                    next.strategies().stream()
                        .noneMatch(pattern -> NamePatterns.matches(stake.name(), pattern)))
            .toList();
    long baseline = Math.min(0, stop.resumedPnl() - new GroupBook(group, leavers).dayPnl());
    return next.with(new RiskGroup.LossStop(false, stop.resumedDay(), baseline));
  }

  /** Returns the group, stopped if it has reached its limit on the day's loss. */
  RiskGroup judged() {
    return group.hasLostTooMuch(day(), dayPnl()) ? group.with(RiskGroup.LossStop.STOPPED) : group;
  }

  private long sum(ToLongFunction<GroupStake> amount) {
    long sum = 0;
    for (GroupStake stake : members) {
      sum += Math.min(amount.applyAsLong(stake), Long.MAX_VALUE - sum);
    }
    return sum;
  }
}
