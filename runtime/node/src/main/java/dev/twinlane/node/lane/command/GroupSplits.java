package dev.twinlane.node.lane.command;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Sequences;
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
    Map<Integer, Double> factors = new HashMap<>();
    for (Entry entry : entries) {
      if (entry instanceof ChangeEntry.Relisted news) {
        news.changes()
            .instruments()
            .forEach(
                (symbol, terms) ->
                    factors.put(symbol, factor(symbol, terms.lineage().split(), state)));
      }
    }
    LimitEntry.Policy before = state.stakes.policy;
    List<RiskGroup> groups =
        factors.isEmpty()
            ? before.groups()
            : before.groups().stream().map(group -> split(group, factors)).toList();
    return groups.equals(before.groups())
        ? Optional.empty()
        : Optional.of(new LimitEntry.Policy(before.number() + 1, groups, "a split"));
  }

  /** A split of an earlier night is from before the lane logged any, and was the operator's job. */
  private static double factor(int symbol, Lineage.Split split, LaneState state) {
    Entry.Session session = state.session;
    int lastNight =
        session == null ? 0 : Sequences.day(session.feedSequence()) - (session.open() ? 1 : 0);
    Lineage.Split known = state.symbols.getOrDefault(symbol, Lineage.NONE).split();
    return split.day() < lastNight
        ? 1
        : ratio(split) / (known.day() == split.day() ? ratio(known) : 1);
  }

  private static double ratio(Lineage.Split split) {
    return (double) split.newShares() / (double) split.oldShares();
  }

  private static RiskGroup split(RiskGroup group, Map<Integer, Double> factors) {
    Map<Integer, Long> positions = new TreeMap<>(group.maxPosition());
    positions.replaceAll(
        (symbol, most) ->
            Math.max(
                1,
                Math.min(
                    RiskGroup.MOST,
                    Math.round((double) most * factors.getOrDefault(symbol, 1.0)))));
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
}
