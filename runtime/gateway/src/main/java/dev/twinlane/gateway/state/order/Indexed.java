package dev.twinlane.gateway.state.order;

/** Where the book's indexes have an order. All of it follows from the order's other fields. */
abstract class Indexed {
  /** Whether it is among its account's unfinished orders. */
  boolean isListed;

  /** See {@link DueOrders}. */
  boolean isDue;

  // See Census.
  boolean isTouched;
  boolean countsAsResting;
  boolean countsAsUncancelled;
  String indexedVenueId = "";
  long indexedVanishedNs;

  // See SavedOrders.
  boolean isUnsaved;
  int slot = -1;
}
