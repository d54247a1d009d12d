package dev.twinlane.node.lane;

import dev.twinlane.wire.FeedSilence;

/**
 * Notices a feed that stands while the venue's clock runs, and says what time it is without it.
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
   * @param newProgress changes whenever the feed moves
   */
  void look(long newProgress, long newVenueNs, long nowNs) {
    if (newProgress != progress) {
      if (stoodNs() >= FALTERS_AFTER_NS || (flowingSinceNs == 0 && progress != 0)) {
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

  /** The lead often moves when both sites lose the feed, which must not restart the count. */
  void inherit(long standstillNs) {
    stoodAtVenueNs = Math.max(stoodAtVenueNs, standstillNs);
    stoodHereNs = Math.max(stoodHereNs, standstillNs);
  }

  private long stoodNs() {
    return Math.min(stoodAtVenueNs, stoodHereNs);
  }

  boolean feedStands() {
    return stoodNs() >= FeedSilence.AFTER_NS;
  }

  boolean feedFlowsSteadily() {
    return stoodNs() < FALTERS_AFTER_NS
        && flowingSinceNs != 0
        && steppedNs - flowingSinceNs >= STEADY_AFTER_NS;
  }

  /** Notes how far the feed had come when a clock entry was logged. */
  void onClock(long newFeedNs) {
    feedNs = newFeedNs;
  }

  /**
   * Returns the time for the next clock entry of a silence. While a backlog comes, time goes on at
   * half its pace at most, so that timers fire and even a feed that stays late draws level.
   */
  long timeAfter(long clockNs, long newFeedNs) {
    return feedStands() ? venueNs : Math.min(venueNs, clockNs + (newFeedNs - feedNs) / 2);
  }
}
