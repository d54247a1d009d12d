package dev.twinlane.gateway.state;

import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.List;

/** One strategy's intents that have no number yet. They leave in the order in which they came. */
final class IntentQueue {
  /** An intent may spend one part in this of its age limit on waiting for answers. */
  private static final long PATIENCE = 10;

  private static final long LONGEST_PATIENCE_NS = 250_000_000L;

  private final ArrayDeque<Queued> intents = new ArrayDeque<>();
  private long pressedAtNs = Long.MAX_VALUE;
  private int urgent;

  record Queued(byte[] intent, long sinceNs, boolean urgent) {}

  record Saved(List<Queued> intents, long pressedAtNs) {}

  IntentQueue() {}

  IntentQueue(Saved saved) {
    intents.addAll(saved.intents);
    pressedAtNs = saved.pressedAtNs;
    urgent = (int) intents.stream().filter(Queued::urgent).count();
  }

  Saved saved() {
    return new Saved(List.copyOf(intents), pressedAtNs);
  }

  boolean isEmpty() {
    return intents.isEmpty();
  }

  byte[] first() {
    return intents.element().intent;
  }

  long waitedNs(long timeNs) {
    return isEmpty() ? 0 : timeNs - intents.element().sinceNs;
  }

  /** Returns whether an intent has run out of patience since the queue was last empty. */
  boolean isPressed(long timeNs) {
    return timeNs >= pressedAtNs;
  }

  /** Returns whether it holds a cancel, a hedge, or a leg whose first may have gone. */
  boolean isUrgent() {
    return urgent > 0;
  }

  void add(Order intent, byte[] bytes, long timeNs) {
    boolean mustGo = intent.linked || intent.maxAgeNs == Order.NEVER_EXPIRES;
    intents.add(new Queued(bytes, timeNs, mustGo));
    urgent += mustGo ? 1 : 0;
    pressedAtNs =
        Math.min(pressedAtNs, timeNs + Math.min(intent.maxAgeNs / PATIENCE, LONGEST_PATIENCE_NS));
  }

  void removeFirst() {
    urgent -= intents.remove().urgent ? 1 : 0;
    if (isEmpty()) {
      clear();
    }
  }

  void clear() {
    intents.clear();
    urgent = 0;
    pressedAtNs = Long.MAX_VALUE;
  }
}
