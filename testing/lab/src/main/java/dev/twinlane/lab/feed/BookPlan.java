package dev.twinlane.lab.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Ticks;

/**
 * How a market's resting orders are dealt to the sides of its books: a symbol's bids, and then its
 * asks. A side's share grows with the square root of its ticks, so that the busiest of 8,000
 * symbols has about ninety times the orders of the quietest.
 */
final class BookPlan {
  private static final long MOST_SAMPLED_TICKS = 4_000_000;

  /** A best order, and one behind it. */
  private static final int LEAST_OF_A_SIDE = 2;

  /** By side, how many orders rest at the open, the best included. */
  final int[] orders;

  /** By side, the first tick that quotes a price. */
  final long[] firstTicks;

  /** A side that the start of the day never quotes gets no orders. */
  BookPlan(Market market, long durationNs, int total) {
    orders = new int[2 * market.symbolCount()];
    firstTicks = new long[orders.length];
    int[] quotes = new int[orders.length];
    long sampled = total == 0 ? 0 : Math.min(MOST_SAMPLED_TICKS, market.ticksBefore(durationNs));
    for (long tick = 0; tick < sampled; tick++) {
      long word = market.firstWord(tick, market.timeNs(tick));
      if (Ticks.kind(word) != TickKind.TRADE
          && Ticks.price(word) > 0
          && market.size(tick) > 0
          && quotes[sideOf(word)]++ == 0) {
        firstTicks[sideOf(word)] = tick;
      }
    }
    deal(quotes, total);
  }

  static int sideOf(long quote) {
    return 2 * Ticks.symbol(quote) + (Ticks.kind(quote) == TickKind.BID ? 0 : 1);
  }

  private void deal(int[] quotes, int total) {
    int quoted = 0;
    double allWeights = 0;
    for (int count : quotes) {
      quoted += Integer.signum(count);
      allWeights += Math.sqrt(count);
    }
    int least = Math.min(LEAST_OF_A_SIDE, total / Math.max(1, quoted));
    double weights = 0;
    long dealt = 0;
    for (int side = 0; side < quotes.length; side++) {
      if (quotes[side] > 0) {
        weights += Math.sqrt(quotes[side]);
        long due = Math.round((total - least * quoted) * weights / allWeights);
        orders[side] = least + (int) (due - dealt);
        dealt = due;
      }
    }
  }
}
