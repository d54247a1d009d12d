package dev.twinlane.api;

/** State: a fixed number of values. An index out of range throws. */
public interface LongArray {
  long length();

  long get(long index);

  void set(long index, long value);

  /** Adds to an element and returns its new value. */
  default long add(long index, long amount) {
    long sum = get(index) + amount;
    set(index, sum);
    return sum;
  }

  default double getDouble(long index) {
    return Double.longBitsToDouble(get(index));
  }

  default void setDouble(long index, double value) {
    // Not the raw bits: processors differ in which NaN they produce.
    set(index, Double.doubleToLongBits(value));
  }
}
