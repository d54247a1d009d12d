package dev.twinlane.api;

/** State: one value. */
public final class Cell {
  private final LongArray word;

  Cell(LongArray word) {
    this.word = word;
  }

  public long get() {
    return word.get(0);
  }

  public void set(long value) {
    word.set(0, value);
  }

  /** Adds to the value and returns the sum. */
  public long add(long amount) {
    return word.add(0, amount);
  }

  public double getDouble() {
    return word.getDouble(0);
  }

  public void setDouble(double value) {
    word.setDouble(0, value);
  }
}
