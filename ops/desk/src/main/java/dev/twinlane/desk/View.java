package dev.twinlane.desk;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Topology;
import java.io.IOException;

/**
 * The cluster at one moment, as one desk sees it.
 *
 * @param timeMs when the nodes were asked, by the desk's wall clock
 * @param askedNs the same, by {@link System#nanoTime}
 */
public record View(long timeMs, long askedNs, Survey survey, Health health) {
  /** Returns how long ago the nodes were asked. */
  long ageMs() {
    return (System.nanoTime() - askedNs) / 1_000_000;
  }

  /** Finds a strategy. Without a leader in each lane, it cannot say that there is none. */
  Health.StrategyHealth strategy(String name, Topology topology) throws IOException {
    for (Health.StrategyHealth one : health.strategies()) {
      if (one.name().equals(name)) {
        return one;
      }
    }
    for (Health.StrategyHealth one : health.strategies()) {
      if (LaneChange.nameIn(one.name()).equals(name) && one.state() != StrategyState.RETIRED) {
        throw new IOException(name + " is between two lanes; twinlane status says how far it is");
      }
    }
    survey.requireLeaders(topology.lanes());
    throw new BadInputException("no strategy is named " + name);
  }
}
