package dev.twinlane.gateway.state.order;

import org.jspecify.annotations.Nullable;

/** Where the book's indexes have an order. All of it follows from the order's other fields. */
abstract class Indexed {
  /** Whether it is among its account's unfinished orders. */
  boolean isListed;

  /** Whether its IDs find it. That lasts for a while after it has finished. */
  boolean isRemembered;

  /** Null until the book has looked it up. */
  @Nullable StrategyTrack track;

  // See Census.
  boolean isTouched;
  boolean countsAsResting;
  boolean countsAsUncancelled;
  String indexedVenueId = "";
  long indexedVanishedNs;

  // See Shelf.
  boolean isUnsaved;
  boolean isInLine;
  int slot = -1;
}
