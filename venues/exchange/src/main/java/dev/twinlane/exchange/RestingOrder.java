package dev.twinlane.exchange;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** A live order, and a link in the list of its symbol and side. Instances are reused. */
final class RestingOrder {
  /** As it was first sent. */
  final Order root = new Order();

  /** It is 0 for a market order. */
  long price;

  long leavesQuantity;

  /** When it last changed. Only a later tick can fill it. */
  long changedNs;

  @Nullable RestingOrder better;
  @Nullable RestingOrder worse;

  /** Returns whether it would trade at {@code otherPrice}. */
  boolean accepts(long otherPrice) {
    return price == 0 || (root.side == Side.BUY ? price >= otherPrice : price <= otherPrice);
  }
}
