package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import java.util.List;

/**
 * Ends each move, for one term, once the old workers can be done without: at each site that is not
 * gone, the new worker has a trusted snapshot on its disk and a replica that has caught up.
 */
final class MoveFinisher {
  private static final long STABLE_NS = 1_000_000_000L;

  private final LaneState state;
  private final WorkerHealth health;
  private final Appender appender;
  private final long everyNs;
  private final long slackNs;
  private long lookAtNs;
  private long loggedAt;

  MoveFinisher(LaneState state, WorkerHealth health, Appender appender, Settings settings) {
    this.state = state;
    this.health = health;
    this.appender = appender;
    everyNs = settings.failureTimeoutNs();
    slackNs = settings.renewalNs();
  }

  void poll(long nowNs) {
    if (nowNs < lookAtNs || state.position < loggedAt) {
      return;
    }
    lookAtNs = nowNs + everyNs;
    List<StrategyRecord> strategies = state.strategies();
    for (int i = 0; i < strategies.size() && appender.hasRoom(); i++) {
      StrategyRecord strategy = strategies.get(i);
      if (strategy.hosting().moving()
          && arrived(strategy, Site.NORTH, nowNs)
          && arrived(strategy, Site.SOUTH, nowNs)) {
        appender.add(new Entry.Moved(strategy.number(), strategy.hosting().since()));
        loggedAt = appender.lastPosition();
      }
    }
  }

  private boolean arrived(StrategyRecord strategy, Site site, long nowNs) {
    int number = strategy.number();
    int target = strategy.hosting().target();
    WorkerHealth.Vitals from = health.at(site, strategy.worker());
    WorkerHealth.Vitals to = health.at(site, target);
    // Where the old replica lags, a new one need only lag no more. Otherwise a strategy that keeps
    // up nowhere could never move.
    boolean asGood = to.able(number, nowNs) && to.lagNs(number) <= from.lagNs(number) + slackNs;
    // A worker that is further off lags more for ever, so it is enough that it has proved ready.
    boolean level = asGood || (to.ready(number, nowNs) && to.promptNs() >= STABLE_NS);
    return site == state.gone || (level && strategy.heldForMove(site, target));
  }
}
