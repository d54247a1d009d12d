package dev.twinlane.api;

/** State: records whose fields an enum names, such as one record for each symbol. */
public final class Table<F extends Enum<F>> {
  private final LongArray words;
  private final int width;

  Table(LongArray words, int width) {
    this.words = words;
    this.width = width;
  }

  public long get(int row, F field) {
    return words.get(index(row, field));
  }

  public void set(int row, F field, long value) {
    words.set(index(row, field), value);
  }

  /** Adds to a field and returns its new value. */
  public long add(int row, F field, long amount) {
    return words.add(index(row, field), amount);
  }

  public double getDouble(int row, F field) {
    return words.getDouble(index(row, field));
  }

  public void setDouble(int row, F field, double value) {
    words.setDouble(index(row, field), value);
  }

  private long index(int row, F field) {
    return (long) row * width + field.ordinal();
  }
}
