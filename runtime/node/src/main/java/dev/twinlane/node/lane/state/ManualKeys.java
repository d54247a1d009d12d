package dev.twinlane.node.lane.state;

import dev.twinlane.wire.ManualEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The keys of a lane's latest manual orders, adjustments and flattens. A flatten does little harm
 * twice, so it is never refused for lack of room here. A cancel does none.
 */
public final class ManualKeys {
  public static final int MOST = 16_384;
  private static final int MOST_CARRIED = 2_048;
  private static final long KEPT_AT_LEAST_NS = 3_600_000_000_000L;

  private record Name(int strategy, long key) {}

  /** The oldest first. */
  private final Map<Name, ManualEntry.Key> keys = new LinkedHashMap<>();

  public Optional<ManualEntry.Key> find(ManualEntry.Request request) {
    return Optional.ofNullable(keys.get(new Name(request.strategy(), request.key())));
  }

  /** Returns whether an entry would push out no key that was used within the hour. */
  public boolean hasRoom(ManualEntry entry, long timeNs) {
    return !needsRoom(entry) || hasRoom(timeNs);
  }

  private boolean hasRoom(long timeNs) {
    return keys.size() < MOST
        || timeNs - keys.values().iterator().next().timeNs() > KEPT_AT_LEAST_NS;
  }

  void apply(ManualEntry entry, long timeNs) {
    if (needsRoom(entry) || (entry instanceof ManualEntry.Flatten && hasRoom(timeNs))) {
      add(
          new ManualEntry.Key(
              entry.strategy(), entry.request().key(), entry.request().digest(), timeNs));
    }
  }

  void add(ManualEntry.Key key) {
    keys.put(new Name(key.strategy(), key.key()), key);
    if (keys.size() > MOST) {
      keys.remove(keys.keySet().iterator().next());
    }
  }

  List<ManualEntry.Key> save() {
    return List.copyOf(keys.values());
  }

  /** Returns those that a strategy takes to another lane. */
  List<ManualEntry.Key> latestOf(int strategy) {
    List<ManualEntry.Key> own =
        keys.values().stream().filter(key -> key.strategy() == strategy).toList();
    return own.subList(Math.max(0, own.size() - MOST_CARRIED), own.size());
  }

  void takeOver(int strategy, List<ManualEntry.Key> carried, long timeNs) {
    carried.forEach(old -> add(new ManualEntry.Key(strategy, old.key(), old.digest(), timeNs)));
  }

  private static boolean needsRoom(ManualEntry entry) {
    return entry instanceof ManualEntry.ManualOrder || entry instanceof ManualEntry.Adjust;
  }
}
