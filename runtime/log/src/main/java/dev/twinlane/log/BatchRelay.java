package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.frame.Frames;
import dev.twinlane.log.store.BatchCursor;
import dev.twinlane.log.store.LogStore;
import org.jspecify.annotations.Nullable;

/**
 * Passes the leader's batches on to the other follower.
 *
 * <p>The witness always does so. It is fed only while something is slow, and if that is the link
 * between the sites, this way round is the faster one. A site does so once the leader falls silent:
 * the two then commit the leader's last batches while the election is still awaited, so that the
 * next leader can start at once.
 *
 * <p>It serves only from memory. A member that is far behind catches up from the leader.
 */
final class BatchRelay {
  /** Marks a frame that does not come from the leader, whose attempts count from 1. */
  static final long ATTEMPT = 0;

  private final Member member;
  private final LogStore store;
  private final BatchCursor cursor;
  private long restUntilNs;

  BatchRelay(Member member) {
    this.member = member;
    this.store = member.store;
    this.cursor = new BatchCursor(store, 1);
  }

  /** Sends at most one frame. Returns whether more could be sent at once. */
  boolean poll() {
    Peer target = target();
    if (target == null || !target.hasRoom()) {
      return false;
    }
    long has = target.lastTerm == store.lastTerm() ? target.last : member.follower.heldBy(target);
    cursor.seek(Math.max(cursor.position(), Math.max(has, store.floor()) + 1));
    if (cursor.position() > store.last() || cursor.needsRead()) {
      return false;
    }
    member.outgoing.load(store, cursor, store.last(), member.limits.chunkBytes);
    target.sendBatches(Frames.APPEND, ATTEMPT, false);
    return cursor.position() <= store.last();
  }

  /** Only a log that ends in the current term is surely a part of the leader's. */
  private @Nullable Peer target() {
    Peer leader = member.follower.leader();
    if (leader == null || store.lastTerm() != member.ballot.term() || member.nowNs < restUntilNs) {
      return null;
    }
    if (member.site != null && leader.heardWithin(2 * member.limits.heartbeatNs)) {
      return null;
    }
    Peer other = member.thirdOf(leader);
    boolean wanted = member.listensTo(other) && other.active() && other.has(Flags.ACCEPTS);
    return wanted && member.listensTo(leader) ? other : null;
  }

  /**
   * Returns whether the witness is about to acknowledge a silent leader's last batches. A new term
   * would void that, and cost a whole commit before the next leader can start.
   */
  boolean aboutToCommit() {
    Peer leader = member.follower.leader();
    Peer witness = target();
    return leader != null
        && witness != null
        && store.commit() < store.last()
        && leader.heardWithin(3 * member.limits.heartbeatNs + witness.copyNs());
  }

  /** Returns whether a site lacks more than can be passed on to it. */
  boolean outOfReach(Peer site) {
    return member.site == null
        && site != member.follower.leader()
        && store.floor() < store.last()
        && cursor.needsRead();
  }

  /** Starts again from what the site says that it has. */
  void rewind() {
    cursor.seek(1);
  }

  void onRefusal() {
    rewind();
    restUntilNs = member.nowNs + member.limits.timeoutNs;
  }
}
