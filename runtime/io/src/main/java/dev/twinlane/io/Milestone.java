package dev.twinlane.io;

/** The points on the way from a tick to its order at which an agent can be timed. */
public enum Milestone {
  /** The exchange's clock shows a time, which is given in place of a position. */
  CLOCK,
  /** A leader has put the entries up to a position in its log. */
  SEQUENCED,
  /** A follower has been sent them. */
  REPLICATED,
  /** A member has synced them. */
  DURABLE,
  /** A member knows that they are committed. */
  COMMITTED,
  /** A worker has been sent them. */
  STREAMED,
  /** An emitter has sent an order that the entry at a position caused. */
  SENT
}
