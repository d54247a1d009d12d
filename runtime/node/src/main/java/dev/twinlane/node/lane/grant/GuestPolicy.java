package dev.twinlane.node.lane.grant;

import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.ReplicatedLog.PeerState;

/**
 * Says whether a lane's leader feeds the other site's workers too: from when their own log node is
 * down or stuck until it has caught up. In a split it does not, since only one site may trade then.
 * {@link SoleSite} says whether they may emit.
 */
public final class GuestPolicy {
  /** A log node that has just started is slow, and finds its two peers one after the other. */
  private static final long SETTLING_NS = 1_000_000_000L;

  private final ReplicatedLog log;
  private final long patienceNs;
  private boolean admits;
  private long changeAtNs;
  private long awaitedPosition;

  public GuestPolicy(ReplicatedLog log, long patienceNs) {
    this.log = log;
    this.patienceNs = patienceNs;
  }

  public boolean admits(boolean leads, long nowNs) {
    PeerState peer = leads ? log.peerState() : PeerState.APART;
    boolean feedsNobody = peer == PeerState.DOWN || peer == PeerState.STUCK;
    if (!leads || !admits) {
      changeAtNs = feedsNobody ? changeAtNs : nowNs + patienceNs;
      admits = nowNs >= changeAtNs;
    } else if (feedsNobody || peer == PeerState.RECOVERING) {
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
