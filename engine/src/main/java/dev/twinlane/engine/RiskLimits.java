package dev.twinlane.engine;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Ticks;

/**
 * The checks before an intent is saved. The last quarter of the outbox and of the open-order table
 * is closed to ordinary orders, and the last eighth of the outbox to all but cancels, so that a
 * busy strategy can always get out of the market.
 */
final class RiskLimits {
  private final Deployment.Limits limits;
  private final Ledger ledger;

  RiskLimits(Deployment.Limits limits, Ledger ledger) {
    this.limits = limits;
    this.ledger = ledger;
  }

  Denial roomForOrders(int count, boolean mustSend) {
    int most = limits.openOrders();
    return ledger.orders.size() + count > (mustSend ? most : most - most / 4)
        ? Denial.OPEN_ORDERS
        : roomInOutbox(count, limits.outboxIntents() / (mustSend ? 8 : 4));
  }

  Denial roomForAmendment(Order.Kind kind) {
    return roomInOutbox(1, kind == Order.Kind.CANCEL ? 0 : limits.outboxIntents() / 4);
  }

  /** Checks an order's terms, given {@code alongside} more shares in its group on the same side. */
  Denial terms(int symbol, Side side, long quantity, long price, long alongside) {
    if (quantity <= 0 || quantity > limits.maxOrderQuantity()) {
      return Denial.QUANTITY;
    }
    if (price <= 0 || price > Ticks.MAX_PRICE) {
      return Denial.PRICE;
    }
    long exposure =
        side.sign() * ledger.positions.held(symbol)
            + ledger.positions.working(symbol, side)
            + alongside;
    return exposure > limits.maxPosition() - quantity ? Denial.POSITION : Denial.NONE;
  }

  private Denial roomInOutbox(int count, int reserve) {
    return ledger.intents.size() + count > limits.outboxIntents() - reserve
        ? Denial.OUTBOX_FULL
        : Denial.NONE;
  }
}
