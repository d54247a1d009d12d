package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The symbols that some set of strategies subscribes to. */
public final class Symbols {
  // Interpreted, the filter cannot keep up with a market's open, so it is compiled beforehand.
  static {
    Symbols some = new Symbols();
    some.bySymbol = new byte[] {1, 0};
    DirectBuffer in = new UnsafeBuffer(new byte[Ticks.at(0, 32)]);
    MutableDirectBuffer out = new ExpandableArrayBuffer();
    for (int round = 0; round < 20_000; round++) {
      some.filter(in, 0, 32, out, 0);
    }
  }

  /** The last element is always 0, and stands for every higher symbol. */
  byte[] bySymbol = {0};

  /** Makes sure that the filter has been run, once in this process. */
  public static void warm() {}

  public void add(int[] symbols) {
    for (int symbol : symbols) {
      if (symbol + 1 >= bySymbol.length) {
        bySymbol = Arrays.copyOf(bySymbol, Math.max(symbol + 2, 2 * bySymbol.length));
      }
      bySymbol[symbol] = 1;
    }
  }

  /**
   * Copies the wanted ticks of a logged run, and returns how many there are. It copies every tick
   * and advances past the wanted ones, which costs less than a branch that cannot be predicted.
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
