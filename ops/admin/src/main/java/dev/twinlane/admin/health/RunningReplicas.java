package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which replicas the workers say that they run. The log cannot tell: for one lease a worker that
 * has just lost its disk still looks ready there.
 */
final class RunningReplicas {
  private final Map<String, BitSet> byEndpoint = new HashMap<>();
  private final Map<Integer, Integer> missedReports = new HashMap<>();

  RunningReplicas(Survey survey) {
    survey
        .workers()
        .forEach(
            (endpoint, worker) -> {
              BitSet strategies = new BitSet();
              worker.replicas().stream().mapToInt(ReplicaStatus::strategy).forEach(strategies::set);
              byEndpoint.put(endpoint, strategies);
              worker
                  .replicas()
                  .forEach(
                      one -> missedReports.merge(one.strategy(), one.missedReports(), Math::min));
            });
  }

  /** Returns how many reports the replica that is furthest on has yet to hear. */
  int missedReports(StrategyStatus strategy) {
    return missedReports.getOrDefault(strategy.strategy(), 0);
  }

  /** Returns whether a strategy's worker at a site has answered, and does not run it. */
  boolean lacks(Site site, int lane, StrategyStatus strategy) {
    BitSet strategies = byEndpoint.get(Names.endpoint(Names.worker(site, strategy.worker()), lane));
    return strategies != null && !strategies.get(strategy.strategy());
  }
}
