package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.table.Lists;
import dev.twinlane.gateway.state.table.LongMap;
import dev.twinlane.wire.Order;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The intents of a {@link StrategyTrack} that have no number yet. They get theirs in order. */
public final class IntentQueue {
  /** An intent may spend one part in this of its age limit on waiting for answers. */
  private static final long PATIENCE = 10;

  private static final long LONGEST_PATIENCE_NS = 250_000_000L;
  private static final long NEVER = Long.MAX_VALUE;

  private final LongMap<Queued> intents = new LongMap<>();
  private long pressedAtNs = NEVER;
  private int newOrders;

  /** Those that can expire, the soonest first. */
  private final TreeSet<Queued> expiring =
      new TreeSet<>(Comparator.comparingLong(Queued::expiryNs).thenComparingLong(Queued::id));

  /** The newest of those, which is kept apart, since most leave before another comes. */
  private @Nullable Queued fresh;

  /** Whether it has waited so long that only its emitter can say if it may still go. */
  boolean stale;

  /** {@code firstId} is that of its first leg, or its own. */
  record Queued(long id, long firstId, Order intent, long sinceNs, long expiryNs) {
    private boolean isNew() {
      return intent.kind == Order.Kind.NEW;
    }
  }

  record SavedIntent(long id, long firstId, byte[] intent, long sinceNs, long expiryNs) {
    private static SavedIntent of(Queued one) {
      return new SavedIntent(
          one.id, one.firstId, OrderBytes.of(one.intent), one.sinceNs, one.expiryNs);
    }

    private Queued load() {
      return new Queued(id, firstId, OrderBytes.read(intent), sinceNs, expiryNs);
    }
  }

  record Saved(List<SavedIntent> intents, long pressedAtNs, boolean stale) {}

  IntentQueue() {}

  IntentQueue(Saved saved) {
    saved.intents.forEach(one -> put(one.load()));
    pressedAtNs = saved.pressedAtNs;
    stale = saved.stale;
  }

  Saved saved() {
    List<Queued> all = intents.values();
    return new Saved(
        Lists.computed(all.size(), i -> SavedIntent.of(all.get(i))), pressedAtNs, stale);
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
    return intents.value(intents.first());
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
    return intents.size() > expiring.size() + (fresh == null ? 0 : 1);
  }

  int newOrders() {
    return newOrders;
  }

  boolean hasNewOrders() {
    return newOrders > 0;
  }

  Stream<Queued> newestFirst() {
    return intents.descending();
  }

  /** Returns a time before which no intent expires. */
  long expiryNs() {
    return Math.min(
        fresh == null ? NEVER : fresh.expiryNs,
        expiring.isEmpty() ? NEVER : expiring.first().expiryNs);
  }

  void add(Order intent, long firstId, long timeNs) {
    boolean mustGo = intent.linked || intent.maxAgeNs >= NEVER - Math.max(0, intent.causeTimeNs);
    put(
        new Queued(
            intent.id,
            firstId,
            intent,
            timeNs,
            mustGo ? NEVER : intent.causeTimeNs + intent.maxAgeNs));
    pressedAtNs =
        Math.min(pressedAtNs, timeNs + Math.min(intent.maxAgeNs / PATIENCE, LONGEST_PATIENCE_NS));
  }

  private void put(Queued intent) {
    intents.put(intent.id, intent);
    newOrders += intent.isNew() ? 1 : 0;
    if (intent.expiryNs != NEVER) {
      sortIn();
      fresh = intent;
    }
  }

  private void sortIn() {
    if (fresh != null) {
      expiring.add(fresh);
      fresh = null;
    }
  }

  void remove(Queued intent) {
    intents.removeKey(intent.id);
    if (fresh != null && fresh.id == intent.id) {
      fresh = null;
    } else if (intent.expiryNs != NEVER) {
      expiring.remove(intent);
    }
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
    sortIn();
    List<Queued> expired =
        expiring.stream()
            .takeWhile(one -> timeNs > one.expiryNs)
            .sorted(Comparator.comparingLong(Queued::id))
            .toList();
    expired.forEach(this::remove);
    return expired;
  }

  void removeLaterLegs(long firstId) {
    Queued next;
    while ((next = intents.valueOrNull(intents.higher(firstId))) != null
        && next.firstId == firstId) {
      remove(next);
    }
  }

  void clear() {
    intents.clear();
    expiring.clear();
    fresh = null;
    newOrders = 0;
    pressedAtNs = NEVER;
    stale = false;
  }
}
