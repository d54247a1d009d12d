package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import java.util.List;

/**
 * Ends each move, for one term, once the old workers can be done without: at each site that is not
 * gone, the new worker has a trusted snapshot on its disk and a replica that has caught up.
 */
final class Mover {
  private static final long STABLE_NS = 1_000_000_000L;

  private final LaneState state;
  private final WorkerHealth seats;
  private final Appender appender;
  private final long everyNs;
  private final long slackNs;
  private long lookAtNs;
  private long loggedAt;

  Mover(LaneState state, WorkerHealth seats, Appender appender, Settings settings) {
    this.state = state;
    this.seats = seats;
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
      StrategyRecord hosted = strategies.get(i);
      if (hosted.hosting().moving()
          && arrived(hosted, Site.NORTH, nowNs)
          && arrived(hosted, Site.SOUTH, nowNs)) {
        appender.add(new Entry.Moved(hosted.strategy(), hosted.hosting().since()));
        loggedAt = appender.lastPosition();
      }
    }
  }

  private boolean arrived(StrategyRecord hosted, Site site, long nowNs) {
    int strategy = hosted.strategy();
    int target = hosted.hosting().target();
    WorkerHealth.Seat from = seats.at(site, hosted.worker());
    WorkerHealth.Seat to = seats.at(site, target);
    // Where the old replica lags, a new one need only lag no more. Otherwise a strategy that keeps
    // up nowhere could never move.
    boolean asGood =
        to.able(strategy, nowNs) && to.lagNs(strategy) <= from.lagNs(strategy) + slackNs;
    // A worker that is further off lags more for ever, so it is enough that it has proved ready.
    boolean level = asGood || (to.ready(strategy, nowNs) && to.promptNs() >= STABLE_NS);
    return site == state.gone || (level && hosted.heldForMove(site, target));
  }
}
