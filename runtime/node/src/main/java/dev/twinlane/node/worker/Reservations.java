package dev.twinlane.node.worker;

import dev.twinlane.state.Memory;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Holds the memory by which a change will grow a strategy, from when it is prepared until it is
 * made. So changes that each fit, but not together, are refused before any is logged. Those pages
 * are never touched. Just before a change that copies, all its new memory takes their place.
 */
final class Reservations {
  /** The command may have been refused or given up, and nobody says so. */
  private static final long KEPT_NS = 60_000_000_000L;

  private static final long LEAST_BYTES = 1 << 20;

  private final Map<Integer, Reservation> byStrategy = new HashMap<>();

  private record Reservation(Memory room, Consumer<Memory> freer, long untilNs) {}

  /** Takes the place of a strategy's earlier reservation, and returns whether there was room. */
  boolean reserve(int strategy, long bytes, long nowNs) {
    release(strategy);
    try {
      if (bytes >= LEAST_BYTES) {
        byStrategy.put(
            strategy, new Reservation(Memory.toLoad(bytes), Memory::free, nowNs + KEPT_NS));
      }
      return true;
    } catch (OutOfMemoryError noRoom) {
      return false;
    }
  }

  /** Holds a resident memory. That takes milliseconds to free, which {@code freer} sees to. */
  void keep(int strategy, Memory room, Consumer<Memory> freer, long nowNs) {
    release(strategy);
    byStrategy.put(strategy, new Reservation(room, freer, nowNs + KEPT_NS));
  }

  /** Ends a reservation, and leaves it to the caller to use or free its memory. */
  Optional<Memory> take(int strategy) {
    return Optional.ofNullable(byStrategy.remove(strategy)).map(Reservation::room);
  }

  void release(int strategy) {
    Reservation ended = byStrategy.remove(strategy);
    if (ended != null) {
      ended.freer.accept(ended.room);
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
