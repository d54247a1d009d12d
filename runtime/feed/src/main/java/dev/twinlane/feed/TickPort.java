package dev.twinlane.feed;

import dev.twinlane.api.TickKind;

/** Takes the ticks of a source whose two sites share no numbering. Symbols are the feed's own. */
public interface TickPort {
  /** Returns the venue's present time, which is also the latest that a tick can bear. */
  long presentNs();

  /**
   * {@code price} is as {@link dev.twinlane.wire.Ticks} stores it, and both are within its limits.
   */
  void add(long timeNs, TickKind kind, int symbol, long price, long size);

  /** Notes that the source has told all that it had at a time. */
  void onHeard(long timeNs);

  /** Notes that ticks are missing up to now. No quote holds any more. */
  void onLoss();
}
