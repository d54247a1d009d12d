package dev.twinlane.fixvenue;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How much the latest ended orders had filled. A replace that comes too late names a total, and the
 * record is to show what it wanted to rest.
 */
final class EndedOrders {
  private static final int KEPT = 100_000;

  private final Map<ClientId, Long> filled = new LinkedHashMap<>();

  void add(VenueEvent event) {
    VenueEvent.OrderState order = event.order();
    if (order != null && order.leaves() == 0 && order.filled() > 0) {
      filled.put(new ClientId(event.login(), order.clientId()), order.filled());
      if (filled.size() > KEPT) {
        filled.remove(filled.keySet().iterator().next());
      }
    }
  }

  long filled(String login, String clientId) {
    return filled.getOrDefault(new ClientId(login, clientId), 0L);
  }
}
