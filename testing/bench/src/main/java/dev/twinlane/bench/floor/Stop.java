package dev.twinlane.bench.floor;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.scenario.Scenario;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node on a lane's way from tick to order.
 *
 * @param delayNs the scenario's one-way delay from the stop before
 * @param syncs whether it makes the bytes durable before it passes them on
 * @param passedShare how much of the bytes it passes on
 */
record Stop(String node, long delayNs, boolean syncs, double passedShare) {
  /** Returns the stops after the exchange sends a tick. The last is the exchange again. */
  static List<Stop> route(Scenario scenario, int lane, @Nullable Site down) {
    Scenario.Links links = scenario.links();
    Site leader = down != null ? down.other() : lane % 2 == 0 ? Site.SOUTH : Site.NORTH;
    Site emitter = down != null ? leader : leader.other();
    double workerShare = 1.0 / scenario.cluster().workersPerSite();
    Stop first = new Stop(Names.logNode(leader), toExchangeNs(links, leader), false, 1);
    Stop worker = new Stop(Names.worker(emitter, 1), 0, false, 0);
    Stop last = new Stop(Names.EXCHANGE, toExchangeNs(links, emitter), false, 0);
    if (down == null) {
      Stop follower = new Stop(Names.logNode(emitter), links.northSouthNs() / 2, true, workerShare);
      return List.of(first, follower, worker, last);
    }
    long toWitnessNs = (leader == Site.NORTH ? links.northWitnessNs() : links.southWitnessNs()) / 2;
    return List.of(
        first,
        new Stop(Names.WITNESS, toWitnessNs, true, 0),
        new Stop(first.node, toWitnessNs, false, 0),
        worker,
        last);
  }

  private static long toExchangeNs(Scenario.Links links, Site site) {
    return (site == Site.NORTH ? links.northExchangeNs() : links.southExchangeNs()) / 2;
  }
}
