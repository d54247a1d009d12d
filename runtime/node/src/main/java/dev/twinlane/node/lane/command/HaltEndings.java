package dev.twinlane.node.lane.command;

import dev.twinlane.node.lane.state.HaltState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import java.util.List;

/** Turns the ending of some halts into entries, since a replica knows only whether it is halted. */
final class HaltEndings {
  private HaltEndings() {}

  /** Returns the liftings that go before it. A halt that is not committed yet outlasts them. */
  static List<Entry> liftings(Entry.EndHalts end, LaneState state) {
    List<StrategyRecord> halted =
        state.strategies().stream()
            .filter(strategy -> end.covers(strategy.deployment.name()) && strategy.hold.stands())
            .toList();
    List<String> freed =
        halted.stream()
            .filter(strategy -> strategy.hold.standsOnlyBy(end.ids()))
            .map(strategy -> strategy.deployment.name())
            .toList();
    HaltState later = state.halts.all();
    boolean endsAll =
        freed.size() == halted.size() && (!later.stands() || later.standsOnlyBy(end.ids()));
    return (endsAll && !freed.isEmpty() ? List.of(end.strategy()) : freed)
        .stream().<Entry>map(name -> new Entry.Lift(name, state.position, end.operator())).toList();
  }
}
