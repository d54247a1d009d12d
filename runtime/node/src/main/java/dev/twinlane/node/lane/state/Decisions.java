package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a lane remembers of operators' commands: which it has logged, and the last word on each
 * subject. A command goes to both log nodes and is repeated, so a copy can arrive at any later
 * time.
 */
public final class Decisions {
  private static final int IDS_REMEMBERED = 1024;

  /** The form kept in a lane's summary. */
  record Saved(List<Long> ids, List<Decision> latest) {}

  private final Set<Long> ids = new LinkedHashSet<>();
  private final Map<String, Decision> latest = new TreeMap<>();

  void load(Saved saved) {
    ids.addAll(saved.ids);
    saved.latest.forEach(decision -> latest.put(decision.subject(), decision));
  }

  Saved save() {
    return new Saved(List.copyOf(ids), List.copyOf(latest.values()));
  }

  void remember(Entry.Commanded command) {
    ids.add(command.id());
    if (ids.size() > IDS_REMEMBERED) {
      ids.remove(ids.iterator().next());
    }
  }

  void apply(Entry entry, long position) {
    Decision decision = Decision.of(entry, position).orElse(null);
    if (decision != null) {
      if (decision.scope().equals(Decision.EVERY)) {
        latest.values().removeIf(decision::overlaps);
      }
      latest.put(decision.subject(), decision);
    }
  }

  public boolean logged(long commandId) {
    return ids.contains(commandId);
  }

  /** Returns what was logged after {@code seen} that an entry would undo, in words. */
  public Optional<String> objection(Entry entry, long seen) {
    return Decision.of(entry, seen)
        .flatMap(
            wish ->
                latest.values().stream()
                    .filter(one -> one.position() > seen && one.overlaps(wish))
                    .filter(one -> one.value() != wish.value())
                    .findFirst())
        .map(Decision::describe);
  }
}
