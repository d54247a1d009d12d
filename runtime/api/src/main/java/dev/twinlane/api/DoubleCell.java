package dev.twinlane.api;

/** State: one {@code double}. */
public final class DoubleCell {
  private final LongArray word;

  DoubleCell(LongArray word) {
    this.word = word;
  }

  public double get() {
    return word.getDouble(0);
  }

  public void set(double value) {
    word.setDouble(0, value);
  }
}
