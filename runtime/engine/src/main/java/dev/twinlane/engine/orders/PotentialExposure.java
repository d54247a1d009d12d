package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.wire.Measures;
import java.util.Arrays;
import java.util.List;

/**
 * The gross and net value that a strategy's positions could come to if its working orders filled,
 * at the last prices. It is a scratch sum, and no part of the replica's state.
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
  }

  /** Before its first tick, a symbol counts at its cost or its dearest order. */
  private double worth(int symbol) {
    long price = ledger.prices.last(symbol);
    if (price != 0) {
      return worthAt(symbol, price);
    }
    double worth = worthAt(symbol, ledger.positions.averagePrice(symbol));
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
