package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.Measures;
import java.util.Arrays;
import java.util.List;

/**
 * The gross and net value that a strategy's positions could come to if its working orders filled,
 * at the last prices. It is a scratch sum, and no part of the replica's state.
 *
 * <p>The last tick may be a bid far below the offer. So what orders would open counts at the dearer
 * side of the book, and once it is held it counts for its cost, as long as that side is as high.
 */
final class PotentialExposure {
  /** The measures of value, in the order of {@link #index}. */
  static final List<Integer> MEASURES =
      List.of(Measures.GROSS, Measures.net(Side.BUY), Measures.net(Side.SELL));

  final double[] values = new double[MEASURES.size()];

  private final Ledger ledger;
  private final OpenOrders.Row order;
  private final OpenOrders.Row manualOrder;

  PotentialExposure(Ledger ledger) {
    this.ledger = ledger;
    order = ledger.orders.view();
    manualOrder = ledger.manual.orders.view();
  }

  static int index(int measure) {
    return -1 - measure;
  }

  /** Returns how far a position would lie on one side if all of that side's orders filled. */
  long shares(int symbol, Side side) {
    return side.sign() * ledger.positions.held(symbol) + ledger.positions.working(symbol, side);
  }

  void clear() {
    Arrays.fill(values, 0);
  }

  void sumAll() {
    clear();
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      long mostLong = shares(symbol, Side.BUY);
      long mostShort = shares(symbol, Side.SELL);
      if (mostLong != 0 || mostShort != 0) {
        double each = worth(symbol);
        values[index(Measures.GROSS)] += each * (double) Math.max(mostLong, mostShort);
        values[index(Measures.net(Side.BUY))] += each * (double) mostLong;
        values[index(Measures.net(Side.SELL))] += each * (double) mostShort;
        values[index(Measures.GROSS)] += grossSpread(symbol, each, Side.BUY, mostLong, mostShort);
        values[index(Measures.net(Side.BUY))] += spread(symbol, each, Side.BUY, mostLong);
        values[index(Measures.net(Side.SELL))] += spread(symbol, each, Side.SELL, mostShort);
      }
    }
  }

  /**
   * Adds what one more order would add.
   *
   * @param own the {@link #shares} of its side before it
   * @param opposite those of the other side
   */
  void addOrder(int symbol, Side side, long quantity, long own, long opposite) {
    double each = worth(symbol);
    long growth = Math.max(own + quantity, opposite) - Math.max(own, opposite);
    values[index(Measures.GROSS)] += each * (double) growth;
    values[index(Measures.net(side))] += each * (double) quantity;
    values[index(Measures.GROSS)] +=
        grossSpread(symbol, each, side, own + quantity, opposite)
            - grossSpread(symbol, each, side, own, opposite);
    values[index(Measures.net(side))] +=
        spread(symbol, each, side, own + quantity) - spread(symbol, each, side, own);
  }

  /**
   * Returns what those of a side's {@link #shares} that are not held yet are worth beyond {@code
   * each}.
   */
  private double spread(int symbol, double each, Side side, long shares) {
    long opening = shares - Math.max(0, side.sign() * ledger.positions.held(symbol));
    return opening > 0 && ledger.fields.follows(Rule.GROUPS_VALUE_BOTH_SIDES)
        ? Math.max(0, dearerSide(symbol) - each) * (double) opening
        : 0;
  }

  /** Returns what the {@link #spread} adds to the value of whichever side is worse. */
  private double grossSpread(int symbol, double each, Side side, long own, long opposite) {
    long most = Math.max(own, opposite);
    return Math.max(
        each * (double) (own - most) + spread(symbol, each, side, own),
        each * (double) (opposite - most) + spread(symbol, each, side.opposite(), opposite));
  }

  private double dearerSide(int symbol) {
    return Math.max(
        worthAt(symbol, ledger.prices.facing(symbol, Side.BUY)),
        worthAt(symbol, ledger.prices.facing(symbol, Side.SELL)));
  }

  /** Before its first tick, a symbol counts at its cost or its dearest order. */
  private double worth(int symbol) {
    long price = ledger.prices.last(symbol);
    double worth = worthAt(symbol, ledger.positions.averagePrice(symbol));
    if (price != 0) {
      return ledger.fields.follows(Rule.GROUPS_VALUE_BOTH_SIDES)
          ? Math.max(worthAt(symbol, price), Math.min(worth, dearerSide(symbol)))
          : worthAt(symbol, price);
    }
    if (shares(symbol, Side.BUY) + shares(symbol, Side.SELL) != 0) {
      worth = Math.max(worth, dearest(symbol, order, ledger.orders.size()));
      worth = Math.max(worth, dearest(symbol, manualOrder, ledger.manual.orders.size()));
    }
    return worth;
  }

  private double dearest(int symbol, OpenOrders.Row view, int rows) {
    double worth = 0;
    for (int row = 0; row < rows; row++) {
      if (view.at(row).symbol() == symbol) {
        worth = Math.max(worth, worthAt(symbol, view.storedPrice()));
      }
    }
    return worth;
  }

  private double worthAt(int symbol, long price) {
    return ledger.subscription.values.worth(symbol, price);
  }
}
