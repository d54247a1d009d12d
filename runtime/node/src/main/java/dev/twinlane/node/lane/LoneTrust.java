package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.Optional;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides when a replica is trusted without its twin. That makes any divergence in it permanent, so
 * it waits until neither site can keep the log from which a second replica would be rebuilt.
 */
final class LoneTrust {
  /** A twin that only restarts is back sooner, and can then still be compared. */
  private static final long ABSENCE_NS = 2_000_000_000L;

  private final Site here;
  private final LogRetention retention;
  private final PeerLog peerLog;

  /** By strategy, since when only one of its replicas has run. */
  private final Long2LongHashMap aloneSinceNs = new Long2LongHashMap(Long.MIN_VALUE);

  LoneTrust(Site here, LogRetention retention, PeerLog peerLog) {
    this.here = here;
    this.retention = retention;
    this.peerLog = peerLog;
  }

  /** Returns the site whose replica of a strategy must now be trusted by itself, if any. */
  Optional<Site> judge(LaneState state, StrategyRecord hosted, long nowNs) {
    Site running = retention.absent(hosted, here) ? here.other() : here;
    long start = hosted.restorableFrom(running);
    // It cannot have been rebuilt, so it may be the very replica that went wrong.
    boolean suspect = hosted.agreement.differs() && start < peerLog.oldestPosition();
    if (suspect
        || retention.absent(hosted, running)
        || !retention.absent(hosted, running.other())
        || state.gone == running.other()) {
      aloneSinceNs.remove(hosted.strategy());
      return Optional.empty();
    }
    boolean due =
        nowNs - aloneSinceNs.computeIfAbsent(hosted.strategy(), s -> nowNs) > ABSENCE_NS
            && start < retention.safeFrom()
            && peerLog.gaveUp(start)
            && !hosted.trustedAlone(running);
    return due ? Optional.of(running) : Optional.empty();
  }
}
