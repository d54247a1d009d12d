package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import java.util.OptionalLong;

/**
 * Splits positions. A fraction of a share is closed, and remembered, so that a split which corrects
 * this one starts from the whole position again.
 */
final class ShareSplits {
  // A row starts with the fraction, as the bits of a double.
  private static final int COST = 1;
  private static final int PROFIT = 2;
  private static final int ROW_WORDS = 3;

  /** Above what a double loses, and below the smallest fraction that a split can leave. */
  private static final double SLACK = 1e-6;

  private final Region closed;
  private final Positions positions;

  ShareSplits(Region closed, Positions positions) {
    this.closed = closed;
    this.positions = positions;
  }

  static long words(int symbols) {
    return (long) symbols * ROW_WORDS;
  }

  /** Makes the closing of a symbol's last fraction final. */
  void forget(int symbol) {
    remember(symbol, 0, 0, 0);
  }

  /**
   * Closes the fraction at {@code price}, which is that of a new share, or at its cost if that is
   * 0.
   *
   * @param byAccount the shares that are left if each account's fraction is closed
   */
  void split(int symbol, long newShares, long oldShares, double price, OptionalLong byAccount) {
    long row = words(symbol);
    long cost = positions.cost(symbol) + closed.get(row + COST);
    long realized = positions.realized(symbol) - closed.get(row + PROFIT);
    long parts = Math.multiplyExact(positions.held(symbol), newShares);
    double reopened = Double.longBitsToDouble(closed.get(row)) * (double) newShares;
    double loose = ((double) (parts % oldShares) + reopened) / (double) oldShares;
    long whole = whole(loose);
    long held = byAccount.orElse(parts / oldShares + whole);
    whole = held - parts / oldShares;

    double fraction = Math.abs(loose - (double) whole) < SLACK ? 0 : loose - (double) whole;
    // Accounts that offset each other can leave a share, which costs what its fractions have
    // brought.
    long released =
        held != 0 && Math.abs((double) held + fraction) < SLACK
            ? cost + Math.round(fraction * price)
            : Math.round((double) cost * fraction / ((double) held + fraction));
    long profit = price == 0 ? 0 : Math.round(fraction * price) - released;
    positions.replace(symbol, held, cost - released, realized + profit);
    remember(symbol, fraction, released, profit);
  }

  /** Returns the position with the fraction that the latest split has closed. */
  double unrounded(int symbol) {
    return (double) positions.held(symbol) + closed.getDouble(words(symbol));
  }

  /** Books that splits have closed other fractions. A correction reopens only the last one's. */
  void amend(int symbol, PastSplits.Trade trade) {
    long row = words(symbol);
    positions.replace(
        symbol,
        positions.held(symbol),
        positions.cost(symbol),
        positions.realized(symbol) + trade.profit());
    remember(
        symbol,
        closed.getDouble(row) + trade.fraction(),
        closed.get(row + COST) + Math.round(trade.fraction() * (double) trade.price()),
        closed.get(row + PROFIT)
            + Math.round(trade.fraction() * (double) (trade.closedAt() - trade.price())));
  }

  /** Returns the whole shares in a position. */
  static long whole(double shares) {
    return (long) (shares + Math.copySign(SLACK, shares));
  }

  static boolean isWhole(double shares) {
    return Math.abs(shares - (double) whole(shares)) < SLACK;
  }

  private void remember(int symbol, double fraction, long cost, long profit) {
    long row = words(symbol);
    closed.update(row, Double.doubleToLongBits(fraction));
    closed.update(row + COST, cost);
    closed.update(row + PROFIT, profit);
  }
}
