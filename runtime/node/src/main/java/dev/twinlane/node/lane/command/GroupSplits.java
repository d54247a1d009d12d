package dev.twinlane.node.lane.command;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Sequences;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Converts the groups' limits in shares as their lane logs a split, and so once. */
final class GroupSplits {
  private GroupSplits() {}

  /** Returns the policy that must follow a command's entries, if they change it. */
  static Optional<LimitEntry.Policy> after(List<Entry> entries, LaneState state) {
    Map<Integer, Lineage.Split> splits = new HashMap<>();
    for (Entry entry : entries) {
      if (entry instanceof ChangeEntry.Relisted news) {
        news.changes()
            .instruments()
            .forEach((symbol, terms) -> splits.put(symbol, terms.lineage().split()));
      }
    }
    // After a later night, the limit may have been set anew.
    splits
        .values()
        .removeIf(
            split -> split.reach() != Lineage.Reach.GROUPS_TOO || split.day() < lastNight(state));
    LimitEntry.Policy before = state.stakes.policy;
    List<RiskGroup> groups =
        splits.isEmpty()
            ? before.groups()
            : before.groups().stream().map(group -> split(group, splits, state)).toList();
    return groups.equals(before.groups())
        ? Optional.empty()
        : Optional.of(new LimitEntry.Policy(before.number() + 1, groups, "a split"));
  }

  private static int lastNight(LaneState state) {
    Entry.Session session = state.session;
    return session == null ? 0 : Sequences.day(session.feedSequence()) - (session.open() ? 1 : 0);
  }

  private static RiskGroup split(
      RiskGroup group, Map<Integer, Lineage.Split> splits, LaneState state) {
    Map<Integer, Long> positions = new TreeMap<>(group.maxPosition());
    splits.forEach(
        (symbol, split) ->
            positions.computeIfPresent(
                symbol, (any, most) -> limit(group.name(), symbol, most, split, state)));
    return new RiskGroup(
        group.name(),
        group.strategies(),
        group.maxGross(),
        group.maxNet(),
        positions,
        group.maxDayLoss(),
        group.restricted(),
        group.selfTrade(),
        group.lossStop());
  }

  /**
   * A correction starts from the limit before the first split, and leaves one that was set since.
   */
  private static long limit(
      String group, int symbol, long most, Lineage.Split split, LaneState state) {
    Lineage.Split known = state.symbols.getOrDefault(symbol, Lineage.NONE).split();
    Lineage.Split undone = known.day() == split.day() ? known : Lineage.Split.NONE;
    Long first = state.unsplitLimits.getOrDefault(symbol, Map.of()).get(group);
    if (first != null && most == scale(first, undone.newShares(), undone.oldShares())) {
      return scale(first, split.newShares(), split.oldShares());
    }
    return undone.reach() == Lineage.Reach.GROUPS_TOO
        ? most
        : scale(
            most, split.newShares() * undone.oldShares(), split.oldShares() * undone.newShares());
  }

  private static long scale(long most, long newShares, long oldShares) {
    BigInteger whole =
        BigInteger.valueOf(most)
            .multiply(BigInteger.valueOf(newShares))
            .divide(BigInteger.valueOf(oldShares));
    return Math.max(1, whole.min(BigInteger.valueOf(RiskGroup.MOST)).longValue());
  }
}
