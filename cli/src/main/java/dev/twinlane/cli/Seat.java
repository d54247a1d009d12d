package dev.twinlane.cli;

import dev.twinlane.io.Site;
import dev.twinlane.server.Health.StrategyHealth;
import dev.twinlane.wire.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A strategy's number and place. */
record Seat(int number, int lane, int worker) {
  /** Returns the seat that {@code name} has, or else the least crowded one that suits its home. */
  static Seat choose(
      Topology topology,
      List<StrategyHealth> deployed,
      String name,
      Site home,
      @Nullable Integer worker) {
    for (StrategyHealth strategy : deployed) {
      if (strategy.name().equals(name)) {
        return new Seat(
            strategy.number(), strategy.lane(), worker == null ? strategy.worker() : worker);
      }
    }
    int lanes = topology.lanes();
    // Even lanes hold North's strategies, and odd lanes South's.
    int lane =
        leastUsed(
            IntStream.range(0, lanes)
                .filter(i -> lanes == 1 || (i % 2 == 0) == (home == Site.NORTH)),
            deployed.stream().map(StrategyHealth::lane).toList());
    // Lanes draw from separate numbers, since only a lane's own leader can refuse a clash.
    int next = deployed.stream().mapToInt(s -> s.number() + 1).max().orElse(0);
    return new Seat(
        next + Math.floorMod(lane - next, lanes),
        lane,
        worker != null
            ? worker
            : leastUsed(
                IntStream.rangeClosed(1, topology.workersPerSite()),
                deployed.stream().map(StrategyHealth::worker).toList()));
  }

  private static int leastUsed(IntStream candidates, List<Integer> used) {
    return candidates
        .boxed()
        .min(Comparator.comparingInt(c -> Collections.frequency(used, c)))
        .orElseThrow();
  }
}
