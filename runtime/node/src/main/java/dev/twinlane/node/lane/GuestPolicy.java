package dev.twinlane.node.lane;

import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.ReplicatedLog.PeerState;

/**
 * Says whether a lane's leader feeds the other site's workers too: from when their own log node is
 * down until it has caught up. In a split it does not, since only one site may trade then.
 */
final class GuestPolicy {
  /** A log node that has just started is slow, and finds its two peers one after the other. */
  private static final long SETTLING_NS = 1_000_000_000L;

  private final ReplicatedLog log;
  private final long patienceNs;
  private boolean admits;
  private long changeAtNs;
  private long awaitedPosition;

  GuestPolicy(ReplicatedLog log, long patienceNs) {
    this.log = log;
    this.patienceNs = patienceNs;
  }

  /** {@code may} says whether this node leads, and the other site is not declared gone. */
  boolean admits(boolean may, long nowNs) {
    PeerState peer = may ? log.peerState() : PeerState.APART;
    if (!may || !admits) {
      changeAtNs = peer == PeerState.DOWN ? changeAtNs : nowNs + patienceNs;
      admits = nowNs >= changeAtNs;
    } else if (peer == PeerState.DOWN || peer == PeerState.RECOVERING) {
      changeAtNs = nowNs + SETTLING_NS;
      awaitedPosition = Long.MAX_VALUE;
    } else if (nowNs >= changeAtNs) {
      admits = peer == PeerState.SERVING && log.peerPosition() < awaitedPosition;
      changeAtNs = nowNs + patienceNs;
      awaitedPosition = log.commitPosition();
    }
    return admits;
  }
}
