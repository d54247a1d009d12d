package dev.twinlane.api;

/** State: a fixed number of {@code double} values. An index out of range throws. */
public final class DoubleArray {
  private final LongArray words;

  DoubleArray(LongArray words) {
    this.words = words;
  }

  public long length() {
    return words.length();
  }

  public double get(long index) {
    return words.getDouble(index);
  }

  public void set(long index, double value) {
    words.setDouble(index, value);
  }
}
