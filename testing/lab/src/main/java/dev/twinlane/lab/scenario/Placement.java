package dev.twinlane.lab.scenario;

import dev.twinlane.admin.placement.LoadTally;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads strategies over workers and lanes, by expected load and by memory. Those that share busy
 * symbols tend to share a lane, so that fewer lanes log those ticks.
 */
final class Placement {
  /**
   * What one strategy asks of its worker. {@code load} is its ticks times the nanoseconds that each
   * takes.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Need(@Nullable Site home, double load, long bytes, int[] symbols) {}

  /** Where a strategy runs. */
  record Place(Site home, int worker, int lane) {}

  /** A lane sends each of its workers a frame for every batch, so it should have few of them. */
  private static final int WORKERS_A_LANE = 8;

  private Placement() {}

  /** Places the largest first, each where it costs least. {@code rates} has each symbol's ticks. */
  static List<Place> place(List<Need> needs, double[] rates, int workers, int lanes) {
    double loadShare = needs.stream().mapToDouble(Need::load).sum() / (workers * lanes);
    double bytesShare = needs.stream().mapToDouble(Need::bytes).sum() / workers;
    LoadTally tally = new LoadTally(workers, lanes, loadShare, bytesShare);
    LaneTicks ticks = new LaneTicks(rates, lanes, loadShare);
    Comparator<Integer> bySize =
        Comparator.comparingDouble(i -> tally.size(needs.get(i).load, needs.get(i).bytes));
    Site[] homes = homes(needs);
    // Given homes may leave some lanes idle, and the others then need every worker.
    boolean even = needs.stream().allMatch(need -> need.home == null);
    int reach = even ? reach(workers, lanes) : workers;
    Place[] places = new Place[needs.size()];
    for (int i : IntStream.range(0, needs.size()).boxed().sorted(bySize.reversed()).toList()) {
      Need need = needs.get(i);
      Site home = homes[i];
      // Even lanes hold North's strategies, and odd lanes South's.
      int firstLane = home == Site.SOUTH && lanes > 1 ? 1 : 0;
      Place best = new Place(home, 1, firstLane);
      double bestCost = Double.MAX_VALUE;
      double[] laneCosts =
          IntStream.range(0, lanes).mapToDouble(lane -> ticks.cost(lane, need.symbols)).toArray();
      for (int worker = 0; worker < workers; worker++) {
        for (int lane = firstLane; lane < lanes; lane += 2) {
          double cost = laneCosts[lane] + tally.cost(worker + 1, lane, need.load, need.bytes);
          boolean inReach = Math.floorMod(worker - lane * workers / lanes, workers) < reach;
          if (inReach && cost < bestCost) {
            bestCost = cost;
            best = new Place(home, worker + 1, lane);
          }
        }
      }
      tally.add(best.worker, best.lane, need.load, need.bytes);
      ticks.add(best.lane, need.symbols);
      places[i] = best;
    }
    return List.of(places);
  }

  /**
   * Returns how many workers a lane gets. Each one more is sent the lane's busy symbols again, so
   * it is half the usual number where that still leaves every worker two lanes.
   */
  private static int reach(int workers, int lanes) {
    int few = WORKERS_A_LANE / 2;
    return few * lanes >= 2 * workers
        ? few
        : Math.max(WORKERS_A_LANE, (workers + lanes - 1) / lanes);
  }

  /** Takes strategies with no home two at a time, and gives the heavier to the lighter site. */
  private static Site[] homes(List<Need> needs) {
    Site[] homes = new Site[needs.size()];
    List<Integer> homeless = new ArrayList<>();
    double[] load = new double[Site.values().length];
    for (int i = 0; i < needs.size(); i++) {
      Site home = needs.get(i).home;
      if (home == null) {
        homeless.add(i);
      } else {
        homes[i] = home;
        load[home.ordinal()] += needs.get(i).load;
      }
    }
    for (int from = 0; from < homeless.size(); from += 2) {
      List<Integer> pair = homeless.subList(from, Math.min(from + 2, homeless.size()));
      pair.sort(Comparator.comparingDouble(i -> -needs.get(i).load));
      Site home =
          load[Site.NORTH.ordinal()] <= load[Site.SOUTH.ordinal()] ? Site.NORTH : Site.SOUTH;
      for (int i : pair) {
        homes[i] = home;
        load[home.ordinal()] += needs.get(i).load;
        home = home.other();
      }
    }
    return homes;
  }
}
