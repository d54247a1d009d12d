package dev.twinlane.node.lane.stream;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Words;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds, in one pass over a run, the ticks that each of up to eight numbered takers wants. No
 * branch depends on a tick. The run must lie in an array.
 */
final class TickSorter {
  static final int TAKERS = Byte.SIZE;

  private static final long LOWEST_BITS = 0x0101_0101_0101_0101L;

  /** A multiplication by this gathers the lowest bit of each byte in the highest byte. */
  private static final long GATHER = 0x0102_0408_1020_4080L;

  // Interpreted, the loops cannot keep up with a market's open, so they are compiled beforehand.
  static {
    TickSorter some = new TickSorter();
    some.add(0, new int[] {0, 1});
    some.add(1, new int[] {1});
    MutableDirectBuffer in = new UnsafeBuffer(new byte[Ticks.at(0, 200)]);
    for (int i = 0; i < 200; i++) {
      in.putLong(Ticks.at(0, i), Ticks.firstWord(TickKind.TRADE, i % 7, 0));
    }
    MutableDirectBuffer out = new ExpandableArrayBuffer();
    for (int round = 0; round < 20_000; round++) {
      some.sort(in, 0, round % 16 == 0 ? 200 : round % 16);
      some.copy(0, in, 0, out, 0);
      some.copy(1, in, 0, out, 0);
    }
  }

  /** A bit for each taker. The last element is always 0, and stands for every higher symbol. */
  private byte[] takersBySymbol = {0};

  /** The same for each tick of the last run, and zeros up to a multiple of 64. */
  private final byte[] takersByTick = new byte[Ticks.MAX_COUNT + Long.SIZE];

  private int count;

  void add(int taker, int[] symbols) {
    for (int symbol : symbols) {
      if (symbol + 1 >= takersBySymbol.length) {
        takersBySymbol =
            Arrays.copyOf(takersBySymbol, Math.max(symbol + 2, 2 * takersBySymbol.length));
      }
      takersBySymbol[symbol] |= (byte) (1 << taker);
    }
  }

  void remove(int taker, int[] symbols) {
    for (int symbol : symbols) {
      takersBySymbol[symbol] &= (byte) ~(1 << taker);
    }
  }

  /** Returns a bit for each taker that wants any of a run's ticks. */
  int sort(DirectBuffer in, int run, int ticks) {
    byte[] bytes = in.byteArray();
    int start = in.wrapAdjustment() + run;
    byte[] wanted = takersBySymbol;
    byte[] byTick = takersByTick;
    int any = 0;
    for (int i = 0; i < ticks; i++) {
      int symbol = Ticks.symbol(Words.get(bytes, Ticks.at(start, i)));
      byte takers = wanted[Math.min(symbol, wanted.length - 1)];
      byTick[i] = takers;
      any |= takers;
    }
    Arrays.fill(byTick, ticks, ticks + Long.SIZE, (byte) 0);
    count = ticks;
    return any & 0xFF;
  }

  /** Copies a taker's ticks of the run that was last sorted, and returns how many there are. */
  int copy(int taker, DirectBuffer in, int run, MutableDirectBuffer out, int copy) {
    byte[] source = in.byteArray();
    int start = in.wrapAdjustment() + run;
    byte[] target = Words.arrayOf(out, Ticks.at(copy, count));
    int at = Ticks.at(copy, 0);
    for (int group = 0; group < count; group += Long.SIZE) {
      at = Ticks.copyPicked(source, Ticks.at(start, group), picks(taker, group), target, at);
    }
    return Ticks.count(at - copy);
  }

  /** Returns a bit for each of 64 ticks, which is set if the taker wants it. */
  private long picks(int taker, int group) {
    long picks = 0;
    for (int i = 0; i < Long.SIZE; i += Long.BYTES) {
      long eight = (Words.get(takersByTick, group + i) >>> taker) & LOWEST_BITS;
      picks |= ((eight * GATHER) >>> (Long.SIZE - Byte.SIZE)) << i;
    }
    return picks;
  }
}
