package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.table.LongLongMap;
import dev.twinlane.gateway.state.table.SortedKeys;
import org.jspecify.annotations.Nullable;

/** Some of one strategy's unfinished orders, by the ID of their first intent. */
final class OrderList {
  private final Shelf shelf;
  private final LongLongMap slots = new LongLongMap();

  OrderList(Shelf shelf) {
    this.shelf = shelf;
  }

  int size() {
    return slots.size();
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  boolean contains(long id) {
    return slots.containsKey(id);
  }

  void add(LiveOrder order) {
    slots.put(order.root.id, order.slot);
  }

  void remove(LiveOrder order) {
    slots.removeKey(order.root.id);
  }

  @Nullable LiveOrder get(long id) {
    return at(slots.find(id));
  }

  /** Returns the next order after an ID. */
  @Nullable LiveOrder after(long id) {
    return at(slots.higher(id));
  }

  private @Nullable LiveOrder at(int place) {
    return place == SortedKeys.NONE ? null : shelf.get((int) slots.value(place));
  }

  /** Returns whether at least so many orders follow an ID. */
  boolean hasAfter(long id, int count) {
    return slots.hasAbove(id, count);
  }

  /** Returns the next ID after one. There must be one. */
  long idAfter(long id) {
    return slots.key(slots.higher(id));
  }

  long newestId() {
    return slots.key(slots.last());
  }

  /** Returns the login of an order that it has, and leaves that order on the shelf. */
  Login loginOf(long id) {
    return shelf.loginOf((int) slots.value(slots.find(id)));
  }

  @Nullable Login loginOfNewest() {
    return isEmpty() ? null : shelf.loginOf((int) slots.value(slots.last()));
  }
}
