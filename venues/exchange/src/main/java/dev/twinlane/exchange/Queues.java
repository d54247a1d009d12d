package dev.twinlane.exchange;

import dev.twinlane.api.Side;
import org.agrona.collections.IntHashSet;

/**
 * Estimates how much of the market waits ahead of each resting order at its price. Only the best
 * quotes are known, so an order at a worse price takes its place when that price becomes the best.
 * Others' cancels count as made behind it, as far as the quote's size allows.
 */
final class Queues {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Ledger ledger;

  /** The sides that are empty while the other has stayed quoted, which no halt leaves so. */
  private final IntHashSet emptiedAlone = new IntHashSet();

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
    int slot = Ledger.slot(symbol, side);
    int other = Ledger.slot(symbol, side.opposite());
    if (size > 0) {
      moveUpIfEmptied(symbol, side);
      emptiedAlone.remove(slot);
    } else if (ledger.tops.quoteSize(other) > 0) {
      emptiedAlone.add(slot);
    } else {
      emptiedAlone.remove(other);
    }
    RestingOrder order = ledger.best(symbol, side);
    for (; order != null && order.accepts(price); order = order.worse) {
      limit(order, price, size, taken);
    }
  }

  /** It waits for the side's next tick, since a halt empties one side before the other. */
  private void moveUpIfEmptied(int symbol, Side side) {
    if (emptiedAlone.contains(Ledger.slot(symbol, side))) {
      for (RestingOrder order = ledger.best(symbol, side); order != null; order = order.worse) {
        order.ahead = 0;
      }
    }
  }

  /** An empty side tells nothing yet unless orders have taken it, since a halt empties it too. */
  private static void limit(RestingOrder order, long quotePrice, long quoteSize, boolean taken) {
    if ((quoteSize > 0 || taken) && order.accepts(quotePrice)) {
      order.ahead = order.price == quotePrice ? Math.min(order.ahead, quoteSize) : 0;
    }
  }

  /** Moves an order up by a trade at its price or beyond, and returns how much of it gets there. */
  long onTrade(RestingOrder order, long price, long size) {
    moveUpIfEmptied(order.root.symbol, order.root.side);
    long ahead = order.price == price ? order.ahead : 0;
    order.ahead = Math.max(0, ahead - size);
    return Math.max(0, size - ahead);
  }
}
