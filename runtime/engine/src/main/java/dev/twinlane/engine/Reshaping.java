package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import java.util.function.LongUnaryOperator;

/** Works out a piece of state in its new shape from the old one, a range of words at a time. */
interface Reshaping {
  /**
   * Returns the new words by their index, which need be right only from {@code first} to before
   * {@code end}. Any thread may call it.
   */
  LongUnaryOperator words(LongArray old, long first, long end);
}
