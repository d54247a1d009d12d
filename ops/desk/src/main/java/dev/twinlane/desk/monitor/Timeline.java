package dev.twinlane.desk.monitor;

import dev.twinlane.io.About;
import dev.twinlane.io.Names;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

  /** A strategy, and where it runs. */
  public record Subject(String name, int number, int lane, int worker) {}

  private record Kept(Item item, About about) {
    boolean concerns(Subject strategy) {
      if (!about.all()) {
        return about.names().contains(strategy.name) || about.numbers().contains(strategy.number);
      }
      String node = Names.nodeOf(item.source);
      int worker = Names.workerOf(node);
      return (worker == 0 || worker == strategy.worker)
          && (item.source.equals(node) || item.source.equals(Names.endpoint(node, strategy.lane)));
    }
  }

  private final Map<String, ArrayDeque<Kept>> byKind = new HashMap<>();
  private long lastId;

  void add(long timeMs, String source, String kind, About about, String text) {
    ArrayDeque<Kept> items = byKind.computeIfAbsent(kind, any -> new ArrayDeque<>());
    if (items.size() == KEPT_OF_A_KIND) {
      items.remove();
    }
    items.add(new Kept(new Item(++lastId, timeMs, source, kind, text), about));
  }

  /** Returns the newest {@code limit} of those whose id is above {@code after}, oldest first. */
  List<Item> items(long after, int limit, @Nullable Subject strategy) {
    List<Item> items =
        byKind.values().stream()
            .flatMap(ArrayDeque::stream)
            .filter(kept -> kept.item.id > after && (strategy == null || kept.concerns(strategy)))
            .map(Kept::item)
            .sorted(Comparator.comparingLong(Item::timeMs).thenComparingLong(Item::id))
            .toList();
    return items.subList(Math.max(0, items.size() - limit), items.size());
  }
}
