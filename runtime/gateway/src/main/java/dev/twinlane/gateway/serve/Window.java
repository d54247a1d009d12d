package dev.twinlane.gateway.serve;

import dev.twinlane.wire.VenueSymbols;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongArrayQueue;

/**
 * Counts a site's intents on their way through the log. A quiet strategy waits for all of them, so
 * bursts get only as many places as keep the gateway busy for one commit.
 */
final class Window {
  /** So many of a site's intents may be on their way through the log. */
  static final int MOST = 512;

  /**
   * A site that is alone has the log to itself, and commits by way of a witness that may be far.
   */
  private static final int MOST_ALONE = 4 * MOST;

  /** A burst has a place for each of these in the time of a commit and {@link #SLACK_NS}. */
  private static final long REQUEST_NS = 20_000;

  private static final long SLACK_NS = 2_000_000;

  /** The quickest commit is forgotten at this part of the speed of time. */
  private static final long FORGETTING = 1000;

  /** Oldest first, each one's venue, or its complement if it belongs to a burst. */
  private final IntArrayQueue venues = new IntArrayQueue(Integer.MIN_VALUE);

  private final LongArrayQueue proposedNs = new LongArrayQueue();
  private final int[] counts = new int[VenueSymbols.MAX_VENUES + 1];
  private int ofBursts;
  private long quickestNs = MOST * REQUEST_NS;
  private long quickestAtNs;
  private long tookNs;

  boolean hasRoom(boolean hasCompany) {
    return venues.size() < (hasCompany ? MOST : MOST_ALONE);
  }

  boolean hasRoomForABurst(boolean hasCompany) {
    return !hasCompany || ofBursts * REQUEST_NS < quickestNs + SLACK_NS;
  }

  /** Returns how long the last intent took to be applied, or 0 if none is on its way now. */
  long commitNs() {
    return venues.isEmpty() ? 0 : tookNs;
  }

  int countAt(int venue) {
    return counts[venue];
  }

  void onProposed(int venue, boolean quiet, long timeNs) {
    venues.addInt(quiet ? venue : ~venue);
    proposedNs.addLong(timeNs);
    counts[venue]++;
    ofBursts += quiet ? 0 : 1;
  }

  /** The oldest is applied. */
  void onApplied(long timeNs) {
    tookNs = Math.max(0, timeNs - proposedNs.peekLong());
    quickestNs = Math.min(tookNs, quickestNs + Math.max(0, timeNs - quickestAtNs) / FORGETTING);
    quickestAtNs = timeNs;
    onLost();
  }

  /** The oldest is on its way no longer. */
  void onLost() {
    int venue = venues.pollInt();
    proposedNs.pollLong();
    counts[venue < 0 ? ~venue : venue]--;
    ofBursts -= venue < 0 ? 1 : 0;
  }
}
