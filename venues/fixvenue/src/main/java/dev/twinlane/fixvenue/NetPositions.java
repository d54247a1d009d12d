package dev.twinlane.fixvenue;

import dev.twinlane.wire.OrderIds;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The net of the fills by strategy and ticker. Foreign orders count as strategy -1. It is kept as
 * they happen, since reading a long journal takes longer than anybody waits for a status.
 */
final class NetPositions {
  private final Map<Integer, Map<String, Long>> held = new HashMap<>();

  void add(VenueEvent event) {
    VenueEvent.OrderState order = event.order();
    if (event.bought() != 0 && order != null) {
      int strategy = VenueRecord.parse(order.firstId()).map(OrderIds.Parts::strategy).orElse(-1);
      held.computeIfAbsent(strategy, any -> new HashMap<>())
          .merge(order.symbol(), event.bought(), Long::sum);
    }
  }

  /** Adds them to those of venues that have other tickers. */
  void copyTo(Map<Integer, Map<String, Long>> all) {
    held.forEach(
        (strategy, byTicker) ->
            all.computeIfAbsent(strategy, any -> new TreeMap<>()).putAll(byTicker));
  }
}
