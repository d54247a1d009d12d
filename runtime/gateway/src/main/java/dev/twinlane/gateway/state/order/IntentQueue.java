package dev.twinlane.gateway.state.order;

import dev.twinlane.wire.Order;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The intents of a {@link StrategyTrack} that have no number yet. They get theirs in order. */
public final class IntentQueue {
  /** An intent may spend one part in this of its age limit on waiting for answers. */
  private static final long PATIENCE = 10;

  private static final long LONGEST_PATIENCE_NS = 250_000_000L;
  private static final long NEVER = Long.MAX_VALUE;

  private final TreeMap<Long, Queued> intents = new TreeMap<>();
  private long pressedAtNs = NEVER;
  private int newOrders;

  /** Those that can expire, the soonest first. */
  private final TreeSet<Queued> expiring =
      new TreeSet<>(Comparator.comparingLong(Queued::expiryNs).thenComparingLong(Queued::id));

  /** Whether it has waited so long that only its emitter can say if it may still go. */
  boolean stale;

  /** {@code firstId} is that of its first leg, or its own. */
  record Queued(long id, long firstId, byte[] intent, long sinceNs, long expiryNs) {
    private boolean isNew() {
      return OrderBytes.read(intent).kind == Order.Kind.NEW;
    }
  }

  record Saved(List<Queued> intents, long pressedAtNs, boolean stale) {}

  IntentQueue() {}

  IntentQueue(Saved saved) {
    saved.intents.forEach(this::put);
    pressedAtNs = saved.pressedAtNs;
    stale = saved.stale;
  }

  Saved saved() {
    return new Saved(List.copyOf(intents.values()), pressedAtNs, stale);
  }

  boolean isEmpty() {
    return intents.isEmpty();
  }

  int size() {
    return intents.size();
  }

  boolean holds(long id) {
    return intents.containsKey(id);
  }

  Queued first() {
    return intents.firstEntry().getValue();
  }

  public long waitedNs(long timeNs) {
    return isEmpty() ? 0 : timeNs - first().sinceNs;
  }

  /** Returns whether an intent has run out of patience since the queue was last empty. */
  boolean isPressed(long timeNs) {
    return timeNs >= pressedAtNs;
  }

  /** Returns whether it holds a cancel, a hedge, or a leg whose first may have gone. */
  boolean isUrgent() {
    return intents.size() > expiring.size();
  }

  int newOrders() {
    return newOrders;
  }

  boolean hasNewOrders() {
    return newOrders > 0;
  }

  Stream<Queued> newestFirst() {
    return Stream.iterate(
            intents.lastEntry(), Objects::nonNull, one -> intents.lowerEntry(one.getKey()))
        .map(Map.Entry::getValue);
  }

  /** Returns a time before which no intent expires. */
  long expiryNs() {
    return expiring.isEmpty() ? NEVER : expiring.first().expiryNs;
  }

  void add(Order intent, long firstId, byte[] bytes, long timeNs) {
    boolean mustGo = intent.linked || intent.maxAgeNs >= NEVER - Math.max(0, intent.causeTimeNs);
    put(
        new Queued(
            intent.id,
            firstId,
            bytes,
            timeNs,
            mustGo ? NEVER : intent.causeTimeNs + intent.maxAgeNs));
    pressedAtNs =
        Math.min(pressedAtNs, timeNs + Math.min(intent.maxAgeNs / PATIENCE, LONGEST_PATIENCE_NS));
  }

  private void put(Queued intent) {
    intents.put(intent.id, intent);
    newOrders += intent.isNew() ? 1 : 0;
    if (intent.expiryNs != NEVER) {
      expiring.add(intent);
    }
  }

  void remove(Queued intent) {
    intents.remove(intent.id);
    expiring.remove(intent);
    newOrders -= intent.isNew() ? 1 : 0;
    if (isEmpty()) {
      clear();
    }
  }

  /** Removes what has passed its age limit behind an intent that must wait, and returns it. */
  List<Queued> takeExpired(long timeNs) {
    if (timeNs <= expiryNs()) {
      return List.of();
    }
    List<Queued> expired =
        expiring.stream()
            .takeWhile(one -> timeNs > one.expiryNs)
            .sorted(Comparator.comparingLong(Queued::id))
            .toList();
    expired.forEach(this::remove);
    return expired;
  }

  void removeLaterLegs(long firstId) {
    Map.Entry<Long, Queued> next;
    while ((next = intents.higherEntry(firstId)) != null && next.getValue().firstId == firstId) {
      remove(next.getValue());
    }
  }

  void clear() {
    intents.clear();
    expiring.clear();
    newOrders = 0;
    pressedAtNs = NEVER;
    stale = false;
  }
}
