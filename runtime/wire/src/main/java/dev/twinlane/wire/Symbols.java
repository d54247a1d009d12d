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

  /** The last element is always 0, and stands for every higher symbol. */
  private final byte[] bySymbol;

  private Symbols(BitSet bits) {
    this.bits = bits;
    bySymbol = new byte[bits.length() + 1];
    for (int symbol = bits.nextSetBit(0); symbol >= 0; symbol = bits.nextSetBit(symbol + 1)) {
      bySymbol[symbol] = 1;
    }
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

  public boolean isSameAs(Symbols other) {
    return bits.equals(other.bits);
  }

  /** Returns 1 for a symbol of the set and 0 for another, without a branch. */
  public int oneIfHas(int symbol) {
    return bySymbol[Math.min(symbol, bySymbol.length - 1)];
  }

  /**
   * Copies the wanted ticks of a run, and returns how many there are. It copies every tick and
   * advances past the wanted ones, which costs less than a branch that cannot be predicted.
   */
  public int filter(DirectBuffer in, int run, int count, MutableDirectBuffer out, int copy) {
    byte[] target = Words.arrayOf(out, Ticks.at(copy, count));

    byte[] wanted = bySymbol;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long first = in.getLong(Ticks.at(run, i));
      Words.put(target, Ticks.at(copy, kept), first);
      Words.put(
          target, Ticks.at(copy, kept) + Long.BYTES, in.getLong(Ticks.at(run, i) + Long.BYTES));
      kept += wanted[Math.min(Ticks.symbol(first), wanted.length - 1)];
    }
    return kept;
  }
}
