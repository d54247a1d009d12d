package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;

/**
 * Says whether a starting site may take the time to read its whole log back, which it may while the
 * lane does well without it. A doubt must last a failure timeout, since first heartbeats are
 * incomplete.
 */
final class ReadBackPermit {
  /** How long the other site may take to connect, if the witness hears it. */
  private static final long DIAL_NS = 1_000_000_000L;

  private final Member member;
  private final Peer other;
  private final Peer witness;
  private boolean begun;
  private long endsNs;

  ReadBackPermit(Member member) {
    this.member = member;
    this.other = member.peers[0];
    this.witness = member.peers[1];
  }

  /** Call in each round from the first answer on. A witness has log only while it is needed. */
  boolean lasts() {
    long timeoutNs = member.limits.timeoutNs;
    if (member.site == null) {
      return false;
    } else if (othersTradeInTime() || (!begun && other.has(Flags.LEADER))) {
      endsNs = member.nowNs + timeoutNs;
    } else if (!begun && witness.has(Flags.HEARS_THIRD) && !other.heardWithin(timeoutNs)) {
      endsNs = member.nowNs + DIAL_NS;
    } else if (other.heardWithin(timeoutNs)) {
      endsNs = Math.min(endsNs, member.nowNs + timeoutNs);
    }
    begun = true;
    return member.nowNs < endsNs;
  }

  private boolean othersTradeInTime() {
    return other.has(Flags.LEADER)
        && other.has(Flags.USEFUL)
        && other.has(Flags.PROMPT)
        && other.deliveryNs() < member.limits.timeoutNs
        && !witness.has(Flags.FILLING);
  }
}
