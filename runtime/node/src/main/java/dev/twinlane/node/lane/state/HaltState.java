package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The halts that stand over one strategy.
 *
 * @param halt each of them, the oldest first
 * @param position where the last halt that was given stands in the log, or else the lifting, or 0.
 *     Replicas know only this, so only a lifting that has seen it frees the strategy
 * @param positions where each halt stands. It is empty in a summary that held only the latest
 */
public record HaltState(List<Entry.Halt> halt, long position, @Since(3) List<Long> positions) {
  public static final HaltState NONE = new HaltState(List.of(), 0, List.of());

  /** Beyond so many, the oldest stand as one. */
  private static final int MOST = 8;

  public HaltState {
    positions = positions.size() == halt.size() ? positions : List.of(position);
  }

  /** Applies a halt or a lifting to the strategy of that name. */
  public HaltState with(Entry entry, String name, long at) {
    if (entry instanceof Entry.Halt order && order.covers(name)) {
      return adding(order, at);
    } else if (stands() && entry instanceof Entry.Lift lift && lift.frees(name, position)) {
      return new HaltState(List.of(), at, List.of());
    }
    HaltState rest = this;
    if (entry instanceof Entry.Lift lift) {
      rest = without(i -> lift.frees(name, positions.get(i)));
    } else if (entry instanceof Entry.EndHalts end && end.covers(name)) {
      rest = without(i -> end.ids().contains(halt.get(i).id()));
    }
    return rest.stands() ? rest : this;
  }

  public boolean stands() {
    return !halt.isEmpty();
  }

  /** Returns whether it is halted by some of these, and by no other. */
  public boolean standsOnlyBy(List<Long> ids) {
    return stands() && halt.stream().allMatch(one -> ids.contains(one.id()));
  }

  public String describe() {
    return Entry.Halt.describe(halt);
  }

  private HaltState adding(Entry.Halt order, long at) {
    if (halt.stream().anyMatch(one -> one.id() == order.id())) {
      return new HaltState(halt, at, positions); // it is logged again behind a deployment
    }
    // Nobody could tell it from one that the same operator gave before, in the same words.
    HaltState rest =
        without(
            i ->
                halt.get(i).strategy().equals(order.strategy())
                    && halt.get(i).describe().equals(order.describe()));
    List<Entry.Halt> halts = new ArrayList<>(rest.halt);
    List<Long> places = new ArrayList<>(rest.positions);
    if (halts.size() == MOST) {
      String scope = halts.remove(0).strategy();
      places.remove(0);
      long id = ~halts.get(0).id();
      halts.set(
          0, new Entry.Halt(id, scope, false, "several", "older halts; see twinlane actions"));
    }
    halts.add(order);
    places.add(at);
    return new HaltState(List.copyOf(halts), at, List.copyOf(places));
  }

  private HaltState without(IntPredicate ended) {
    List<Integer> kept = IntStream.range(0, halt.size()).filter(ended.negate()).boxed().toList();
    return new HaltState(
        kept.stream().map(halt::get).toList(),
        position,
        kept.stream().map(positions::get).toList());
  }
}
