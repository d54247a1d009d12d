package dev.twinlane.node.lane.stream;

import dev.twinlane.io.MalformedException;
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
    some.wanted = new byte[] {1, 0};
    DirectBuffer in = new UnsafeBuffer(new byte[Ticks.at(0, 32)]);
    MutableDirectBuffer out = new ExpandableArrayBuffer();
    for (int round = 0; round < 20_000; round++) {
      some.filter(in, 0, 0, 32, out, 0, round % 2 == 0);
    }
  }

  /** The last element is always 0, and stands for every higher symbol. */
  private byte[] wanted = {0};

  /** Makes sure that the filter has been run, once in this process. */
  static void warm() {}

  public void add(int[] symbols) {
    for (int symbol : symbols) {
      if (symbol + 1 >= wanted.length) {
        wanted = Arrays.copyOf(wanted, Math.max(symbol + 2, 2 * wanted.length));
      }
      wanted[symbol] = 1;
    }
  }

  /**
   * Copies the wanted ticks among a run's {@code from} to {@code to}, and returns how many there
   * are. It copies every tick and advances past the wanted ones, which costs less than a branch
   * that cannot be predicted.
   *
   * @param renumber whether the ticks are new to the log, and get their indexes here
   */
  public int filter(
      DirectBuffer in,
      int run,
      int from,
      int to,
      MutableDirectBuffer out,
      int copy,
      boolean renumber) {
    out.checkLimit(Ticks.at(copy, to - from));
    boolean known = true;
    int kept = 0;
    for (int i = from; i < to; i++) {
      long first = in.getLong(Ticks.at(run, i));
      long second = in.getLong(Ticks.at(run, i) + Long.BYTES);
      known &= Ticks.hasKnownKind(first);
      out.putLong(Ticks.at(copy, kept), first);
      out.putLong(
          Ticks.at(copy, kept) + Long.BYTES, renumber ? Ticks.withIndex(second, kept) : second);
      kept += wanted[Math.min(Ticks.symbol(first), wanted.length - 1)];
    }
    MalformedException.check(known, "a tick has an unknown kind");
    return kept;
  }
}
