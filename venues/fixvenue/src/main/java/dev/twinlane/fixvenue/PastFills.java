package dev.twinlane.fixvenue;

import dev.twinlane.fixvenue.VenueEvent.OrderState;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The orders that have filled lately, and the happening of each fill, which a bust must name. */
final class PastFills {
  private static final int KEPT = 100_000;

  private final Map<Long, OrderState> orders = new LinkedHashMap<>();
  private final Map<Long, List<VenueEvent>> fills = new HashMap<>();

  void add(VenueEvent event, OrderState order) {
    if (event.kind() == VenueEvent.Kind.FILL) {
      fills.computeIfAbsent(order.id(), id -> new ArrayList<>()).add(event);
    }
    if (fills.containsKey(order.id())) {
      orders.put(order.id(), order);
    }
    if (orders.size() > KEPT) {
      Long oldest = orders.keySet().iterator().next();
      orders.remove(oldest);
      fills.remove(oldest);
    }
  }

  OrderState order(long id) {
    return Objects.requireNonNull(orders.get(id));
  }

  /** Returns the fill that a bust means, unless it is forgotten. */
  Optional<VenueEvent> take(Report bust) {
    List<VenueEvent> standing = fills.getOrDefault(bust.order.rootId, List.of());
    Optional<VenueEvent> fill =
        standing.stream()
            .filter(
                one ->
                    one.trade().quantity() == bust.fillQuantity
                        && one.trade().price() == bust.fillPrice)
            .findFirst();
    fill.ifPresent(standing::remove);
    return fill;
  }
}
