package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.admin.placement.Layout.Tenant;
import dev.twinlane.admin.placement.Planner;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A strategy's number and place. */
public record PlacementOptions(int number, int lane, int worker) {
  /** Returns the seat that {@code name} has, or else the least crowded one that suits its home. */
  public static PlacementOptions choose(
      Layout layout, String name, Site home, long bytes, @Nullable Integer worker) {
    List<Tenant> deployed = layout.tenants();
    for (Tenant strategy : deployed) {
      if (strategy.name().equals(name)) {
        if (worker != null && worker != strategy.worker()) {
          throw new BadInputException(
              name + " is on worker " + strategy.worker() + "; twinlane move changes that");
        }
        return new PlacementOptions(strategy.number(), strategy.lane(), strategy.worker());
      }
    }
    int lanes = layout.lanes();
    List<Integer> used = deployed.stream().map(Tenant::lane).toList();
    // Even lanes hold North's strategies, and odd lanes South's.
    int lane =
        IntStream.range(0, lanes)
            .filter(i -> lanes == 1 || (i % 2 == 0) == (home == Site.NORTH))
            .boxed()
            .min(Comparator.comparingInt(i -> Collections.frequency(used, i)))
            .orElseThrow();
    Planner planner = new Planner(layout);
    int chosen = worker == null ? planner.choose(name, lane, bytes) : worker;
    planner.checkRoom(chosen, name, bytes);
    int next = deployed.stream().mapToInt(s -> s.number() + 1).max().orElse(0);
    return new PlacementOptions(next, lane, chosen);
  }

  /** Returns the place with the number that the cluster reserves for a new strategy's name. */
  PlacementOptions claim(Operator operator, String name, Duration timeout) throws IOException {
    Entry.Claim claim =
        operator.claim(List.of(new Entry.Claim(name, number, lane)), timeout).get(0);
    if (claim.lane() % 2 != lane % 2) {
      throw new BadInputException(
          "the name " + name + " is taken by a deployment whose home is the other site");
    }
    return new PlacementOptions(claim.strategy(), claim.lane(), worker);
  }
}
