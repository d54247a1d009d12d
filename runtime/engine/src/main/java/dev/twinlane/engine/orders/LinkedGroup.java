package dev.twinlane.engine.orders;

import java.util.List;

/** What a linked group asked for and got. */
public record LinkedGroup(List<Leg> legs, long createdNs) {
  /**
   * One of its orders.
   *
   * @param shares its quantity, negative for a sale
   * @param filled its own fills and those of the hedges that named it, counted on its side
   * @param loose the net shares, a sale being negative, of other orders in its symbol that named no
   *     group and were saved while this was the latest one under way
   */
  public record Leg(long orderId, int symbol, long shares, long filled, long open, long loose) {}
}
