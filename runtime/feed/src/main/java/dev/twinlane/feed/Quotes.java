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

  private static final int WORDS = 3;
  private static final int SIZE = 1;
  private static final int TIME = 2;

  /** For each side one more than its price, or 0 if it has had no tick, its size and its time. */
  private final long[] words;

  Quotes(int symbols) {
    this(new long[WORDS * PER_SYMBOL * symbols]);
  }

  private Quotes(long[] words) {
    this.words = words;
  }

  Quotes copy() {
    return new Quotes(words.clone());
  }

  /** Passes over a tick that is no quote. */
  void take(long timeNs, long firstWord, long size) {
    if (Ticks.kindOrdinal(firstWord) <= TickKind.ASK.ordinal()) {
      int at = at(firstWord);
      words[at] = Ticks.price(firstWord) + 1;
      words[at + SIZE] = size;
      words[at + TIME] = timeNs;
    }
  }

  /** Returns whether a quote differs from one that its side has had. */
  boolean isChangedBy(long firstWord, long size) {
    int at = at(firstWord);
    return words[at] != 0 && (words[at] != Ticks.price(firstWord) + 1 || words[at + SIZE] != size);
  }

  private static int at(long firstWord) {
    return WORDS * (PER_SYMBOL * Ticks.symbol(firstWord) + Ticks.kindOrdinal(firstWord));
  }

  /** Empties those of a symbol's sides whose last tick came before a time. */
  void emptyBefore(int symbol, long timeNs) {
    for (int side = PER_SYMBOL * symbol;
        side < Math.min(sides(), PER_SYMBOL * (symbol + 1));
        side++) {
      if (hasHadATick(side) && words[WORDS * side + TIME] < timeNs) {
        words[WORDS * side] = 1;
        words[WORDS * side + SIZE] = 0;
      }
    }
  }

  /** Adds a tick to a tape for each side that has had one. */
  void repeatOn(Tape tape, long timeNs) {
    IntStream.range(0, sides())
        .filter(this::hasHadATick)
        .forEach(side -> tape.add(timeNs, firstWord(side), size(side)));
  }

  private int sides() {
    return words.length / WORDS;
  }

  private boolean hasHadATick(int side) {
    return words[WORDS * side] != 0;
  }

  private long firstWord(int side) {
    long price = Math.max(0, words[WORDS * side] - 1);
    return Ticks.firstWord(side % PER_SYMBOL, side / PER_SYMBOL, price);
  }

  private long size(int side) {
    return words[WORDS * side + SIZE];
  }

  /**
   * Returns a tick for each side, even an empty one, in runs whose headers are not written.
   *
   * @param all whether that includes the sides that have had no tick
   */
  List<byte[]> asRuns(boolean all) {
    int[] shown = IntStream.range(0, sides()).filter(side -> all || hasHadATick(side)).toArray();
    List<byte[]> runs = new ArrayList<>();
    for (int from = 0; from < shown.length; from += Ticks.MAX_COUNT) {
      int count = Math.min(Ticks.MAX_COUNT, shown.length - from);
      UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, count)]);
      for (int i = 0; i < count; i++) {
        int side = shown[from + i];
        run.putLong(Ticks.at(0, i), firstWord(side));
        run.putLong(Ticks.at(0, i) + Long.BYTES, Ticks.secondWord(size(side), 0, i));
      }
      runs.add(run.byteArray());
    }
    return runs;
  }

  /** Returns a tick for each side, even an empty one, numbered from 1. */
  Tape restated(long timeNs) {
    Tape tape = new Tape(BitUtil.findNextPositivePowerOfTwo(sides()), 0);
    tape.leapTo(1, 0);
    for (int side = 0; side < sides(); side++) {
      tape.add(timeNs, firstWord(side), size(side));
    }
    return tape;
  }
}
