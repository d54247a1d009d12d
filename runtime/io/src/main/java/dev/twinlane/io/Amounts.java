package dev.twinlane.io;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from numbers to amounts, in the order of its keys. An entry takes 12 bytes and
 * is no object, so a node can keep millions. A {@link Codec} reads every {@code Map<Integer, Long>}
 * as one.
 */
public final class Amounts extends AbstractMap<Integer, Long> {
  public static final Amounts NONE = new Amounts(new int[0], new long[0]);

  /** Collects entries, best in the order of their keys. Of two for one key, the later counts. */
  public static final class Builder {
    private int[] keys;
    private long[] amounts;
    private int size;
    private boolean ordered = true;

    public Builder(int capacity) {
      keys = new int[capacity];
      amounts = new long[capacity];
    }

    public void put(int key, long amount) {
      if (size == keys.length) {
        keys = Arrays.copyOf(keys, 2 * size + 4);
        amounts = Arrays.copyOf(amounts, keys.length);
      }
      ordered &= size == 0 || keys[size - 1] < key;
      keys[size] = key;
      amounts[size++] = amount;
    }

    /** Ends the use of this builder. */
    public Amounts build() {
      if (!ordered) {
        Map<Integer, Long> sorted = new TreeMap<>();
        IntStream.range(0, size).forEach(i -> sorted.put(keys[i], amounts[i]));
        return of(sorted);
      } else if (size == 0) {
        return NONE;
      }
      return size == keys.length
          ? new Amounts(keys, amounts)
          : new Amounts(Arrays.copyOf(keys, size), Arrays.copyOf(amounts, size));
    }
  }

  private final int[] keys;
  private final long[] amounts;

  private Amounts(int[] keys, long[] amounts) {
    this.keys = keys;
    this.amounts = amounts;
  }

  /** Copies a map, unless it is one of these already. */
  public static Amounts of(Map<Integer, Long> map) {
    if (map instanceof Amounts already) {
      return already;
    }
    Builder builder = new Builder(map.size());
    map.forEach(builder::put);
    return builder.build();
  }

  public int keyAt(int index) {
    return keys[index];
  }

  public long amountAt(int index) {
    return amounts[index];
  }

  public boolean has(int key) {
    return Arrays.binarySearch(keys, key) >= 0;
  }

  /** Returns a key's amount, or {@code absent}. */
  public long amount(int key, long absent) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? absent : amounts[index];
  }

  /** Passes on each key that only one of two has, or whose amounts differ. */
  public void forEachDifference(Amounts other, IntConsumer action) {
    if (equals(other)) {
      return;
    }
    for (int i = 0, j = 0; i < keys.length || j < other.keys.length; ) {
      if (j == other.keys.length || (i < keys.length && keys[i] < other.keys[j])) {
        action.accept(keys[i++]);
      } else if (i == keys.length || other.keys[j] < keys[i]) {
        action.accept(other.keys[j++]);
      } else if (amounts[i++] != other.amounts[j++]) {
        action.accept(keys[i - 1]);
      }
    }
  }

  @Override
  public int size() {
    return keys.length;
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return key instanceof Integer number && has(number);
  }

  @Override
  public @Nullable Long get(@Nullable Object key) {
    int index = key instanceof Integer number ? Arrays.binarySearch(keys, number) : -1;
    return index < 0 ? null : amounts[index];
  }

  @Override
  public Set<Entry<Integer, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<Integer, Long>> iterator() {
        return IntStream.range(0, keys.length)
            .mapToObj(i -> Map.entry(keys[i], amounts[i]))
            .iterator();
      }

      @Override
      public int size() {
        return keys.length;
      }
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Amounts that
        ? Arrays.equals(keys, that.keys) && Arrays.equals(amounts, that.amounts)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
