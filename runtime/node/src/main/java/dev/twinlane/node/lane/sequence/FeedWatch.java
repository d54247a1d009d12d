package dev.twinlane.node.lane.sequence;

import dev.twinlane.wire.FeedSilence;

/**
 * Notices a feed that stands or falls behind while the venue's clock runs, and says what time it is
 * without it.
 *
 * <p>It goes only by times that the venue has told some node. So log time never passes the venue's
 * clock, whatever this machine's does. If no node hears the venue, no cancel could reach it either.
 */
final class FeedWatch {
  /** Longer than a feed that comes in bursts takes to stand again. */
  private static final long STEADY_AFTER_NS = 2 * FeedSilence.AFTER_NS;

  /** Well below a silence, so that gaps of about that length do not end one and begin the next. */
  private static final long FALTERS_AFTER_NS = FeedSilence.AFTER_NS / 2;

  private final long longestStepNs;
  private long progress;
  private long feedNs;
  private long venueNs;
  private long steppedNs;

  /**
   * How long the feed has stood by each clock. They are summed apart: word of the venue's time
   * comes by ways of unequal length, so the lesser of each two steps would add up to far too
   * little.
   */
  private long stoodAtVenueNs;

  private long stoodHereNs;

  /** How far it has fallen behind by each clock, since it last kept up or counted as standing. */
  private long behindVenueNs;

  private long behindHereNs;
  private long lookedNs;
  private boolean trickles;

  /** When the feed first moved in this term, or since it last faltered. */
  private long flowingSinceNs;

  /** A step of the venue's clock counts as {@code longestStepNs} at most. */
  FeedWatch(long longestStepNs) {
    this.longestStepNs = longestStepNs;
  }

  /**
   * Takes one look. A leap of the venue's clock hardly counts: it ends a pause of this node or of
   * the venue, and the feed's backlog is yet to come.
   *
   * @param newProgress changes whenever the feed moves, and rises by at least the feed's time
   */
  void look(long newProgress, long newVenueNs, long nowNs) {
    long gainedNs = Math.max(0, newProgress - progress);
    behindVenueNs = Math.max(0, behindVenueNs + stepNs(venueNs, newVenueNs) - gainedNs);
    behindHereNs = Math.max(0, behindHereNs + stepNs(lookedNs, nowNs) - gainedNs);
    lookedNs = nowNs;
    if (newProgress != progress) {
      // A plain standstill has its own count.
      trickles = Math.min(behindVenueNs, behindHereNs) >= FeedSilence.AFTER_NS;
      if (trickles || stoodNs() >= FALTERS_AFTER_NS || (flowingSinceNs == 0 && progress != 0)) {
        flowingSinceNs = nowNs;
      }
      progress = newProgress;
      stoodAtVenueNs = 0;
      stoodHereNs = 0;
      steppedNs = nowNs;
    } else if (newVenueNs > venueNs) {
      stoodAtVenueNs += Math.min(newVenueNs - venueNs, longestStepNs);
      stoodHereNs += Math.min(nowNs - steppedNs, longestStepNs);
      steppedNs = nowNs;
    }
    venueNs = Math.max(venueNs, newVenueNs);
  }

  private long stepNs(long fromNs, long toNs) {
    return fromNs == 0 ? 0 : Math.max(0, Math.min(toNs - fromNs, longestStepNs));
  }

  /** The lead often moves when both sites lose the feed, which must not restart the count. */
  void inherit(long standstillNs) {
    stoodAtVenueNs = Math.max(stoodAtVenueNs, standstillNs);
    stoodHereNs = Math.max(stoodHereNs, standstillNs);
  }

  private long stoodNs() {
    return Math.min(stoodAtVenueNs, stoodHereNs);
  }

  boolean feedStands() {
    return stoodNs() >= FeedSilence.AFTER_NS || trickles;
  }

  boolean feedFlowsSteadily() {
    return stoodNs() < FALTERS_AFTER_NS
        && flowingSinceNs != 0
        && steppedNs - flowingSinceNs >= STEADY_AFTER_NS;
  }

  /** Notes how far the feed had come when a clock entry was logged. */
  void onClock(long newFeedNs) {
    feedNs = newFeedNs;
    if (feedStands()) {
      behindVenueNs = 0;
      behindHereNs = 0;
      trickles = false;
    }
  }

  /**
   * Returns the time for the next clock entry of a silence. While a backlog comes, time goes on at
   * half its pace at most, so that timers fire and even a feed that stays late draws level.
   */
  long timeAfter(long clockNs, long newFeedNs) {
    return feedStands() ? venueNs : Math.min(venueNs, clockNs + (newFeedNs - feedNs) / 2);
  }
}
