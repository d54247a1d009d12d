package dev.twinlane.node.lane.stream;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds, in one pass over a run, the ticks that each of up to 64 numbered takers wants. */
final class TickSorter {
  static final int TAKERS = Long.SIZE;

  /** The padding keeps the takers' rows in different sets of the cache. */
  private static final int ROW = Ticks.MAX_COUNT + 32;

  // Interpreted, the loops cannot keep up with a market's open, so they are compiled beforehand.
  static {
    TickSorter some = new TickSorter();
    some.add(0, new int[] {0, 1});
    some.add(1, new int[] {1});
    MutableDirectBuffer in = new UnsafeBuffer(new byte[Ticks.at(0, 32)]);
    for (int i = 0; i < 32; i++) {
      in.putLong(Ticks.at(0, i), Ticks.firstWord(TickKind.TRADE, i % 3, 0));
    }
    MutableDirectBuffer out = new ExpandableArrayBuffer();
    for (int round = 0; round < 20_000; round++) {
      some.sort(in, 0, 32);
      some.copy(0, in, 0, out, 0);
      some.copy(1, in, 0, out, 0);
    }
  }

  /** A bit for each taker. The last element is always 0, and stands for every higher symbol. */
  private long[] takersBySymbol = {0};

  private final short[] picks = new short[TAKERS * ROW];
  private final int[] counts = new int[TAKERS];

  void add(int taker, int[] symbols) {
    for (int symbol : symbols) {
      if (symbol + 1 >= takersBySymbol.length) {
        takersBySymbol =
            Arrays.copyOf(takersBySymbol, Math.max(symbol + 2, 2 * takersBySymbol.length));
      }
      takersBySymbol[symbol] |= 1L << taker;
    }
  }

  void remove(int taker, int[] symbols) {
    for (int symbol : symbols) {
      takersBySymbol[symbol] &= ~(1L << taker);
    }
  }

  /** Returns a bit for each taker that wants any of a run's ticks. Each must then {@link #copy}. */
  long sort(DirectBuffer in, int run, int count) {
    long[] wanted = takersBySymbol;
    long any = 0;
    for (int i = 0; i < count; i++) {
      int symbol = Ticks.symbol(in.getLong(Ticks.at(run, i)));
      long takers = wanted[Math.min(symbol, wanted.length - 1)];
      any |= takers;
      for (; takers != 0; takers &= takers - 1) {
        int taker = Long.numberOfTrailingZeros(takers);
        picks[taker * ROW + counts[taker]++] = (short) i;
      }
    }
    return any;
  }

  /** Copies a taker's ticks of the run that was last sorted, and returns how many there are. */
  int copy(int taker, DirectBuffer in, int run, MutableDirectBuffer out, int copy) {
    int count = counts[taker];
    counts[taker] = 0;
    out.checkLimit(Ticks.at(copy, count));
    for (int i = 0; i < count; i++) {
      int tick = Ticks.at(run, picks[taker * ROW + i]);
      out.putLong(Ticks.at(copy, i), in.getLong(tick));
      out.putLong(Ticks.at(copy, i) + Long.BYTES, in.getLong(tick + Long.BYTES));
    }
    return count;
  }
}
