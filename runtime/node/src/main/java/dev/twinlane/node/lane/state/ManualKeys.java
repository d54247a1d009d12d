package dev.twinlane.node.lane.state;

import dev.twinlane.wire.ManualEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The keys of a lane's latest manual orders and adjustments, and in room of their own those of its
 * flattens and its cancels. Those do little harm twice, so they are never refused for lack of room
 * here.
 */
public final class ManualKeys {
  public static final int MOST = 16_384;
  public static final int MOST_CARRIED = 2_048;

  /** Stands in the refusal of a key that other terms have. */
  public static final String TAKEN = "was used for another request";

  private static final long KEPT_AT_LEAST_NS = 3_600_000_000_000L;

  private record Name(int strategy, long key) {}

  /** Each has its oldest first. */
  private final Map<Name, ManualEntry.Key> trades = new LinkedHashMap<>();

  private final Map<Name, ManualEntry.Key> flattens = new LinkedHashMap<>();

  private final Map<Name, ManualEntry.Key> cancels = new LinkedHashMap<>();

  public Optional<ManualEntry.Key> find(ManualEntry.Request request) {
    Optional<ManualEntry.Key> known = find(new Name(request.strategy(), request.key()));
    return known.isPresent() || request.formerKey() == 0
        ? known
        : find(new Name(request.strategy(), request.formerKey()));
  }

  private Optional<ManualEntry.Key> find(Name name) {
    return Stream.of(trades, flattens, cancels)
        .flatMap(keys -> Stream.ofNullable(keys.get(name)))
        .findFirst();
  }

  /** Returns whether an entry would push out no key that was used within the hour. */
  public boolean hasRoom(ManualEntry entry, long timeNs) {
    return !needsRoom(entry)
        || trades.size() < MOST
        || timeNs - trades.values().iterator().next().timeNs() > KEPT_AT_LEAST_NS;
  }

  void apply(ManualEntry entry, long timeNs, int version) {
    boolean flatten = entry instanceof ManualEntry.Flatten;
    boolean cancel =
        entry instanceof ManualEntry.ManualCancel && version >= ManualEntry.USERS_KEYS_SINCE;
    if (flatten || cancel || needsRoom(entry)) {
      ManualEntry.Request request = entry.request();
      add(
          new ManualEntry.Key(
              entry.strategy(), request.key(), request.digest(), timeNs, flatten, cancel));
    }
  }

  void add(ManualEntry.Key key) {
    Map<Name, ManualEntry.Key> keys = key.flatten() ? flattens : key.cancel() ? cancels : trades;
    keys.put(new Name(key.strategy(), key.key()), key);
    if (keys.size() > MOST) {
      keys.remove(keys.keySet().iterator().next());
    }
  }

  List<ManualEntry.Key> save() {
    return Stream.of(trades, flattens, cancels).flatMap(keys -> keys.values().stream()).toList();
  }

  /** Returns those that a strategy takes to another lane. Its orders end in this one. */
  List<ManualEntry.Key> latestOf(int strategy) {
    return Stream.concat(latestOf(strategy, trades), latestOf(strategy, flattens)).toList();
  }

  private static Stream<ManualEntry.Key> latestOf(int strategy, Map<Name, ManualEntry.Key> keys) {
    List<ManualEntry.Key> own =
        keys.values().stream().filter(key -> key.strategy() == strategy).toList();
    return own.stream().skip(Math.max(0, own.size() - MOST_CARRIED));
  }

  void takeOver(int strategy, List<ManualEntry.Key> carried, long timeNs) {
    carried.forEach(
        old ->
            add(
                new ManualEntry.Key(
                    strategy, old.key(), old.digest(), timeNs, old.flatten(), old.cancel())));
  }

  private static boolean needsRoom(ManualEntry entry) {
    return entry instanceof ManualEntry.ManualOrder || entry instanceof ManualEntry.Adjust;
  }
}
