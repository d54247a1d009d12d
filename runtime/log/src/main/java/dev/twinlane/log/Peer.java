package dev.twinlane.log;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Another member, as its last heartbeat on the present link described it. */
public final class Peer implements LinkHandler {
  private static final long NEVER_NS = Long.MIN_VALUE / 2;

  final String node;

  /** Null for the witness. */
  final @Nullable Site site;

  final Session session;
  long term;
  long lastTerm;
  long last;

  private final Member member;
  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[Frames.SHORT_BYTES]);
  private int flags;
  private long heardNs = NEVER_NS;
  private long beatAtNs;
  private int saidFlags;
  private long saidTerm;

  Peer(Member member, LogNodes logNodes, @Nullable Site site, PeerMessage.Hello hello) {
    this.member = member;
    this.site = site;
    this.node = site == null ? Names.WITNESS : logNodes.name(site, member.lane);
    this.session = new Session(member.environment, node, hello, member.limits, this);
  }

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  boolean heardWithin(long spanNs) {
    return member.nowNs - heardNs < spanNs;
  }

  /** Returns whether each of the two hears the other. */
  public boolean inTouch() {
    return has(Flags.HEARS_YOU) && heardWithin(member.limits.timeoutNs);
  }

  /** Returns whether the peer is in touch and may vote and acknowledge. */
  boolean active() {
    return inTouch() && !has(Flags.RECOVERING);
  }

  boolean isAhead() {
    return member.store.isBehind(lastTerm, last);
  }

  /** Returns when the peer will count as silent, if that is still to come. */
  long silentAtNs() {
    return heardWithin(member.limits.timeoutNs)
        ? heardNs + member.limits.timeoutNs
        : Long.MAX_VALUE;
  }

  /** Does not blame the peer for time in which this member was not listening. */
  void excuse(long pauseNs) {
    heardNs = Math.min(member.nowNs, heardNs + pauseNs);
  }

  /** Sends a heartbeat if one is due or has news. Returns when the next is due. */
  long beat(int news) {
    long ownTerm = member.ballot.term();
    boolean due = member.nowNs >= beatAtNs;
    if (due || news != saidFlags || ownTerm != saidTerm) {
      send(Frames.BEAT, news, member.store.lastTerm(), member.store.last());
      saidFlags = news;
      saidTerm = ownTerm;
    }
    if (due) {
      // A common grid lets one wake-up serve both peers.
      beatAtNs =
          member.nowNs - member.nowNs % member.limits.heartbeatNs + member.limits.heartbeatNs;
    }
    return beatAtNs;
  }

  /** Sends one of the short {@link Frames}. */
  void send(int tag, long second, long third, long fourth) {
    Link link = session.link();
    if (link != null) {
      frame.putByte(0, (byte) tag);
      frame.putLong(Frames.offsetOf(0), member.ballot.term());
      frame.putLong(Frames.offsetOf(1), second);
      frame.putLong(Frames.offsetOf(2), third);
      frame.putLong(Frames.offsetOf(3), fourth);
      link.send(frame, 0, Frames.SHORT_BYTES);
    }
  }

  void send(PeerMessage message) {
    PeerMessage.CODEC.send(session.link(), message);
  }

  /** Returns the link, unless it is down or has a window's worth queued. */
  @Nullable Link linkWithRoom() {
    Link link = session.link();
    return link != null && link.backlogBytes() < member.limits.windowBytes ? link : null;
  }

  void flush() {
    Link link = session.link();
    if (link != null) {
      link.flush();
    }
  }

  void onBeat(long theirTerm, long theirFlags, long theirLastTerm, long theirLast) {
    term = theirTerm;
    flags = (int) theirFlags;
    lastTerm = theirLastTerm;
    last = theirLast;
  }

  @Override
  public void onOpen(Link link) {
    heardNs = member.environment.nowNs();
    beatAtNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    heardNs = member.environment.nowNs();
    member.inbox.onFrame(this, buffer, offset, length);
  }

  @Override
  public void onClose(Link link) {
    onBeat(0, 0, 0, 0);
    member.forget(this);
  }
}
