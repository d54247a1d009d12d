package dev.twinlane.gateway.data;

import org.agrona.collections.LongHashSet;

/** What a venue has shown on one connection of how it keeps its books. */
final class Habits {
  /** The positions beyond which it has dropped entries without a word. */
  final LongHashSet fixedDepths = new LongHashSet();

  /** Whether it has shown more than the best price of some symbol. */
  boolean showsDepth;

  /** Whether it has shown several entries on a side, if only at one price. */
  boolean showsOrders;

  /** Whether it has reported a new trade in a snapshot without quotes. */
  boolean sendsTradesAlone;
}
