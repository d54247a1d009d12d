package dev.twinlane.desk;

import dev.twinlane.engine.orders.Inventory;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The prices at which positions are valued: the market's, where any holder still gets its ticks.
 */
final class Marks {
  private final Map<Integer, Long> live = new HashMap<>();

  void add(Inventory inventory) {
    inventory.positions().stream()
        .filter(held -> !held.frozen() && held.mark() != 0)
        .forEach(held -> live.putIfAbsent(held.holding().symbolId(), held.mark()));
  }

  /** Returns the price for a holding, or 0 if none is known. */
  long of(Inventory.Marked held) {
    return held.frozen() || held.mark() == 0
        ? live.getOrDefault(held.holding().symbolId(), held.mark())
        : held.mark();
  }

  /** Returns whether shares are valued at a price that no longer follows the market. */
  boolean isOld(Inventory.Marked held) {
    return held.frozen()
        && held.holding().quantity() != 0
        && !live.containsKey(held.holding().symbolId());
  }

  static String describeOld(Collection<String> symbols) {
    return "no holder has a current price of "
        + String.join(", ", symbols)
        + ", so the mark is from before it was dropped, its holder retired or the feed lost ticks";
  }
}
