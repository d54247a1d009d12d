package dev.twinlane.market;

/**
 * A way to turn files into ticks. A cluster keeps the one that it was made with, since its journal
 * and log know ticks and symbols only by number. So a released reading never changes.
 */
public enum Reading {
  /**
   * That of release 0.1.0, which also ignores halts, LOBSTER's order book files and long pauses,
   * and never takes a row for news of one side alone.
   */
  FIRST,

  /** That of release 0.2.0: each price is a trade, zeros are news, and a symbol has no suffix. */
  SECOND,

  /**
   * That of release 0.3.0, which guesses what a gap in the last prices means, and ignores venues
   * and a time's separate fraction.
   */
  THIRD,

  FOURTH;

  public static final Reading LATEST = FOURTH;
}
