package dev.twinlane.exchange;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where a book's best orders are all newer than the ticks being matched. After a stall
 * thousands are. If each tick walked past them, the matcher would be slowest when it is behind.
 */
final class NewOrders {
  /** By slot: no order of this rank or a better one has changed before that time. */
  private long[] ranks = {};

  private long[] firstChangesNs = {};

  void makeRoom(int slots) {
    ranks = Arrays.copyOf(ranks, slots);
    firstChangesNs = Arrays.copyOf(firstChangesNs, slots);
  }

  /**
   * Returns whether a tick that reaches {@code best} is older than all the orders that it reaches.
   * What is found stays true, since later changes bear later times.
   */
  boolean areAllAfter(int slot, @Nullable RestingOrder best, long rank, long timeNs) {
    if (timeNs < firstChangesNs[slot] && rank >= ranks[slot]) {
      return true;
    }
    long firstNs = Long.MAX_VALUE;
    for (RestingOrder order = best; order != null && order.rank() >= rank; order = order.worse) {
      if (order.changedNs <= timeNs) {
        return false;
      }
      firstNs = Math.min(firstNs, order.changedNs);
    }
    ranks[slot] = rank;
    firstChangesNs[slot] = firstNs;
    return true;
  }
}
