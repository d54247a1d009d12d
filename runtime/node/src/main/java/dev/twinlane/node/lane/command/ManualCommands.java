package dev.twinlane.node.lane.command;

import static dev.twinlane.node.lane.command.Commands.require;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.ManualKeys;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import java.util.List;
import java.util.Optional;

/** Checks an operator's manual request before it reaches the log. */
final class ManualCommands {
  private ManualCommands() {}

  /** Returns the entries to log. Throws {@link BadInputException} to refuse. */
  static List<Entry> check(ManualEntry manual, LaneState state) {
    ManualEntry.Request request = manual.request();
    require(!request.operator().isBlank(), "a manual request needs its operator's name");
    manual.check();
    StrategyRecord strategy = state.find(manual.strategy());
    if (strategy == null) {
      throw new BadInputException("no such strategy in this lane");
    }
    Optional<ManualEntry.Key> known = state.manualKeys.find(request);
    if (known.isPresent()) {
      require(known.get().digest() == request.digest(), "that key " + ManualKeys.TAKEN);
      return List.of(new ManualEntry.ManualRepeat(request));
    }
    require(
        state.manualKeys.hasRoom(manual, state.timeNs),
        "the lane has had " + ManualKeys.MOST + " manual orders and adjustments within an hour");
    String suspension = state.suspension(strategy);
    require(
        suspension.isEmpty(),
        "%s is suspended (%s), so its books may be wrong and it sends nothing"
            .formatted(strategy.deployment.name(), suspension));
    if (!(manual instanceof ManualEntry.Flatten)) {
      return List.of(manual);
    }
    // Even over a pause, so that a resume which has not seen the flatten cannot end it.
    long number = strategy.changes.count() + 1;
    return List.of(
        new Entry.Change(Entry.Change.Action.PAUSE, strategy.current(), number, request.operator()),
        manual);
  }
}
