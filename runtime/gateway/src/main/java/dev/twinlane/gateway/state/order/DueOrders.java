package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.table.LongLongMap;
import dev.twinlane.gateway.state.table.LongMap;

/** The orders that await a request of the gateway's own, by the text of their first IDs. */
public final class DueOrders {
  /** So many characters of an ID name its series, lane and strategy. Its number follows. */
  private static final int PREFIX = 9;

  /** The slots, by prefix and then by number. No inner map is empty. */
  private final LongMap<LongLongMap> slots = new LongMap<>();

  private static long prefixOf(LiveOrder order) {
    String id = order.ids.get(0);
    long prefix = 0;
    for (int i = 0; i < PREFIX; i++) {
      prefix = prefix << 7 | id.charAt(i);
    }
    return prefix;
  }

  void add(LiveOrder order) {
    long prefix = prefixOf(order);
    LongLongMap same = slots.get(prefix);
    if (same == null) {
      same = new LongLongMap();
      slots.put(prefix, same);
    }
    same.put(order.root.id, order.slot);
  }

  void remove(LiveOrder order) {
    LongLongMap same = isEmpty() ? null : slots.get(prefixOf(order));
    if (same != null && same.removeKey(order.root.id) && same.isEmpty()) {
      slots.removeKey(prefixOf(order));
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  LiveOrder take(Shelf shelf) {
    LongLongMap same = slots.value(slots.first());
    LiveOrder order = shelf.get((int) same.value(same.first()));
    remove(order);
    return order;
  }
}
