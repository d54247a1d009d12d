package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Settings;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Keeps each strategy's {@link TwinComparison} up to date. Both log nodes do, so that a new leader
 * does not call an emitter back to a site that the last one found wanting.
 */
final class TwinComparisons {
  private final WorkerHealth seats;
  private final Settings settings;
  private final Int2ObjectHashMap<TwinComparison> byStrategy = new Int2ObjectHashMap<>();
  private final SlicedPass pass;

  TwinComparisons(WorkerHealth seats, Settings settings) {
    this.seats = seats;
    this.settings = settings;
    pass = new SlicedPass(settings.renewalNs() / 2);
  }

  TwinComparison of(int strategy) {
    TwinComparison comparison = byStrategy.get(strategy);
    if (comparison == null) {
      comparison = new TwinComparison(strategy, settings);
      byStrategy.put(strategy, comparison);
    }
    return comparison;
  }

  /** Renewals wake the lane often enough, so this needs no deadline. */
  void poll(LaneState state, long nowNs) {
    List<StrategyRecord> strategies = state.strategies();
    int count = pass.advance(strategies.size(), nowNs);
    // What the workers last said held for one renewal at most.
    long stepNs = Math.min(pass.passNs(), settings.renewalNs());
    for (int i = 0; i < count; i++) {
      StrategyRecord hosted = pass.get(strategies, i);
      TwinComparison comparison = of(hosted.strategy());
      int worker = hosted.worker();
      comparison.update(seats.at(Site.NORTH, worker), seats.at(Site.SOUTH, worker), stepNs, nowNs);
      GrantState right = hosted.right;
      Site home = hosted.deployment.home();
      if (right.epoch() != 0) {
        comparison.onEmitter(right.site() == home, state.drained(home, worker), nowNs);
      }
    }
  }
}
