package dev.twinlane.api;

/** The best price levels of each of the strategy's symbols. Bids are on {@link Side#BUY}. */
public interface Depth {
  /** The most levels on one side. */
  int LEVELS = 10;

  /** Returns whether the feed has given the symbol's book. Until then it shows no levels. */
  boolean isKnown(int symbol);

  int levels(int symbol, Side side);

  /** Returns the price of a level, of which 0 is the best. Past the last it returns 0. */
  long price(int symbol, Side side, int level);

  /** Returns the total size at a level. Past the last it returns 0. */
  long size(int symbol, Side side, int level);
}
