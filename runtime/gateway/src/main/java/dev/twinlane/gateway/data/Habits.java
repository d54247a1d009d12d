package dev.twinlane.gateway.data;

/** What a venue has shown on one connection of how it keeps its books. */
final class Habits {
  /** Whether it has shown more than the best price of some symbol. */
  boolean showsDepth;

  long deepestPosition;

  /** The position beyond which it drops entries without a word, once it has done so. */
  long fixedDepth = Long.MAX_VALUE;
}
