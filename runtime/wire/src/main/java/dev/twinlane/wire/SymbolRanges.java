package dev.twinlane.wire;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A set of symbols in a form that stays short in a file or an entry.
 *
 * @param bounds rising. Each range has two: its first symbol, and the one after its last
 */
public record SymbolRanges(List<Integer> bounds) {
  public SymbolRanges {
    bounds = List.copyOf(bounds);
  }

  public static SymbolRanges of(IntStream symbols) {
    BitSet bits = new BitSet();
    symbols.forEach(bits::set);
    List<Integer> bounds = new ArrayList<>();
    for (int first = bits.nextSetBit(0); first >= 0; ) {
      int end = bits.nextClearBit(first);
      bounds.addAll(List.of(first, end));
      first = bits.nextSetBit(end);
    }
    return new SymbolRanges(bounds);
  }

  public boolean has(int symbol) {
    int found = Collections.binarySearch(bounds, symbol);
    int boundsUpToIt = found >= 0 ? found + 1 : -found - 1;
    return boundsUpToIt % 2 == 1;
  }

  /** Returns the symbols in rising order. */
  public IntStream stream() {
    return IntStream.range(0, bounds.size() / 2)
        .flatMap(range -> IntStream.range(bounds.get(2 * range), bounds.get(2 * range + 1)));
  }
}
