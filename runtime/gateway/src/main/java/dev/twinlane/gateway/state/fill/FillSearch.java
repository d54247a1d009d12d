package dev.twinlane.gateway.state.fill;

import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How far the members' disks have been searched for the fills with one execution ID. Forgotten
 * fills have numbers, so one site's disk can make up for a gap in the other's.
 *
 * @param searched all that were forgotten from there on have been looked at
 * @param begun whether a member has answered
 */
public record FillSearch(Sought sought, Place searched, boolean begun, List<BookedFill> found) {
  /** Of the orders that have used an ID, so many of the latest count. */
  private static final int MOST_FOUND = 16;

  /**
   * The fills with an execution ID, of one strategy's orders up to an ID.
   *
   * @param strategy or -1 for any
   */
  public record Sought(String id, int strategy, long lastOrderId) {
    boolean covers(BookedFill fill) {
      Order order = fill.order();
      return fill.id().equals(id)
          && (fill.quantity() > 0 || BookedFill.namesAnOrder(id))
          && (strategy < 0 || (order.strategy == strategy && order.id <= lastOrderId));
    }
  }

  /**
   * A place among the forgotten fills.
   *
   * @param number how many lie before it, since they have had numbers
   * @param earlierUpToNs none of those, with or without a number, traded after this
   */
  public record Place(long number, long earlierUpToNs) {}

  /** A member has looked at the forgotten fills below a number, as far down as its search says. */
  public record Result(long below, FillSearch search) {}

  /** Returns it with a fill, if that is sought. A fill that is taken back stays so. */
  public FillSearch with(BookedFill fill) {
    if (!sought.covers(fill)) {
      return this;
    }
    List<BookedFill> all = new ArrayList<>(found);
    all.removeIf(other -> other.isOf(fill.order()) && other.stands());
    if (all.stream().noneMatch(other -> other.isOf(fill.order()))) {
      all.add(fill);
    }
    all.sort(Comparator.comparingLong(one -> -one.order().id));
    return new FillSearch(sought, searched, begun, all.stream().limit(MOST_FOUND).toList());
  }

  public FillSearch downTo(Place place) {
    return new FillSearch(sought, place.number < searched.number ? place : searched, true, found);
  }
}
