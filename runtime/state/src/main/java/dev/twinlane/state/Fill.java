package dev.twinlane.state;

import java.util.function.LongUnaryOperator;

/**
 * Words of a new memory that follow from an old one alone. Any range of them can be worked out
 * without the rest, in any order and by several threads at once. Offsets are in bytes.
 */
public interface Fill {
  /** Takes a word of the new memory. */
  interface Sink {
    void put(long offset, long word);
  }

  /** Returns where its first word goes. */
  long firstOffset();

  /** Returns where its last word goes. */
  long lastOffset();

  /** Gives each word that it has from {@code start} to before {@code end} once. Zeros may lack. */
  void write(LongUnaryOperator source, long start, long end, Sink sink);
}
