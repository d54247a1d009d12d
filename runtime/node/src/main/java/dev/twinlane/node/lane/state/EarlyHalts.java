package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest halts of names that the lane did not have. One binds a deployment that was under way,
 * and no later one, so that a misspelt name does not lie in wait. No summary keeps them.
 */
public final class EarlyHalts {
  private static final int MOST = 1024;

  private final NavigableMap<Long, Entry.Halt> byPosition = new TreeMap<>();

  /** Returns the halts of a name after a position. With 0, nobody knows when a deployment began. */
  public List<Entry.Halt> since(long seen, String name) {
    return byPosition.tailMap(seen, false).values().stream()
        .filter(halt -> seen > 0 && halt.strategy().equals(name))
        .toList();
  }

  void add(Entry.Halt halt, long position) {
    byPosition.put(position, halt);
    if (byPosition.size() > MOST) {
      byPosition.pollFirstEntry();
    }
  }
}
