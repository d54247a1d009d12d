package dev.twinlane.api;

/** What a tick tells. */
public enum TickKind {
  /** The best bid changed. A size of zero means that there is none. */
  BID,
  /** The best ask changed. A size of zero means that there is none. */
  ASK,
  TRADE
}
