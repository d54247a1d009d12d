package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Amounts;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;

/**
 * Says which measures a division must look at, under one policy. A measure whose division moved
 * nothing would move nothing again until a member's part in it changes. One thread uses it.
 *
 * <p>A large firm's use of every position changes all the time. So a position that no member lacks
 * room in waits its turn, and holds up no share that somebody needs.
 */
final class UnsettledMeasures {
  /** A division looks at about so many stakes for the measures that can wait: some 30 ms. */
  static final int MOST_LOOKS = 200_000;

  private record Seen(GroupStake stake, boolean silent) {}

  private final Map<Integer, Seen> byStrategy = new HashMap<>();
  private final Set<Integer> waiting = new LinkedHashSet<>();
  private IntHashSet urgent = new IntHashSet();
  private boolean mayRaise;

  /** Takes the present stakes, and returns the measures to divide now. */
  IntPredicate choose(List<GroupStake> stakes, Set<Integer> silent, boolean raises) {
    if (raises != mayRaise) {
      mayRaise = raises;
      byStrategy.clear();
    }
    for (GroupStake stake : stakes) {
      Seen now = new Seen(stake, silent.contains(stake.strategy()));
      Seen before = byStrategy.put(stake.strategy(), now);
      if (before == null
          || before.silent != now.silent
          || before.stake.stopped() != stake.stopped()) {
        urgent.addAll(stake.shares().keySet());
      }
      if (before != null) {
        noteChanges(before.stake, stake);
      }
    }
    for (GroupStake stake : stakes) {
      stake.usage().wanted().keySet().stream().filter(waiting::contains).forEach(urgent::add);
    }
    Iterator<Integer> oldest = waiting.iterator();
    for (int looks = 0; looks < MOST_LOOKS && oldest.hasNext(); looks += stakes.size()) {
      urgent.add(oldest.next());
    }
    IntHashSet chosen = urgent;
    urgent = new IntHashSet();
    waiting.removeIf(chosen::contains);
    return chosen::contains;
  }

  /** Notes a division's moves. Any may be dropped, and must then be made again. */
  void onMoves(List<LimitEntry.Share> moves) {
    moves.forEach(move -> Amounts.of(move.amounts()).forEachDifference(Amounts.NONE, urgent::add));
  }

  /** Returns whether some measures need a division even if no stake changes. */
  boolean someWait() {
    return !waiting.isEmpty();
  }

  private void noteChanges(GroupStake before, GroupStake now) {
    Amounts.of(now.shares()).forEachDifference(Amounts.of(before.shares()), urgent::add);
    Amounts.of(now.unreleased()).forEachDifference(Amounts.of(before.unreleased()), urgent::add);
    Amounts.of(now.usage().wanted())
        .forEachDifference(Amounts.of(before.usage().wanted()), urgent::add);
    Amounts.of(now.usage().used())
        .forEachDifference(
            Amounts.of(before.usage().used()),
            measure -> (Measures.isPosition(measure) ? waiting : urgent).add(measure));
  }
}
