package dev.twinlane.exchange;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last order at each price, on one side of one symbol. It finds a new order's place in a list
 * of thousands without walking that.
 */
final class PriceLevels {
  private static final int FIRST_LEVELS = 4;

  /** Each price times its side's sign. The best is last, where a change moves the fewest. */
  private long[] ranks = new long[FIRST_LEVELS];

  private RestingOrder[] lastOrders = new RestingOrder[FIRST_LEVELS];
  private int levels;

  /** Makes an order the last at its price, and returns the one that it must follow, if any. */
  @Nullable RestingOrder add(RestingOrder order) {
    int level = Arrays.binarySearch(ranks, 0, levels, order.rank());
    int at = level >= 0 ? level : -level - 1;
    RestingOrder better = at < levels ? lastOrders[at] : null;
    if (level < 0) {
      if (levels == ranks.length) {
        ranks = Arrays.copyOf(ranks, 2 * levels);
        lastOrders = Arrays.copyOf(lastOrders, 2 * levels);
      }
      shift(at, at + 1);
      ranks[at] = order.rank();
    }
    lastOrders[at] = order;
    return better;
  }

  /** Forgets an order that is still in its list. */
  void remove(RestingOrder order) {
    if (order.worse != null && order.worse.price == order.price) {
      return;
    }
    int level = Arrays.binarySearch(ranks, 0, levels, order.rank());
    if (order.better != null && order.better.price == order.price) {
      lastOrders[level] = order.better;
    } else {
      shift(level + 1, level);
    }
  }

  private void shift(int from, int to) {
    System.arraycopy(ranks, from, ranks, to, levels - from);
    System.arraycopy(lastOrders, from, lastOrders, to, levels - from);
    levels += to - from;
  }
}
