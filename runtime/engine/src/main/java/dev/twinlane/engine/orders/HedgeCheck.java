package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.orders.OrderTicket.Leg;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Tells a hedge of exposure that stands from an order that is only marked must-send. It counts the
 * other must-send orders on its side as filled. It ignores ordinary ones, so that no resting quote
 * keeps a hedge back.
 *
 * <p>Closing one side of a hedged book makes new exposure, which could be hedged again without end.
 * So all hedges also share one allowance, which nothing that the strategy does refills. Only the
 * linked groups from before the allowance was set can be made up beyond it.
 */
public final class HedgeCheck {
  /**
   * How many times the exposure a hedge may be worth, for prices that have moved and ratios above
   * one. Below 2, hedges of hedges die away.
   */
  private static final double MOST_RATIO = 1.5;

  private final Ledger ledger;
  private final OpenOrders.Row order;

  /** By symbol and side, the must-send shares that {@link #fitsAllowance} has counted so far. */
  private final Long2LongHashMap counted = new Long2LongHashMap(-1);

  public HedgeCheck(Ledger ledger) {
    this.ledger = ledger;
    order = ledger.orders.view();
  }

  /**
   * Returns whether an order shrinks its own position, or else offsets the net value of all.
   *
   * @param alongside the shares that the earlier legs of its group have on its side and symbol
   * @param worthAlongside what those of its side are {@link #worth} in all symbols
   */
  boolean passes(
      int symbol, Side side, long quantity, long price, long alongside, double worthAlongside) {
    long closable = -side.sign() * ledger.positions.held(symbol) - alongside;
    double exposure = -worthAlongside;
    for (int row = 0; row < ledger.orders.size(); row++) {
      if (order.at(row).isMustSend() && order.side() == side) {
        closable -= order.symbol() == symbol ? order.leavesQuantity() : 0;
        exposure -= worth(order.symbol(), order.leavesQuantity(), order.storedPrice());
      }
    }
    long closing = Math.max(0, closable);
    if (quantity <= closing) {
      return true;
    }
    for (int held = 0; held < ledger.subscription.symbolCount(); held++) {
      long shares = -side.sign() * ledger.positions.held(held);
      exposure += worth(held, shares, ledger.positions.averagePrice(held));
    }
    exposure -= worth(symbol, closing, price);
    return worth(symbol, quantity - closing, price)
        <= Math.min(MOST_RATIO * exposure, (double) ledger.fields.get(Field.HEDGE_ROOM));
  }

  /**
   * Returns whether the allowance covers what some legs would open, beside the must-send orders
   * that are open.
   */
  boolean fitsAllowance(List<Leg> legs, int count) {
    if (!ledger.fields.follows(Rule.HEDGES_MAKE_NO_ROOM)) {
      return true;
    }
    counted.clear();
    double open = 0;
    for (int row = 0; row < ledger.orders.size(); row++) {
      if (order.at(row).isMustSend()) {
        open += opening(order.symbol(), order.side(), order.leavesQuantity(), order.storedPrice());
      }
    }
    double added = 0;
    for (int i = 0; i < count; i++) {
      Leg leg = legs.get(i);
      added += opening(leg.symbol, leg.side, leg.quantity, leg.price);
    }
    return added == 0 || open + added <= (double) ledger.fields.get(Field.HEDGE_ROOM);
  }

  /** Counts an order, and values the part of it that closes nothing, at the side that it meets. */
  private double opening(int symbol, Side side, long quantity, long price) {
    long key = 2L * symbol + side.ordinal();
    long all = counted.getOrDefault(key, 0) + quantity;
    counted.put(key, all);
    long shares = Math.min(quantity, all + side.sign() * ledger.positions.held(symbol));
    return shares <= 0 ? 0 : dearer(symbol, shares, price, ledger.prices.facing(symbol, side));
  }

  private double dearer(int symbol, long shares, long otherPrice, long leastPrice) {
    return Math.max(
        worth(symbol, shares, otherPrice),
        (double) shares * ledger.subscription.values.worth(symbol, leastPrice));
  }

  /** Under reduce-only, sets the allowance to what could hedge all that is held or open now. */
  public void renewAllowance() {
    if (!ledger.restraints.isReduceOnly() || !ledger.fields.follows(Rule.ONLY_HEDGES_PASS)) {
      return;
    }
    double gross = 0;
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      gross +=
          worth(
              symbol,
              Math.abs(ledger.positions.held(symbol)),
              ledger.positions.averagePrice(symbol));
    }
    for (int row = 0; row < ledger.orders.size(); row++) {
      gross += worth(order.at(row).symbol(), order.leavesQuantity(), order.storedPrice());
    }
    long brought = ledger.fields.get(Field.HEDGE_ROOM);
    ledger.fields.set(Field.HEDGE_ROOM, brought < 0 ? ~brought : (long) (MOST_RATIO * gross));
    ledger.fields.set(Field.REDUCE_ONLY, ledger.fields.get(Field.LAST_SAVED_ID) + 1);
  }

  /**
   * Returns what is left of the allowance, for a change of lanes, or 0 if there is none. It is
   * complemented until the new lane has logged reduce-only again.
   */
  public long portableAllowance() {
    return ledger.restraints.isReduceOnly() ? ~ledger.fields.get(Field.HEDGE_ROOM) : 0;
  }

  /** Notes a fill of a must-send order, before it is booked. */
  void onFill(int symbol, Side side, long quantity, long price) {
    long added = quantity - Math.max(0, -side.sign() * ledger.positions.held(symbol));
    if (added > 0 && ledger.restraints.isReduceOnly()) {
      long least = ledger.fields.follows(Rule.HEDGES_MAKE_NO_ROOM) ? price : 0;
      double left =
          (double) ledger.fields.get(Field.HEDGE_ROOM) - dearer(symbol, added, price, least);
      ledger.fields.set(Field.HEDGE_ROOM, (long) Math.max(0, left));
    }
  }

  /** Values shares at their last price, or with none at the one given. */
  double worth(int symbol, long shares, long otherPrice) {
    long last = ledger.prices.last(symbol);
    return (double) shares
        * ledger.subscription.values.worth(symbol, last == 0 ? otherPrice : last);
  }
}
