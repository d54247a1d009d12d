package dev.twinlane.node.lane.retention;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.Optional;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides when a replica is trusted without its twin. That can make a divergence in it permanent,
 * so it waits until a site has no room for the log from which a second replica would be rebuilt, or
 * both have lost it. Of replicas that are known to differ, only an operator may choose one.
 */
final class LoneTrust {
  /** A twin that only restarts is back sooner, and can then still be compared. */
  private static final long ABSENCE_NS = 2_000_000_000L;

  private final Site here;
  private final LogRetention retention;

  /** By strategy, since when only one of its replicas has run. */
  private final Long2LongHashMap aloneSinceNs = new Long2LongHashMap(Long.MIN_VALUE);

  LoneTrust(Site here, LogRetention retention) {
    this.here = here;
    this.retention = retention;
  }

  /**
   * Returns the site whose replica of a strategy must now be trusted by itself, if any.
   *
   * @param unkeptBelow the position below which the log is lost, or leaves a site no room
   */
  Optional<Site> judge(LaneState state, StrategyRecord strategy, long unkeptBelow, long nowNs) {
    Site running = retention.absent(strategy, here) ? here.other() : here;
    if (strategy.agreement.differs()
        || retention.absent(strategy, running)
        || !retention.absent(strategy, running.other())
        || state.gone == running.other()) {
      aloneSinceNs.remove(strategy.number());
      return Optional.empty();
    }
    boolean due =
        nowNs - aloneSinceNs.computeIfAbsent(strategy.number(), s -> nowNs) > ABSENCE_NS
            && strategy.restorableFrom(running) < unkeptBelow
            && !strategy.trustedAlone(running);
    return due ? Optional.of(running) : Optional.empty();
  }
}
