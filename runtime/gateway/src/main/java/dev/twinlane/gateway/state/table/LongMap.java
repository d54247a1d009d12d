package dev.twinlane.gateway.state.table;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sorted map from numbers to objects. */
public final class LongMap<V> extends SortedKeys<Object[]> {
  @Override
  Object[] newValues(int length) {
    return new Object[length];
  }

  @Override
  void release(Object[] values, int from, int to) {
    for (int i = from; i < to; i++) {
      values[i] = null;
    }
  }

  public void put(long key, V value) {
    int place = insert(key);
    valuesAt(place)[indexOf(place)] = value;
  }

  public @Nullable V get(long key) {
    return valueOrNull(find(key));
  }

  public @Nullable V remove(long key) {
    int place = find(key);
    V value = valueOrNull(place);
    if (place != NONE) {
      removeAt(place);
    }
    return value;
  }

  @SuppressWarnings("unchecked")
  public V value(int place) {
    return (V) valuesAt(place)[indexOf(place)];
  }

  public @Nullable V valueOrNull(int place) {
    return place == NONE ? null : value(place);
  }

  /** Returns a copy of the values, in the order of their keys. */
  @SuppressWarnings("unchecked")
  public List<V> values() {
    return (List<V>) Collections.unmodifiableList(Arrays.asList(copyOfValues()));
  }

  /** Returns the values from a key on. The map may not change while they are read. */
  public Stream<V> from(long key) {
    return IntStream.iterate(ceiling(key), at -> at != NONE, this::next).mapToObj(this::value);
  }

  /** Like {@link #from}, from the last key down. */
  public Stream<V> descending() {
    return IntStream.iterate(last(), at -> at != NONE, this::previous).mapToObj(this::value);
  }
}
