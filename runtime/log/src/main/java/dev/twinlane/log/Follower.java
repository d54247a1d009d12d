package dev.twinlane.log;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Milestone;
import dev.twinlane.log.store.LogStore;
import org.jspecify.annotations.Nullable;

/** Takes the leader's batches, acknowledges them once durable, and decides commits on its own. */
final class Follower {
  private final Member member;
  private final LogStore store;
  private @Nullable Peer leader;

  // All of these come from one life of one leader in the current term.
  private long matched;
  private long acknowledged;
  private long leaderDurable;
  private long leaderCommit;
  private long leaderFloor;

  Follower(Member member) {
    this.member = member;
    this.store = member.store;
  }

  void onAppend(Peer from, BatchFrame shipment) {
    long resumeFrom = shipment.previousPosition() + 1;
    if (member.listensTo(from)) {
      checkNotLeading();
      member.skipTo(shipment);
      follow(from, shipment.durable(), shipment.commit(), shipment.floor());
      if (shipment.batchBytes() == 0 || !member.full()) {
        boolean gap = shipment.previousPosition() > store.last();
        member.environment.passed(Milestone.REPLICATED, shipment.lastPosition());
        long agreed = store.adopt(shipment);
        if (agreed != LogStore.MISMATCH) {
          matched = Math.max(matched, agreed);
          advance();
          return;
        }
        resumeFrom = (gap ? store.last() : store.commit()) + 1;
      }
    }
    from.send(Frames.ACK, 0, shipment.id(), resumeFrom);
  }

  void onAnnounce(Peer from, long durable, long commit, long floor) {
    if (member.listensTo(from)) {
      checkNotLeading();
      follow(from, durable, commit, floor);
      advance();
    }
  }

  /** Acts on whatever has become durable or known. */
  void advance() {
    Peer from = leader;
    if (from == null || !member.ballot.durable() || !member.listensTo(from)) {
      return;
    }
    long held = Math.min(matched, store.durable());
    if (held > acknowledged) {
      acknowledged = held;
      from.send(Frames.ACK, held, 0, 0);
    }
    // Durable here and at the leader is a majority. As in Raft, that commits only an entry of the
    // current term, and with it all before it.
    long atBoth = Math.min(held, leaderDurable);
    if (member.site != null
        && atBoth > store.commit()
        && store.termAt(atBoth) == member.ballot.term()) {
      store.commit(atBoth);
    }
    store.commit(Math.min(held, leaderCommit));
    store.raiseFloor(leaderFloor);
  }

  void forget() {
    leader = null;
    matched = 0;
    acknowledged = 0;
    leaderDurable = 0;
    leaderCommit = 0;
    leaderFloor = 0;
  }

  void forget(Peer peer) {
    if (peer == leader) {
      forget();
    }
  }

  private void checkNotLeading() {
    MalformedException.check(member.leader == null, "a peer claims a term that this member leads");
  }

  private void follow(Peer from, long durable, long commit, long floor) {
    if (from != leader) {
      forget();
      leader = from;
      member.ballot.spend();
      member.election.resign("another site leads");
    }
    leaderDurable = durable;
    leaderCommit = commit;
    leaderFloor = floor;
  }
}
