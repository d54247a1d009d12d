package dev.twinlane.log;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.frame.Frames;
import dev.twinlane.log.frame.Session;
import dev.twinlane.log.timing.DelayWindow;
import dev.twinlane.log.timing.RoundTrip;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Another member, as its last heartbeat on the present link described it. */
public final class Peer implements LinkHandler {
  private static final long SILENCE_FADES_NS = 3_000_000_000L;
  private static final long LAPSE_REMEMBERED_NS = 1_000_000_000L;
  private static final long NEVER_NS = Long.MIN_VALUE / 2;
  private static final int STORES_TOO_LITTLE = Flags.STALLED | Flags.CRAWLS | Flags.NO_ROOM;

  final String node;

  /** Null for the witness. */
  final @Nullable Site site;

  final Session session;
  long term;
  long lastTerm;
  long last;
  long diskNs;
  long life;
  long growthBytesPerSecond;
  PeerMessage.Lineage generations = PeerMessage.Lineage.NONE;

  /** At the witness, whether the {@link TieBreak} found the site in touch at its last look. */
  boolean weighed;

  final DelayWindow roundTrips = new DelayWindow();

  private final Member member;
  private final VarintWriter frame = new VarintWriter();
  private final RoundTrip roundTrip;
  private long deliveryNs;
  private long thirdDeliveryNs = Timings.NEVER_NS;
  private int flags;
  private long heardNs = NEVER_NS;
  private long beatAtNs;

  /** The longest silence that the peer has lately come back from. It fades with time. */
  private long longestSilenceNs;

  /** When the peer's last lapse is forgotten. */
  private long steadyAtNs = NEVER_NS;

  private int saidFlags;
  private long saidTerm;

  Peer(Member member, LogNodes logNodes, @Nullable Site site, PeerMessage.Hello hello) {
    this.member = member;
    this.site = site;
    this.roundTrip = new RoundTrip(member.limits.heartbeatNs);
    this.node = site == null ? Names.WITNESS : logNodes.name(site, member.lane);
    this.session = new Session(member.environment, node, hello, member.limits, this);
  }

  int flags() {
    return flags;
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

  /**
   * At the witness, returns whether a site is out of touch, cut from the other, or stores too
   * little.
   */
  boolean absent() {
    return !inTouch() || !has(Flags.HEARS_THIRD) || has(STORES_TOO_LITTLE);
  }

  /** Returns whether the peer is active, and its disk takes batches in good time. */
  boolean stores() {
    return active() && !has(STORES_TOO_LITTLE);
  }

  /** Returns whether the peer is active, and its disk could save a vote. */
  boolean canVote() {
    return active() && !has(Flags.STALLED);
  }

  /**
   * Returns whether the peer answers, but far later than the third member does. A third that comes
   * and goes is no measure: the verdict would change faster than an election can end.
   */
  boolean late() {
    Peer third = member.thirdOf(this);
    return third.active()
        && member.nowNs >= third.steadyAtNs
        && roundTripNs() > member.limits.timeoutNs + 2 * third.roundTripNs();
  }

  /**
   * Returns after how long a silent leader is replaced: from half the failure timeout, for one that
   * has been heard without a break, to all of it.
   */
  long patienceNs() {
    return Math.min(
        member.limits.timeoutNs, Math.max(member.limits.timeoutNs / 2, 2 * longestSilenceNs));
  }

  /** Returns whether the peer is active, and neither silent nor late enough to do without. */
  boolean dependable() {
    return active() && heardWithin(patienceNs()) && !late();
  }

  long roundTripNs() {
    return session.link() == null ? Timings.NEVER_NS : roundTrip.ns(member.nowNs);
  }

  /** Returns how long it would take to send the peer a batch and hear that it is durable. */
  long copyNs() {
    return active() ? roundTripNs() + diskNs : Timings.NEVER_NS;
  }

  /** Like {@link #copyNs}, but by the last answer, so it does not grow while none comes. */
  long lastCopyNs() {
    return roundTrip.lastNs(member.nowNs) + diskNs;
  }

  /** Returns a site's time from tick to commit. News that is overdue makes it longer. */
  long deliveryNs() {
    return active() && has(Flags.FIT) ? deliveryNs + overdueNs() : Timings.NEVER_NS;
  }

  /** Returns the other site's {@link #deliveryNs}, as the witness reports it. */
  long thirdDeliveryNs() {
    return thirdDeliveryNs + overdueNs();
  }

  private long overdueNs() {
    return Math.max(0, member.nowNs - heardNs - member.limits.heartbeatNs);
  }

  boolean isAhead() {
    return member.store.isBehind(lastTerm, last);
  }

  /** Returns when the peer will count as silent, if that is still to come. */
  long silentAtNs() {
    if (heardWithin(patienceNs())) {
      return heardNs + patienceNs();
    }
    return heardWithin(member.limits.timeoutNs)
        ? heardNs + member.limits.timeoutNs
        : Long.MAX_VALUE;
  }

  /** Does not blame the peer for time in which this member was not listening. */
  void excuse(long pauseNs) {
    heardNs = Math.min(member.nowNs, heardNs + pauseNs);
    roundTrip.excuse(pauseNs);
  }

  /** Sends a heartbeat if one is due or has news. Returns when the next is due. */
  long beat(int news) {
    long ownTerm = member.ballot.term();
    boolean due = member.nowNs >= beatAtNs;
    if (due || news != saidFlags || ownTerm != saidTerm) {
      send(Frames.BEAT, Integer.toUnsignedLong(news), member.store.lastTerm(), member.store.last());
      saidFlags = news;
      saidTerm = ownTerm;
    }
    if (due) {
      sendTimes();
      longestSilenceNs -= longestSilenceNs * member.limits.heartbeatNs / SILENCE_FADES_NS;
      beatAtNs = member.limits.nextHeartbeatNs(member.nowNs);
    }
    return beatAtNs;
  }

  private void sendTimes() {
    if (session.link() != null) {
      Peer third = member.thirdOf(this);
      begin(Frames.TIMES).put(roundTrip.stamp(member.nowNs)).put(roundTrip.theirStamp());
      frame.put(roundTrip.heldNs(member.nowNs)).put(member.timings.diskNs());
      frame.put(member.timings.deliveryNs());
      frame.put(member.relay.outOfReach(third) ? Timings.NEVER_NS : third.deliveryNs());
      send(frame.put(member.life).put(member.store.growth.bytesPerSecond()));
    }
  }

  /** Sends one of the short {@link Frames}. */
  void send(int tag, long second, long third, long fourth) {
    send(begin(tag).put(second).put(third).put(fourth));
  }

  /** Sends the batches that {@link Member#outgoing} holds. */
  void sendBatches(int tag, long id, boolean refer) {
    if (session.link() != null) {
      member.coder.encode(tag, member.ballot.term(), id, member.outgoing, refer);
      send(member.coder.encoded());
    }
  }

  private VarintWriter begin(int tag) {
    return frame.clear().put(tag).put(member.ballot.term());
  }

  void send(VarintWriter written) {
    Link link = session.link();
    if (link != null) {
      link.send(written.buffer(), 0, written.length());
    }
  }

  void send(PeerMessage message) {
    PeerMessage.CODEC.send(session.link(), message);
  }

  /**
   * Returns whether the link is up, with less than a frame of batches queued. Batches wait in the
   * log instead, so that heartbeats and votes never queue behind many of them.
   */
  boolean hasRoom() {
    Link link = session.link();
    return link != null && link.backlogBytes() < member.limits.queuedBytes;
  }

  void flush() {
    Link link = session.link();
    if (link != null) {
      link.flush();
    }
  }

  void onTimes(VarintReader in) {
    roundTrip.onHeartbeat(in.get(), in.get(), span(in), heardNs);
    diskNs = span(in);
    deliveryNs = span(in);
    thirdDeliveryNs = span(in);
    life = in.get();
    growthBytesPerSecond = Frames.number(in);
    Frames.checkEnd(in);
  }

  private static long span(VarintReader in) {
    return Math.min(Frames.number(in), Timings.NEVER_NS);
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
    longestSilenceNs = member.limits.timeoutNs / 2;
    beatAtNs = 0;
    member.generations.tell(this);
    member.witnessShare.onOpen(this);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    // Up to the last poll, so that a pause of this member is not blamed on the peer.
    long silenceNs = Math.min(member.nowNs - heardNs, member.limits.timeoutNs);
    longestSilenceNs = Math.max(longestSilenceNs, silenceNs);
    if (silenceNs == member.limits.timeoutNs) {
      steadyAtNs = member.nowNs + LAPSE_REMEMBERED_NS;
    }
    heardNs = member.environment.nowNs();
    member.inbox.onFrame(this, buffer, offset, length);
  }

  @Override
  public void onClose(Link link) {
    onBeat(0, 0, 0, 0);
    generations = PeerMessage.Lineage.NONE;
    roundTrip.reset();
    member.forget(this);
  }
}
