package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** The last bid and ask of each symbol, as a run of ticks leaves them. */
final class Quotes {
  static final int PER_SYMBOL = 2;

  /** Each is one more than the price, so that 0 is left for a side that has had no tick. */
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
      prices[side] = Ticks.price(firstWord) + 1;
      sizes[side] = size;
    }
  }

  private long firstWord(int side) {
    return Ticks.firstWord(side % PER_SYMBOL, side / PER_SYMBOL, Math.max(0, prices[side] - 1));
  }

  /**
   * Returns a tick for each side, even an empty one, in runs whose headers are not written.
   *
   * @param all whether that includes the sides that have had no tick
   */
  List<byte[]> asRuns(boolean all) {
    int[] shown =
        IntStream.range(0, sizes.length).filter(side -> all || prices[side] != 0).toArray();
    List<byte[]> runs = new ArrayList<>();
    for (int from = 0; from < shown.length; from += Ticks.MAX_COUNT) {
      int count = Math.min(Ticks.MAX_COUNT, shown.length - from);
      UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, count)]);
      for (int i = 0; i < count; i++) {
        int side = shown[from + i];
        run.putLong(Ticks.at(0, i), firstWord(side));
        run.putLong(Ticks.at(0, i) + Long.BYTES, Ticks.secondWord(sizes[side], 0, i));
      }
      runs.add(run.byteArray());
    }
    return runs;
  }

  /** Returns a tick for each side, even an empty one, numbered from 1. */
  Tape restated(long timeNs) {
    Tape tape = new Tape(BitUtil.findNextPositivePowerOfTwo(prices.length), 0);
    tape.leapTo(1, 0);
    for (int side = 0; side < prices.length; side++) {
      tape.add(timeNs, firstWord(side), sizes[side]);
    }
    return tape;
  }
}
