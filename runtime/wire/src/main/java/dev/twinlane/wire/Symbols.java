package dev.twinlane.wire;

import dev.twinlane.io.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A set of symbols, which never changes. */
public final class Symbols {
  public static final Symbols NONE = of(new BitSet());

  // Interpreted, the filter cannot keep up with a market's open, so it is compiled beforehand.
  static {
    Symbols some = of(0);
    DirectBuffer in = new UnsafeBuffer(new byte[Ticks.at(0, 32)]);
    MutableDirectBuffer out = new ExpandableArrayBuffer();
    for (int round = 0; round < 20_000; round++) {
      some.filter(in, 0, 32, out, 0);
    }
  }

  private final BitSet bits;

  /**
   * The same bits, which for 100,000 symbols still fit the nearest cache. The last word is always
   * 0, and stands for every higher symbol.
   */
  private final long[] words;

  private Symbols(BitSet bits) {
    this.bits = bits;
    long[] set = bits.toLongArray();
    words = Arrays.copyOf(set, set.length + 1);
  }

  public static Symbols of(BitSet bits) {
    return new Symbols((BitSet) bits.clone());
  }

  public static Symbols of(int... symbols) {
    BitSet bits = new BitSet();
    Arrays.stream(symbols).forEach(bits::set);
    return new Symbols(bits);
  }

  public static Symbols union(List<Symbols> sets) {
    BitSet bits = new BitSet();
    sets.forEach(set -> bits.or(set.bits));
    return new Symbols(bits);
  }

  /** Reads one bit for each symbol, the lowest first. */
  public static Symbols fromBytes(byte[] bytes) {
    MalformedException.check(
        bytes.length <= Ticks.MAX_SYMBOLS / Byte.SIZE, "a symbol's number is too high");
    return new Symbols(BitSet.valueOf(bytes));
  }

  /** Makes sure that the filter has been run, once in this process. */
  public static void warm() {}

  public byte[] toBytes() {
    return bits.toByteArray();
  }

  public Symbols within(SymbolRanges ranges) {
    return of(bits.stream().filter(ranges::has).toArray());
  }

  public boolean isSameAs(Symbols other) {
    return bits.equals(other.bits);
  }

  /** Returns 1 for a symbol of the set and 0 for another, without a branch. */
  public int oneIfHas(int symbol) {
    return (int) oneIfIn(words, symbol);
  }

  private static long oneIfIn(long[] set, int symbol) {
    return (set[Math.min(symbol >>> 6, set.length - 1)] >>> symbol) & 1;
  }

  /**
   * Copies the wanted ticks of a run, and returns how many there are. It looks up 64 symbols before
   * it copies any, so that no copy waits for a look-up that missed the cache.
   */
  public int filter(DirectBuffer in, int run, int count, MutableDirectBuffer out, int copy) {
    byte[] target = Words.arrayOf(out, Ticks.at(copy, count));

    byte[] source = in.byteArray();
    int start = in.wrapAdjustment() + run;
    if (source == null) {
      in.getBytes(Ticks.at(run, 0), target, Ticks.at(copy, 0), count * Ticks.TICK_BYTES);
      source = target;
      start = copy;
    }
    int at = Ticks.at(copy, 0);
    for (int group = 0; group < count; group += Long.SIZE) {
      int first = Ticks.at(start, group);
      at =
          Ticks.copyPicked(
              source, first, picks(source, first, Math.min(Long.SIZE, count - group)), target, at);
    }
    return Ticks.count(at - copy);
  }

  /** Returns a bit for each of up to 64 ticks, which is set if it is wanted. */
  private long picks(byte[] ticks, int first, int count) {
    long[] set = words;
    long picks = 0;
    for (int i = 0; i < count; i++) {
      picks |= oneIfIn(set, Ticks.symbol(Words.get(ticks, first + i * Ticks.TICK_BYTES))) << i;
    }
    return picks;
  }
}
