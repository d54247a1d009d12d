package dev.twinlane.node.lane.command;

import static dev.twinlane.node.lane.command.Commands.require;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Crossing;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.util.ArrayList;
import java.util.List;

/** Checks the steps of a {@link LaneChange}. A step that the log has already comes to nothing. */
final class LaneChanges {
  private LaneChanges() {}

  /** What a command did to a frozen strategy would not reach its successor. */
  static void refuseIfBetweenLanes(Entry entry, LaneState state) {
    int number =
        entry instanceof Entry.Addressed addressed
            ? addressed.strategy()
            : entry instanceof Entry.Move move ? move.strategy() : -1;
    if (!(entry instanceof LaneChange)) {
      refuseIfBetweenLanes(number, state);
    }
  }

  static void refuseIfBetweenLanes(int number, LaneState state) {
    StrategyRecord strategy = state.find(number);
    if (strategy != null && strategy.isBetweenLanes()) {
      throw new BadInputException(strategy.deployment.name() + " " + strategy.describeCrossing());
    }
  }

  /** Returns the entries to log. */
  static List<Entry> check(LaneChange step, LaneState state) {
    if (step instanceof LaneChange.Arrive arrive) {
      return arrival(arrive, state);
    } else if (step instanceof LaneChange.CarriedSources sources) {
      return state.find(sources.successor()) == null ? List.of(sources) : List.of();
    }
    StrategyRecord strategy = state.find(((Entry.Addressed) step).strategy());
    if (strategy == null) {
      throw new BadInputException("no such strategy in this lane");
    } else if (step instanceof LaneChange.Leave leave) {
      return isNew(leave, strategy, state) ? List.of(leave) : List.of();
    } else if (step instanceof LaneChange.Left left) {
      return isNew(left, strategy) ? List.of(left) : List.of();
    }
    require(strategy.crossing.hasLeft(), strategy.deployment.name() + " has not left its lane");
    Deployment retired = strategy.current().with(Draft::retire);
    return strategy.current().retired()
        ? List.of()
        : List.of(
            step,
            new Entry.Change(
                Entry.Change.Action.REVISE,
                retired,
                strategy.changes.count() + 1,
                step.operator()));
  }

  private static boolean isNew(LaneChange.Leave leave, StrategyRecord strategy, LaneState state) {
    Crossing crossing = strategy.crossing;
    String name = strategy.deployment.name();
    if (leave.lane() == (crossing.isFrozen() ? crossing.lane() : strategy.deployment.lane())) {
      return false;
    } else if (crossing.isFrozen()) {
      require(
          !crossing.hasLeft() && leave.lane() == strategy.deployment.lane(),
          name + " " + strategy.describeCrossing());
      return true;
    }
    require(
        state.session == null || !state.session.open(),
        "a strategy changes lanes only while the market is closed");
    require(!strategy.current().retired(), name + " is retired");
    require(
        state.suspension(strategy).isEmpty(),
        name + " is suspended: " + state.suspension(strategy));
    require(
        !strategy.hosting().moving() && strategy.changes.pending().isEmpty(),
        name + " has a change or a move under way");
    return true;
  }

  private static boolean isNew(LaneChange.Left left, StrategyRecord strategy) {
    Crossing crossing = strategy.crossing;
    String name = strategy.deployment.name();
    require(
        crossing.isFrozen()
            && crossing.leaveAt() == left.leaveAt()
            && (!crossing.hasLeft() || crossing.successor() == left.successor()),
        "the move of " + name + " was called off or overtaken" + AdminMessage.Command.LOOK_AGAIN);
    require(left.successor() > left.strategy(), "a successor has a higher number");
    require(
        crossing.hasLeft() || !crossing.reportedSince(),
        "the venue has just reported on an order of " + name + AdminMessage.Command.LOOK_AGAIN);
    return !crossing.hasLeft();
  }

  private static List<Entry> arrival(LaneChange.Arrive arrive, LaneState state) {
    Deployment successor = arrive.successor();
    String name = successor.name();
    Deployment.checkName(name);
    StrategyRecord earlier = state.find(successor.strategy());
    if (earlier != null) {
      require(
          earlier.crossing.arrived() && earlier.deployment.name().equals(name),
          "strategy number " + earlier.number() + " is taken by " + earlier.listedName());
      return List.of();
    }
    require(state.stopReason.isEmpty(), "the lane is halted: " + state.stopReason);
    require(
        state.strategies().stream().noneMatch(other -> other.listedName().equals(name)),
        "another strategy is named " + name);
    List<Entry> entries =
        new ArrayList<>(List.of(new Entry.Deploy(successor, arrive.operator()), arrive));
    arrive.baggage().halts().forEach(halt -> entries.add(halt.repeatedFor(name)));
    if (arrive.baggage().reduceOnly()) {
      entries.add(new Entry.ReduceOnly(name, true, false, arrive.operator()));
    }
    if (arrive.baggage().paused()) {
      entries.add(new Entry.Change(Entry.Change.Action.PAUSE, successor, 1, arrive.operator()));
    }
    return entries;
  }
}
