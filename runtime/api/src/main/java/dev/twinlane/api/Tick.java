package dev.twinlane.api;

/** A change of the best bid or ask, or a trade. */
public interface Tick {
  int symbol();

  TickKind kind();

  /** See {@link Prices}. */
  long price();

  long size();

  /** Returns when the exchange published it. */
  long timeNs();
}
