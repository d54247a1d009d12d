package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.table.NameIndex;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds unfinished orders by the names that their venues give them. */
final class VenueNames {
  private static final Comparator<Key> AS_LISTED =
      Comparator.comparingInt(Key::strategy).thenComparingLong(Key::id);

  private final Shelf shelf;
  private final NameIndex index = new NameIndex();

  /** The slots of orders that share a name, in place of that. A venue may give the same to all. */
  private final Map<String, TreeMap<Key, Integer>> namesakes = new HashMap<>();

  private record Key(int strategy, long id) {
    static Key of(LiveOrder order) {
      return new Key(order.root.strategy, order.root.id);
    }
  }

  VenueNames(Shelf shelf) {
    this.shelf = shelf;
  }

  /** Returns those that bear a name, by strategy and ID. */
  Stream<LiveOrder> bearers(String name) {
    TreeMap<Key, Integer> all = namesakes.get(name);
    return all != null ? all.values().stream().map(shelf::get) : Stream.ofNullable(only(name));
  }

  private @Nullable LiveOrder only(String name) {
    IntArrayList slots = index.candidates(name);
    for (int i = 0; i < slots.size(); i++) {
      LiveOrder order = shelf.get(slots.getInt(i));
      if (order.indexedVenueId.equals(name)) {
        return order;
      }
    }
    return null;
  }

  /** Has an order found by another name from now on, or by none if that is empty. */
  void rename(LiveOrder order, String name) {
    if (!order.indexedVenueId.isEmpty()) {
      remove(order, order.indexedVenueId);
    }
    if (!name.isEmpty()) {
      add(order, name);
    }
    order.indexedVenueId = name;
  }

  private void add(LiveOrder order, String name) {
    TreeMap<Key, Integer> all = namesakes.isEmpty() ? null : namesakes.get(name);
    LiveOrder other = all == null ? only(name) : null;
    if (other != null) {
      index.remove(name, other.slot);
      all = new TreeMap<>(AS_LISTED);
      all.put(Key.of(other), other.slot);
      namesakes.put(name, all);
    }
    if (all == null) {
      index.add(name, order.slot);
    } else {
      all.put(Key.of(order), order.slot);
    }
  }

  private void remove(LiveOrder order, String name) {
    TreeMap<Key, Integer> all = namesakes.isEmpty() ? null : namesakes.get(name);
    if (all == null) {
      index.remove(name, order.slot);
    } else if (all.remove(Key.of(order)) != null && all.isEmpty()) {
      namesakes.remove(name);
    }
  }
}
