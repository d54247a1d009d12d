package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Ticks;
import org.agrona.BitUtil;

/** The last bid and ask of each symbol, as a run of ticks leaves them. */
final class Quotes {
  static final int PER_SYMBOL = 2;

  private final long[] prices;
  private final long[] sizes;

  Quotes(int symbols) {
    this(new long[PER_SYMBOL * symbols], new long[PER_SYMBOL * symbols]);
  }

  private Quotes(long[] prices, long[] sizes) {
    this.prices = prices;
    this.sizes = sizes;
  }

  Quotes copy() {
    return new Quotes(prices.clone(), sizes.clone());
  }

  /** Passes over a tick that is no quote. */
  void take(long firstWord, long size) {
    int kind = Ticks.kindOrdinal(firstWord);
    if (kind <= TickKind.ASK.ordinal()) {
      int side = PER_SYMBOL * Ticks.symbol(firstWord) + kind;
      prices[side] = Ticks.price(firstWord);
      sizes[side] = size;
    }
  }

  /** Returns a tick for each side, even an empty one, numbered from 1. */
  Tape restated(long timeNs) {
    Tape tape = new Tape(BitUtil.findNextPositivePowerOfTwo(prices.length), 0);
    tape.leapTo(1, 0);
    for (int side = 0; side < prices.length; side++) {
      tape.add(
          timeNs, Ticks.firstWord(side % PER_SYMBOL, side / PER_SYMBOL, prices[side]), sizes[side]);
    }
    return tape;
  }
}
