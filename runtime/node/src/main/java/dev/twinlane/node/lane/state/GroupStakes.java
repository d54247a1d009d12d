package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a lane's committed log says of groups and their limits. */
public final class GroupStakes {
  /** The form kept in a lane's summary. */
  record Saved(
      boolean preventsSelfTrade,
      LimitEntry.Policy policy,
      long policyAt,
      LimitEntry.Round round,
      List<GroupStake> stakes,
      @Since(6) LimitEntry.Losses losses) {}

  /**
   * Whether the lane began under a version that prevents self-trades unless a group allows them.
   */
  boolean preventsSelfTrade;

  public LimitEntry.Policy policy = LimitEntry.Policy.EMPTY;
  public long policyAt;
  public LimitEntry.Round round = LimitEntry.Round.FIRST;
  public LimitEntry.Losses losses = LimitEntry.Losses.NONE;

  private final Map<Integer, GroupStake> byStrategy = new HashMap<>();
  private final TreeMap<Long, GroupStake> byChange = new TreeMap<>();

  /** By strategy, a position after which its shares have not changed. */
  private final Map<Integer, Long> sharedAt = new HashMap<>();

  public GroupStake of(StrategyRecord strategy) {
    GroupStake stake = byStrategy.get(strategy.number());
    return stake == null ? GroupStake.none(strategy.number(), strategy.deployment.name()) : stake;
  }

  /** Returns for each group's name whether it is stopped for its loss. */
  public Map<String, RiskGroup.LossStop> groupStops() {
    return policy.groups().stream().collect(Collectors.toMap(RiskGroup::name, RiskGroup::lossStop));
  }

  /** Returns whether one of a running strategy's groups is stopped or held for its loss. */
  public boolean isStopped(StrategyRecord strategy) {
    return (of(strategy).stopped() || of(strategy).held()) && !strategy.current().retired();
  }

  public List<GroupStake> changedAfter(long position) {
    return List.copyOf(byChange.tailMap(position, false).values());
  }

  /** Returns whether a stake's shares have been as they are since a position. */
  public boolean hasSameSharesAs(GroupStake stake, long position) {
    return sharedAt.getOrDefault(stake.strategy(), Long.MAX_VALUE) <= position;
  }

  void apply(LimitEntry entry, LaneState lane) {
    if (entry instanceof LimitEntry.Policy next) {
      policy = next;
      policyAt = lane.position;
    } else if (entry instanceof LimitEntry.Round next) {
      round = next;
    } else if (entry instanceof LimitEntry.Losses next) {
      losses = next;
    } else if (entry instanceof LimitEntry.Binding binding) {
      change(lane.find(binding.strategy()), stake -> stake.with(binding, lane.position));
    } else if (entry instanceof LimitEntry.Share share) {
      change(lane.find(share.strategy()), stake -> stake.with(share, lane.position));
    } else if (entry instanceof LimitEntry.Usage usage) {
      change(lane.find(usage.strategy()), stake -> stake.with(usage, lane.position));
    }
  }

  private void change(@Nullable StrategyRecord strategy, UnaryOperator<GroupStake> change) {
    if (strategy != null) {
      put(change.apply(of(strategy)));
    }
  }

  private void put(GroupStake stake) {
    GroupStake former = byStrategy.put(stake.strategy(), stake);
    if (former != null) {
      byChange.remove(former.changedAt());
    }
    if (former == null || !former.shares().equals(stake.shares())) {
      sharedAt.put(stake.strategy(), stake.changedAt());
    }
    byChange.put(stake.changedAt(), stake);
  }

  Saved save() {
    return new Saved(preventsSelfTrade, policy, policyAt, round, changedAfter(0), losses);
  }

  void load(Saved saved) {
    preventsSelfTrade = saved.preventsSelfTrade;
    policy = saved.policy;
    policyAt = saved.policyAt;
    round = saved.round;
    losses = saved.losses;
    saved.stakes.forEach(this::put);
  }
}
