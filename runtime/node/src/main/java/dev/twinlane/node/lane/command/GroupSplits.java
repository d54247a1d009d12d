package dev.twinlane.node.lane.command;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.RiskGroup.Conversion;
import dev.twinlane.wire.Sequences;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
    Map<Integer, Conversion> conversions = new TreeMap<>(group.conversions());
    group
        .maxPosition()
        .forEach(
            (symbol, most) -> {
              Lineage.Split split = splits.get(symbol);
              Long unsplit = split == null ? null : unsplit(group, symbol, most, split, state);
              if (split == null || unsplit == null) {
                return;
              }
              long limit = scale(unsplit, split.newShares(), split.oldShares());
              Conversion earlier = conversions.remove(symbol);
              long stated = earlier == null ? unsplit : earlier.stated();
              positions.put(symbol, limit);
              if ((stated != limit || split.changesShares())
                  && state.versionToLead() >= RiskGroup.CONVERSIONS_SINCE) {
                conversions.put(symbol, new Conversion(stated, split.day(), unsplit));
              }
            });
    return group.withPositions(positions, conversions);
  }

  /**
   * Returns the limit that a split converts, which for a correction is the one before the night's
   * split. Returns null if the limit was set while the corrected split stood, or this one.
   */
  private static @Nullable Long unsplit(
      RiskGroup group, int symbol, long most, Lineage.Split split, LaneState state) {
    Lineage.Split known = state.symbols.getOrDefault(symbol, Lineage.NONE).split();
    if (known.equals(split)) {
      return null;
    } else if (known.day() != split.day() || !known.changesShares()) {
      return most;
    }
    Conversion conversion = group.conversions().get(symbol);
    if (conversion != null && conversion.night() == split.day()) {
      return conversion.beforeNight();
    }
    // The corrected split may predate the conversions, or have come from a backup.
    Long first = state.unsplitLimits.getOrDefault(symbol, Map.of()).get(group.name());
    if (first != null && most == scale(first, known.newShares(), known.oldShares())) {
      return first;
    }
    return known.reach() == Lineage.Reach.GROUPS_TOO
        ? null
        : scale(most, known.oldShares(), known.newShares());
  }

  private static long scale(long most, long newShares, long oldShares) {
    BigInteger whole =
        BigInteger.valueOf(most)
            .multiply(BigInteger.valueOf(newShares))
            .divide(BigInteger.valueOf(oldShares));
    return Math.max(1, whole.min(BigInteger.valueOf(RiskGroup.MOST)).longValue());
  }
}
