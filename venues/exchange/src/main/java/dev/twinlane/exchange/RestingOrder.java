package dev.twinlane.exchange;

import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** A live order, and a link in the list of its symbol and side. Instances are reused. */
final class RestingOrder {
  /** As it was first sent. */
  final Order root = new Order();

  /** It is 0 for a market order. */
  long price;

  /** That of its side. To ask the root would double the cache misses of a walk along the list. */
  long sign;

  long leavesQuantity;

  /** Whether a later leg has followed it. */
  boolean leadsLegs;

  /** When it last changed. Only a later tick can fill it. */
  long changedNs;

  /** How much of the market waits before it at its price. Only {@link Queues} keep it. */
  long ahead;

  @Nullable RestingOrder better;
  @Nullable RestingOrder worse;

  /** Returns a number that is higher for a better price. */
  long rank() {
    return sign * price;
  }

  /** Returns whether it would trade at {@code otherPrice}. */
  boolean accepts(long otherPrice) {
    return price == 0 || rank() >= sign * otherPrice;
  }
}
