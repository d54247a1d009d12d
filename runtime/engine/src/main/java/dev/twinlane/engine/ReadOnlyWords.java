package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import java.util.function.LongUnaryOperator;

/** A view of state from before a change. */
record ReadOnlyWords(long length, LongUnaryOperator word) implements LongArray {
  @Override
  public long get(long index) {
    return word.applyAsLong(index);
  }

  @Override
  public void set(long index, long value) {
    throw new IllegalStateException("old state cannot be written");
  }
}
