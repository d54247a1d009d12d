package dev.twinlane.node.lane.command;

import static dev.twinlane.node.lane.command.Commands.require;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry;

/**
 * Refuses a maintenance beside one that it would have to cover. Two operators can race for that.
 */
final class MaintenanceCheck {
  private MaintenanceCheck() {}

  static void check(Entry.Maintenance order, LaneState state) {
    for (Entry.Maintenance other : state.absences.maintenance()) {
      require(
          !order.on() || !coverEachOther(order, other, state),
          other.node("the log node of " + other.site().label())
              + " is in maintenance, by "
              + other.operator()
              + "; end that first");
    }
  }

  private static boolean coverEachOther(
      Entry.Maintenance one, Entry.Maintenance other, LaneState state) {
    int low = Math.min(one.worker(), other.worker());
    int high = Math.max(one.worker(), other.worker());
    if (one.isOfWitness() || other.isOfWitness()) {
      return high == 0;
    } else if (one.site() == other.site() || (low != 0 && low != high)) {
      return false;
    }
    return high == 0
        || state.strategies().stream()
            .anyMatch(
                strategy ->
                    strategy.worker() == high
                        && strategy.isListed()
                        && state.suspension(strategy).isEmpty());
  }
}
