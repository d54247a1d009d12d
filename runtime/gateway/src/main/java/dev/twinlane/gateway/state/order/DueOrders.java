package dev.twinlane.gateway.state.order;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The orders that await a request of the gateway's own, by their first IDs. A halt adds a whole
 * book in about that order, which costs a heap one comparison each.
 */
public final class DueOrders {
  private final PriorityQueue<LiveOrder> heap =
      new PriorityQueue<>(Comparator.comparing(order -> order.ids.get(0)));

  void add(LiveOrder order) {
    if (!order.isDue) {
      order.isDue = true;
      heap.add(order);
    }
  }

  boolean isEmpty() {
    return heap.isEmpty();
  }

  LiveOrder take() {
    LiveOrder order = heap.remove();
    order.isDue = false;
    return order;
  }
}
