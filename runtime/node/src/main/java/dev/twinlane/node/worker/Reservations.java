package dev.twinlane.node.worker;

import dev.twinlane.state.Memory;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds the memory by which a change will grow a strategy, from when it is prepared until it is
 * made. So changes that each fit, but not together, are refused before any is logged. The pages are
 * never touched.
 */
final class Reservations {
  /** The command may have been refused or given up, and nobody says so. */
  private static final long KEPT_NS = 60_000_000_000L;

  private static final long LEAST_BYTES = 1 << 20;

  private final Map<Integer, Reservation> byStrategy = new HashMap<>();

  private record Reservation(Memory room, long untilNs) {}

  /** Takes the place of a strategy's earlier reservation, and returns whether there was room. */
  boolean reserve(int strategy, long bytes, long nowNs) {
    release(strategy);
    try {
      if (bytes >= LEAST_BYTES) {
        byStrategy.put(strategy, new Reservation(Memory.toLoad(bytes), nowNs + KEPT_NS));
      }
      return true;
    } catch (OutOfMemoryError noRoom) {
      return false;
    }
  }

  void release(int strategy) {
    Reservation ended = byStrategy.remove(strategy);
    if (ended != null) {
      ended.room.free();
    }
  }

  void expire(long nowNs) {
    if (!byStrategy.isEmpty()) {
      byStrategy.entrySet().stream()
          .filter(one -> nowNs >= one.getValue().untilNs)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::release);
    }
  }
}
