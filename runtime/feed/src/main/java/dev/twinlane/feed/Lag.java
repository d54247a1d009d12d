package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldReceiver;

/** How long a handler has been behind its feed. */
final class Lag {
  /** A longer time between two looks is a pause of this process, in which it could mend nothing. */
  private static final long LONGEST_ROUND_NS = 50_000_000;

  private static final long SAMPLE_NS = 500_000_000;

  /** A handler that makes up one part in so many between two samples needs under 3 s for all. */
  private static final int GAINING_PARTS = 6;

  private final MoldReceiver receiver;

  /** Since {@link #sinceNs} it has known of the messages below this. */
  private long owed;

  private long sinceNs;
  private long lookedNs;
  private long triedNs;
  private long sampleAtNs;
  private int beginning;
  private long sampledMissing;
  private long newerSample;
  private long olderSample;

  Lag(MoldReceiver receiver) {
    this.receiver = receiver;
  }

  void look(long nowNs) {
    long published = receiver.next() + receiver.missing();
    triedNs += Math.min(LONGEST_ROUND_NS, nowNs - lookedNs);
    lookedNs = nowNs;
    if (receiver.missing() == 0 || receiver.next() >= owed) {
      owed = receiver.missing() == 0 ? 0 : published;
      sinceNs = nowNs;
      triedNs = 0;
    }
    if (beginning != receiver.beginnings()) {
      beginning = receiver.beginnings();
      newerSample = 0;
      olderSample = 0;
    }
    if (nowNs >= sampleAtNs) {
      sampleAtNs = nowNs + SAMPLE_NS;
      boolean gains = receiver.missing() <= sampledMissing - sampledMissing / GAINING_PARTS - 1;
      triedNs = gains ? 0 : triedNs;
      sampledMissing = receiver.missing();
      olderSample = newerSample;
      newerSample = published;
    }
  }

  /** Returns for how long it has known of a message that it has yet to apply. */
  long behindNs(long nowNs) {
    return owed == 0 ? 0 : nowNs - sinceNs;
  }

  /** Returns for how much of that time it has been trying to catch up, with little success. */
  long triedNs() {
    return triedNs;
  }

  /** Has {@link #triedNs} count anew, since new books have changed its chances. */
  void onNewBooks() {
    triedNs = 0;
  }

  /** Returns how far the feed had come between half a second and a second ago. */
  long publishedLately() {
    return olderSample;
  }
}
