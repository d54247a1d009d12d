package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.Tenure;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;

/** Judges when the other site has been silent for so long that its tenure must end. */
final class Eviction {
  private final Site site;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final long failureTimeoutNs;
  private final long patienceNs;
  private long seenGeneration;
  private long seenNext;
  private long pulsedNs;
  private long otherSilentNs;

  Eviction(
      Site site, ReplicatedLog log, Proposer proposer, long failureTimeoutNs, long patienceNs) {
    this.site = site;
    this.log = log;
    this.proposer = proposer;
    this.failureTimeoutNs = failureTimeoutNs;
    this.patienceNs = patienceNs;
  }

  /**
   * Call it when a pulse of this site is applied. A time in which this site could commit nothing
   * either does not count against the other.
   */
  void onOwnPulse(GatewayState state, long nowNs) {
    Tenure other = state.tenure(site.other());
    // A member that can store nothing goes on asking to join, and that is void.
    if (other.generation() != seenGeneration || other.next() != seenNext) {
      seenGeneration = other.generation();
      seenNext = other.next();
      otherSilentNs = 0;
    }
    otherSilentNs += Math.min(nowNs - pulsedNs, patienceNs / 10);
    pulsedNs = nowNs;
    if (other.present() && otherSilentNs > silenceBorneNs()) {
      otherSilentNs = 0;
      proposer.propose(new Input.Evict(other.generation()));
    }
  }

  /** A site that is merely silent may go on. One whose process has ended has closed its sockets. */
  private long silenceBorneNs() {
    return log.peerHungUp() ? failureTimeoutNs : patienceNs / 2;
  }
}
