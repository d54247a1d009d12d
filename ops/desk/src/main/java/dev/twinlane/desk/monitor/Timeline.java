package dev.twinlane.desk.monitor;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The latest events of all nodes and of this desk. A flood of one kind pushes out only its own. */
public final class Timeline {
  static final int KEPT_OF_A_KIND = 500;

  /**
   * One event.
   *
   * @param id counts events in the order in which this desk learnt of them
   * @param timeMs on the wall clock of its source
   */
  public record Item(long id, long timeMs, String source, String kind, String text) {}

  private final Map<String, ArrayDeque<Item>> byKind = new HashMap<>();
  private long lastId;

  void add(long timeMs, String source, String kind, String text) {
    ArrayDeque<Item> items = byKind.computeIfAbsent(kind, any -> new ArrayDeque<>());
    if (items.size() == KEPT_OF_A_KIND) {
      items.remove();
    }
    items.add(new Item(++lastId, timeMs, source, kind, text));
  }

  /** Returns the newest {@code limit} of those whose id is above {@code after}, oldest first. */
  List<Item> items(long after, int limit) {
    List<Item> items =
        byKind.values().stream()
            .flatMap(ArrayDeque::stream)
            .filter(item -> item.id > after)
            .sorted(Comparator.comparingLong(Item::timeMs).thenComparingLong(Item::id))
            .toList();
    return items.subList(Math.max(0, items.size() - limit), items.size());
  }
}
