package dev.twinlane.log;

import dev.twinlane.io.MalformedException;
import dev.twinlane.log.frame.BatchFrame;
import dev.twinlane.log.store.LogStore;
import org.jspecify.annotations.Nullable;

/**
 * Fetches entries from a member whose log is ahead. That happens during recovery, and from the
 * witness before an election or when the other site no longer has them.
 */
final class Puller {
  private static final int PATIENCE_TIMEOUTS = 10;

  /** Twice the time after which a leader sends its summary again. */
  private static final int DETOUR_TIMEOUTS = 4;

  private final Member member;
  private final LogStore store;
  private final long[] restUntilNs = new long[2];
  private @Nullable Peer source;
  private boolean wanted;
  private boolean lacksRoom;
  private long id;
  private long from;

  /** When the request in flight is given up, or 0 if there is none. */
  private long giveUpAtNs;

  /** Until then the witness is asked for what the other site would replace with its summary. */
  private long detourUntilNs;

  /** Whether the witness's last answer did not continue this log. */
  private boolean witnessLacksNext;

  Puller(Member member) {
    this.member = member;
    this.store = member.store;
  }

  /** Returns whether there was no room for the last answer. */
  boolean lacksRoom() {
    return lacksRoom;
  }

  void poll(boolean wantMore) {
    boolean detour = member.nowNs < detourUntilNs;
    wanted = wantMore || detour;
    if (!wanted) {
      drop();
      return;
    }
    if (source != null && giveUpAtNs != 0 && member.nowNs >= giveUpAtNs) {
      rest(source);
    }
    if (giveUpAtNs != 0 || store.writer.unwrittenBytes() > member.limits.windowBytes) {
      return;
    }
    if (source == null || !source.isAhead()) {
      boolean eitherWillDo = member.recovering() && !detour;
      source = eitherWillDo && usable(0) ? member.peers[0] : usable(1) ? member.peers[1] : null;
      from = store.last() + 1;
    }
    if (source != null) {
      giveUpAtNs = member.nowNs + PATIENCE_TIMEOUTS * member.limits.timeoutNs;
      source.send(new PeerMessage.Pull(++id, from));
    }
  }

  /** An answer proves where it belongs, so one that comes after it was given up is still used. */
  void onPulled(Peer peer, BatchFrame frame) {
    boolean awaited = peer == source && frame.id() == id;
    long agreed = LogStore.MISMATCH;
    if (wanted && member.leader == null && frame.isAheadOf(store)) {
      member.follower.forget();
      member.skipTo(frame);
      lacksRoom = !member.canStore(frame);
      agreed = lacksRoom ? LogStore.MISMATCH : store.adopt(frame);
      long proven = lacksRoom ? store.matchedBefore(frame) : agreed;
      store.commit(Math.min(proven, frame.commit()));
      store.raiseFloor(frame.floor());
      if (member.site != null && peer.site != null) {
        // The leader's floor waits for this site, which must be able to let go of a long backlog.
        store.raiseFloor(Math.min(proven, frame.durable()));
      }
    }
    if (!awaited) {
      // The frames before the last show that the source is at work.
      if (peer == source && giveUpAtNs != 0 && agreed != LogStore.MISMATCH) {
        giveUpAtNs = member.nowNs + PATIENCE_TIMEOUTS * member.limits.timeoutNs;
      }
      return;
    }
    giveUpAtNs = 0;
    if (peer.site == null) {
      boolean skips = frame.floor() > store.commit() && from <= store.commit() + 1;
      witnessLacksNext = skips && agreed < from && !lacksRoom;
    }
    if (agreed >= from) {
      from = agreed + 1;
    } else if (from > store.commit() + 1) {
      from = store.commit() + 1;
    } else {
      rest(peer);
    }
  }

  /** Takes what the other site sent in place of entries that it has trimmed. */
  void onSummary(PeerMessage.Summary summary) {
    MalformedException.check(
        summary.baseTerm() <= member.ballot.term(), "a summary is from a term to come");
    if (member.site == null) {
      startFrom(summary);
    } else if (witnessKeepsWhatItSkips(summary)) {
      detourUntilNs = member.nowNs + DETOUR_TIMEOUTS * member.limits.timeoutNs;
      forget(member.peers[0]);
    } else {
      member.role.checkSummary(summary.bytes());
      member.summaries.install(summary, () -> startFrom(summary));
    }
  }

  /**
   * Past the floor, entries that the other site's archive has lost are left only at the witness,
   * which drops them once this site has started again after them. So a silent one is waited for.
   */
  private boolean witnessKeepsWhatItSkips(PeerMessage.Summary summary) {
    Peer witness = member.peers[1];
    return summary.floor() <= store.last()
        && !store.matches(summary.base(), summary.baseTerm())
        && !member.lacksSummary()
        && (!witness.inTouch() || (witness.isAhead() && !witnessLacksNext));
  }

  /** The base is committed, so a log that lacks it holds nothing that could still be needed. */
  private void startFrom(PeerMessage.Summary summary) {
    if (!store.matches(summary.base(), summary.baseTerm()) || member.lacksSummary()) {
      member.note(
          "starting again after position " + summary.base() + ", from the other site's summary");
      member.election.resign("its log is out of date");
      member.follower.forget();
      store.commitThrough(member.summaries.ends());
      store.restartAfter(summary.base(), summary.baseTerm());
      witnessLacksNext = false;
    } else {
      store.commit(summary.base());
      LogStore.Damage damage = store.damage();
      if (damage != null && damage.start().position() <= summary.base()) {
        store.forgetThrough(summary.base(), summary.baseTerm());
      }
    }
    drop();
  }

  void forget(Peer peer) {
    if (peer == source) {
      drop();
    }
  }

  private boolean usable(int index) {
    Peer peer = member.peers[index];
    return peer.inTouch() && peer.isAhead() && member.nowNs >= restUntilNs[index];
  }

  /** Gives the other peer a turn. */
  private void rest(Peer peer) {
    restUntilNs[peer == member.peers[0] ? 0 : 1] = member.nowNs + member.limits.timeoutNs / 2;
    drop();
  }

  private void drop() {
    source = null;
    giveUpAtNs = 0;
  }
}
