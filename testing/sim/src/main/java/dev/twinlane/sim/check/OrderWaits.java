package dev.twinlane.sim.check;

import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;

/** How long each order that a tick caused took to reach the exchange. */
public final class OrderWaits {
  private final List<Wait> waits = new ArrayList<>();
  private int cancelled;

  /** {@code causedNs} is in the world's time. */
  private record Wait(long causedNs, long durationNs) {}

  void onArrived(Order order, long worldNs, long exchangeNs) {
    if (order.cause == Order.Cause.TICK) {
      long durationNs = exchangeNs - order.causeTimeNs;
      waits.add(new Wait(worldNs - durationNs, durationNs));
    }
  }

  void onCancelled() {
    cancelled++;
  }

  /** Returns how many intents of any cause were cancelled unsent. */
  public int cancelled() {
    return cancelled;
  }

  /** Returns the waits of the orders that were caused in a span of the world's time, sorted. */
  public long[] between(long fromNs, long toNs) {
    return waits.stream()
        .filter(wait -> wait.causedNs >= fromNs && wait.causedNs < toNs)
        .mapToLong(Wait::durationNs)
        .sorted()
        .toArray();
  }
}
