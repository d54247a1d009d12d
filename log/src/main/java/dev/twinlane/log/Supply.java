package dev.twinlane.log;

import dev.twinlane.io.Link;
import org.jspecify.annotations.Nullable;

/** Answers one peer's latest pull and latest request for repair, even while recovering. */
final class Supply {
  private final Member member;
  private final Store store;
  private final Peer peer;
  private final Cursor pullCursor;
  private final Cursor mendCursor;
  private Control.@Nullable Pull pull;
  private Control.@Nullable Mend mend;

  Supply(Member member, Peer peer) {
    this.member = member;
    this.store = member.store;
    this.peer = peer;
    this.pullCursor = new Cursor(store, 1);
    this.mendCursor = new Cursor(store, 1);
  }

  void onPull(Control.Pull request) {
    pull = request;
  }

  void onMend(Control.Mend request) {
    if (store.matches(request.commit(), request.commitTerm())) {
      store.commit(request.commit());
    }
    mend = request;
  }

  void forget() {
    pull = null;
    mend = null;
  }

  void poll() {
    Link link = pull == null && mend == null ? null : peer.linkWithRoom();
    if (link == null) {
      return;
    }
    if (pull != null && answer(link, pull)) {
      pull = null;
    }
    if (mend != null && answer(link, mend)) {
      mend = null;
    }
  }

  private boolean answer(Link link, Control.Pull request) {
    boolean betweenSites = member.site != null && peer.site != null;
    if (betweenSites && request.from() < store.first()) {
      return sendSummary();
    }
    long lowest = peer.site == null ? store.floor() + 1 : store.first();
    pullCursor.seek(Math.max(request.from(), lowest));
    return ship(link, Frames.PULLED, request.id(), pullCursor, store.last());
  }

  private boolean answer(Link link, Control.Mend request) {
    if (request.from() < store.first()) {
      return sendSummary();
    }
    mendCursor.seek(request.from());
    long last = Math.min(request.last(), store.commit());
    return request.from() > last || ship(link, Frames.MENDING, 0, mendCursor, last);
  }

  private boolean sendSummary() {
    if (member.site != null && !member.lacksSummary()) {
      peer.send(member.summaries.message());
    }
    return true;
  }

  private boolean ship(Link link, int tag, long id, Cursor cursor, long last) {
    boolean loaded = member.outgoing.load(store, cursor, last, member.limits.transferBytes);
    if (loaded) {
      member.outgoing.send(link, tag, member.ballot.term(), id);
    }
    return loaded;
  }
}
