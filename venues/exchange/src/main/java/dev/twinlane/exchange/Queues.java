package dev.twinlane.exchange;

import dev.twinlane.api.Side;

/**
 * Estimates how much of the market waits ahead of each resting order at its price. Only the best
 * quotes are known, so an order at a worse price takes its place when that price becomes the best.
 * Others' cancels count as made behind it, as far as the quote's size allows.
 */
final class Queues {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Ledger ledger;

  Queues(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Puts an order behind all that its side's quote shows, of which some may be {@code taken}. */
  void join(RestingOrder order, boolean taken) {
    int slot = Ledger.slot(order.root.symbol, order.root.side);
    order.ahead = UNKNOWN;
    limit(order, ledger.tops.quotePrice(slot), ledger.tops.quoteSize(slot), taken);
  }

  void onQuote(int symbol, Side side, long price, long size, boolean taken) {
    RestingOrder order = ledger.best(symbol, side);
    for (; order != null && order.accepts(price); order = order.worse) {
      limit(order, price, size, taken);
    }
  }

  /** An empty side tells nothing unless orders have taken it, since a halt empties it too. */
  private static void limit(RestingOrder order, long quotePrice, long quoteSize, boolean taken) {
    if ((quoteSize > 0 || taken) && order.accepts(quotePrice)) {
      order.ahead = order.price == quotePrice ? Math.min(order.ahead, quoteSize) : 0;
    }
  }

  /** Moves an order up by a trade at its price or beyond, and returns how much of it gets there. */
  long onTrade(RestingOrder order, long price, long size) {
    long ahead = order.price == price ? order.ahead : 0;
    order.ahead = Math.max(0, ahead - size);
    return Math.max(0, size - ahead);
  }
}
