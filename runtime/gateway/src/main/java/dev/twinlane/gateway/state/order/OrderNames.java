package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.table.NameIndex;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds orders by their ClOrdIDs: those of a remembered order's chain, and those of unanswered
 * requests. An order has its slot for as long as any ID finds it.
 */
final class OrderNames {
  private final Shelf shelf;
  private final NameIndex index = new NameIndex();

  OrderNames(Shelf shelf) {
    this.shelf = shelf;
  }

  @Nullable LiveOrder find(String id) {
    LiveOrder best = null;
    IntArrayList slots = index.candidates(id);
    for (int i = 0; i < slots.size(); i++) {
      LiveOrder order = shelf.get(slots.getInt(i));
      boolean bearsIt =
          order.awaited(id) != null || (order.isRemembered && order.names().contains(id));
      // Only a venue that invents a strategy's IDs can make two orders bear one.
      if (bearsIt && (best == null || Census.AS_LISTED.compare(order, best) > 0)) {
        best = order;
      }
    }
    return best;
  }

  void remember(LiveOrder order) {
    if (order.slot < 0) {
      shelf.add(order);
    }
    List<String> names = order.names();
    for (int i = 0; !order.isRemembered && i < names.size(); i++) {
      index.add(names.get(i), order.slot);
    }
    order.isRemembered = true;
  }

  void forget(LiveOrder order) {
    List<String> names = order.names();
    for (int i = 0; order.isRemembered && i < names.size(); i++) {
      index.remove(names.get(i), order.slot);
    }
    order.isRemembered = false;
    freeIfNameless(order);
  }

  void onAwaited(LiveOrder order, LiveOrder.Request request) {
    if (!isItsFirst(order, request)) {
      index.add(request.id(), order.slot);
    }
  }

  void onAnswered(LiveOrder order, LiveOrder.Request request) {
    if (!isItsFirst(order, request)) {
      index.remove(request.id(), order.slot);
    }
    freeIfNameless(order);
  }

  private static boolean isItsFirst(LiveOrder order, LiveOrder.Request request) {
    return request.id().equals(order.ids.get(0));
  }

  /** An order has gained an ID, and may have dropped one. */
  void onMoved(LiveOrder order, String id, @Nullable String dropped) {
    if (order.isRemembered) {
      index.add(id, order.slot);
      if (dropped != null) {
        index.remove(dropped, order.slot);
      }
    }
  }

  private void freeIfNameless(LiveOrder order) {
    if (!order.isRemembered && order.requests.isEmpty() && order.slot >= 0) {
      shelf.remove(order);
    }
  }
}
