package dev.twinlane.api;

import java.util.Objects;

/** State: the latest values added. When it is full, each new value pushes out the oldest. */
public final class Ring {
  private static final int ADDED = 0;
  private static final int VALUES = 1;

  private final LongArray words;
  private final int capacity;

  Ring(LongArray words, int capacity) {
    this.words = words;
    this.capacity = capacity;
  }

  static long words(int capacity) {
    if (capacity < 1) {
      throw new IllegalArgumentException("a ring needs a capacity of at least 1");
    }
    return VALUES + (long) capacity;
  }

  public int size() {
    return (int) Math.min(words.get(ADDED), capacity);
  }

  public boolean isFull() {
    return size() == capacity;
  }

  public void add(long value) {
    words.set(VALUES + (words.add(ADDED, 1) - 1) % capacity, value);
  }

  /** Returns the value at {@code index}, where 0 is the oldest. */
  public long get(int index) {
    int size = size();
    return words.get(
        VALUES + (words.get(ADDED) - size + Objects.checkIndex(index, size)) % capacity);
  }

  public void clear() {
    words.set(ADDED, 0);
  }
}
