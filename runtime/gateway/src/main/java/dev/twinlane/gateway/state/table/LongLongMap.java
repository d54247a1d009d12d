package dev.twinlane.gateway.state.table;

/** A sorted map from numbers to numbers, or a sorted set. */
public final class LongLongMap extends SortedKeys<long[]> {
  @Override
  long[] newValues(int length) {
    return new long[length];
  }

  @Override
  void release(long[] values, int from, int to) {}

  public void put(long key, long value) {
    int place = insert(key);
    valuesAt(place)[indexOf(place)] = value;
  }

  /** Uses it as a set. Returns whether the key is new. */
  public boolean add(long key) {
    int before = size();
    put(key, 0);
    return size() > before;
  }

  public long value(int place) {
    return valuesAt(place)[indexOf(place)];
  }
}
