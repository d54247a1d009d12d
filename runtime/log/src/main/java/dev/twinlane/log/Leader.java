package dev.twinlane.log;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Milestone;
import dev.twinlane.log.store.LogStore;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One term of leadership: replication, commit at the leader, and the wish to hand over. */
final class Leader {
  /** How many failure timeouts the preferred site must be well before it gets the lane back. */
  private static final int STABLE_TIMEOUTS = 10;

  private final Member member;
  private final LogStore store;
  private final Limits limits;
  private final Peer other;
  private final Peer witness;
  private final Replicator toOther;
  private final Replicator toWitness;
  private final Backlog uncommitted = new Backlog();
  private final long termStart;
  private long witnessNeededUntilNs;
  private long otherUnwellNs;
  private boolean handingOver;

  Leader(Member member) {
    this.member = member;
    this.store = member.store;
    this.limits = member.limits;
    this.other = member.peers[0];
    this.witness = member.peers[1];
    this.toOther = new Replicator(member, other);
    this.toWitness = new Replicator(member, witness);
    this.termStart = store.last() + 1;
    this.otherUnwellNs = member.nowNs;
    store.append(member.ballot.term(), new UnsafeBuffer(new byte[0]), 0, 0, 1);
  }

  /** Returns whether the term's first batch is committed, and with it all earlier ones. */
  boolean established() {
    return store.commit() >= termStart;
  }

  boolean hasRoom() {
    return !handingOver && uncommitted.bytes() < 2L * limits.windowBytes;
  }

  /**
   * The link is ordered, so the other site has the whole log when it reads that it should stand.
   */
  boolean readyToHandOver() {
    return handingOver && toOther.sentAll();
  }

  /** Sends first, and lets the local sync run while the batch travels. */
  void append(DirectBuffer payload, int offset, int length, int entryCount) {
    int size = store.append(member.ballot.term(), payload, offset, length, entryCount);
    member.environment.passed(Milestone.SEQUENCED, store.last());
    uncommitted.add(store.last(), size);
    toOther.ship();
    other.flush();
    store.writer.write();
    if (witnessNeeded()) {
      toWitness.ship();
    }
  }

  void onDurable() {
    toOther.announce();
    other.flush();
    decide();
  }

  void onAck(Peer peer, long matched, long attempt, long resumeFrom) {
    MalformedException.check(matched <= store.last(), "an acknowledgement is past the log's end");
    feederOf(peer).onAck(matched, attempt, resumeFrom);
    decide();
  }

  void forget(Peer peer) {
    feederOf(peer).restart();
  }

  long poll() {
    long nowNs = member.nowNs;
    long lagNs = toOther.measureLagNs();
    boolean otherTakesPart = other.active() && other.has(Flags.ACCEPTS);
    if (!otherTakesPart || lagNs > limits.heartbeatNs) {
      witnessNeededUntilNs = nowNs + limits.timeoutNs;
    }
    if (member.seat.peerGoneThrough() > 0 && !other.active()) {
      store.raiseFloor(Math.min(store.commit(), member.seat.peerGoneThrough()));
    }
    boolean more = toOther.poll(true);
    more |= toWitness.poll(witnessNeeded());
    boolean otherCouldLead =
        otherTakesPart && other.has(Flags.FIT) && !(witness.active() && witness.has(Flags.CHOSEN));
    if (!otherCouldLead || lagNs > limits.timeoutNs) {
      otherUnwellNs = nowNs;
    }
    boolean goHome =
        other.site == member.preferred
            && nowNs - otherUnwellNs > STABLE_TIMEOUTS * limits.timeoutNs;
    handingOver = goHome || (!member.fit() && otherCouldLead && lagNs < 10 * limits.timeoutNs);
    return more || readyToHandOver() ? nowNs : Long.MAX_VALUE;
  }

  /** While the other site keeps up, the witness could only be sent what it would drop. */
  private boolean witnessNeeded() {
    return member.nowNs < witnessNeededUntilNs;
  }

  private void decide() {
    long atTwo = Math.min(store.durable(), Math.max(toOther.matched(), toWitness.matched()));
    if (atTwo >= termStart) {
      store.commit(atTwo);
      uncommitted.releaseThrough(store.commit());
    }
    // Only an entry of this term makes the other site's log outrank every log that lacks the floor.
    long atBothSites = Math.min(store.commit(), toOther.matched());
    if (atBothSites >= termStart) {
      store.raiseFloor(atBothSites);
    }
  }

  private Replicator feederOf(Peer peer) {
    return peer == other ? toOther : toWitness;
  }
}
