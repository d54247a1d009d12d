package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage.LaneStatus;
import dev.twinlane.node.admin.AdminMessage.StrategyStatus;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Lifts the halts that the log holds now, and no later one. */
final class Lifting {
  private static final Duration SURVEY = Duration.ofSeconds(2);

  private Lifting() {}

  static List<String> lift(Operator operator, String strategy, String who, Duration timeout)
      throws IOException {
    boolean all = strategy.equals(Entry.Halt.ALL);
    int lanes = operator.config().topology().lanes();
    Survey survey = operator.survey(SURVEY);
    survey.requireLeaders(lanes);
    List<String> freed = new ArrayList<>();
    boolean known = false;
    for (int lane = 0; lane < lanes; lane++) {
      LaneStatus view = survey.lane(lane).orElseThrow();
      List<StrategyStatus> named =
          view.strategies().stream().filter(one -> all || one.name().equals(strategy)).toList();
      List<String> halted =
          named.stream().filter(one -> !one.halt().isEmpty()).map(StrategyStatus::name).toList();
      known |= !named.isEmpty();
      if (all || !halted.isEmpty()) {
        operator.command(lane, List.of(new Entry.Lift(strategy, view.position(), who)), timeout);
        freed.addAll(halted);
      }
    }
    if (!all && freed.isEmpty()) {
      throw new BadInputException(
          known ? strategy + " is not halted" : "no strategy is named " + strategy);
    }
    return freed;
  }
}
