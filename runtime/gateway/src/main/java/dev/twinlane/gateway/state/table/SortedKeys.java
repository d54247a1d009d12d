package dev.twinlane.gateway.state.table;

import java.util.Arrays;
import java.util.List;

/**
 * The keys of a sorted map, in runs of up to 128. It is quickest when keys are added in rising
 * order and the lowest go first, as numbers and IDs do.
 *
 * <p>A <em>place</em> names an entry until the next key is added or removed.
 *
 * @param <A> the type of the arrays that hold the values
 */
public abstract class SortedKeys<A> {
  /** The place of no entry. */
  public static final int NONE = -1;

  private static final int RUN_BITS = 7;
  private static final int RUN = 1 << RUN_BITS;
  private static final int FIRST_ROOM = 4;

  /** No run is empty, unless it is the only one. */
  @SuppressWarnings({"unchecked", "rawtypes"})
  private Run<A>[] runs = new Run[1];

  /** For each run but the first, the least key that belongs in it. */
  private long[] floors = new long[1];

  private int runCount;
  private int size;

  private static final class Run<A> {
    long[] keys;
    A values;
    int from;
    int to;

    Run(int room, A values) {
      keys = new long[room];
      this.values = values;
    }

    int size() {
      return to - from;
    }

    /** Returns the index of the first key that is not less than one. */
    int search(long key) {
      if (from == to || key > keys[to - 1]) {
        return to;
      } else if (key <= keys[from]) {
        return from;
      }
      long ifDense = key - keys[from];
      if (ifDense > 0 && ifDense < size() && keys[from + (int) ifDense] == key) {
        return from + (int) ifDense;
      }
      int index = Arrays.binarySearch(keys, from, to, key);
      return index < 0 ? ~index : index;
    }
  }

  SortedKeys() {}

  abstract A newValues(int length);

  /** Lets go of what a range of values refers to. */
  abstract void release(A values, int from, int to);

  public final int size() {
    return size;
  }

  public final boolean isEmpty() {
    return size == 0;
  }

  public final boolean containsKey(long key) {
    return find(key) != NONE;
  }

  public final long key(int place) {
    return runs[place >> RUN_BITS].keys[indexOf(place)];
  }

  final A valuesAt(int place) {
    return runs[place >> RUN_BITS].values;
  }

  static int indexOf(int place) {
    return place & (RUN - 1);
  }

  private static int place(int run, int index) {
    return run << RUN_BITS | index;
  }

  public final int first() {
    return size == 0 ? NONE : runs[0].from;
  }

  public final int last() {
    return size == 0 ? NONE : place(runCount - 1, runs[runCount - 1].to - 1);
  }

  public final int next(int place) {
    return atOrAfter(place >> RUN_BITS, indexOf(place) + 1);
  }

  public final int previous(int place) {
    int run = place >> RUN_BITS;
    if (indexOf(place) > runs[run].from) {
      return place - 1;
    }
    return run == 0 ? NONE : place(run - 1, runs[run - 1].to - 1);
  }

  private int atOrAfter(int run, int index) {
    if (index < runs[run].to) {
      return place(run, index);
    }
    return run + 1 == runCount ? NONE : place(run + 1, runs[run + 1].from);
  }

  public final int find(long key) {
    int place = ceiling(key);
    return place != NONE && key(place) == key ? place : NONE;
  }

  /** Returns the place of the least key that is not less than one. */
  public final int ceiling(long key) {
    if (size == 0) {
      return NONE;
    }
    int run = runOf(key);
    return atOrAfter(run, runs[run].search(key));
  }

  public final int higher(long key) {
    return key == Long.MAX_VALUE ? NONE : ceiling(key + 1);
  }

  public final int lower(long key) {
    int place = ceiling(key);
    return place == NONE ? last() : previous(place);
  }

  public final int floor(long key) {
    return key == Long.MAX_VALUE ? last() : lower(key + 1);
  }

  /** Returns whether at least so many keys are greater than one. */
  public final boolean hasAbove(long key, int count) {
    int place = higher(key);
    int found = place == NONE ? 0 : runs[place >> RUN_BITS].to - indexOf(place);
    for (int run = (place >> RUN_BITS) + 1; found > 0 && found < count && run < runCount; run++) {
      found += runs[run].size();
    }
    return found >= count;
  }

  private int runOf(long key) {
    int last = runCount - 1;
    if (last == 0 || key >= floors[last]) {
      return last;
    }
    int index = Arrays.binarySearch(floors, 1, last, key);
    return index < 0 ? ~index - 1 : index;
  }

  /** Adds a key unless it is there, and returns its place. */
  final int insert(long key) {
    if (runCount == 0) {
      runs[runCount++] = new Run<>(FIRST_ROOM, newValues(FIRST_ROOM));
    }
    int number = runOf(key);
    Run<A> run = runs[number];
    int index = run.search(key);
    if (index < run.to && run.keys[index] == key) {
      return place(number, index);
    } else if (run.to == run.keys.length) {
      return insertIntoFull(number, key, index == run.to);
    } else if (index < run.to) {
      copy(run, index, run, index + 1, run.to - index);
    }
    run.keys[index] = key;
    run.to++;
    size++;
    return place(number, index);
  }

  private int insertIntoFull(int number, long key, boolean atItsEnd) {
    Run<A> run = runs[number];
    if (2 * run.size() <= run.keys.length) {
      moveToFront(run);
    } else if (run.keys.length < RUN) {
      Run<A> larger = new Run<>(2 * run.keys.length, newValues(2 * run.keys.length));
      moveTail(run, run.size(), larger);
      runs[number] = larger;
    } else {
      Run<A> later = new Run<>(RUN, newValues(RUN));
      moveTail(run, atItsEnd && number == runCount - 1 ? 0 : run.size() / 2, later);
      addRun(number + 1, later, later.size() == 0 ? key : later.keys[0]);
    }
    return insert(key);
  }

  private void addRun(int number, Run<A> run, long floor) {
    if (runCount == runs.length) {
      runs = Arrays.copyOf(runs, 2 * runCount);
      floors = Arrays.copyOf(floors, 2 * runCount);
    }
    System.arraycopy(runs, number, runs, number + 1, runCount - number);
    System.arraycopy(floors, number, floors, number + 1, runCount - number);
    runs[number] = run;
    floors[number] = floor;
    runCount++;
  }

  private void dropRun(int number) {
    runCount--;
    System.arraycopy(runs, number + 1, runs, number, runCount - number);
    System.arraycopy(floors, number + 1, floors, number, runCount - number);
    runs[runCount] = runs[0];
  }

  /** Returns whether the key was there. */
  public final boolean removeKey(long key) {
    int place = find(key);
    if (place != NONE) {
      removeAt(place);
    }
    return place != NONE;
  }

  public final void removeAt(int place) {
    int number = place >> RUN_BITS;
    int index = indexOf(place);
    Run<A> run = runs[number];
    if (index - run.from <= run.to - 1 - index) {
      copy(run, run.from, run, run.from + 1, index - run.from);
      release(run.values, run.from, ++run.from);
    } else {
      copy(run, index + 1, run, index, run.to - 1 - index);
      release(run.values, run.to - 1, run.to--);
    }
    size--;
    if (size == 0) {
      run.from = 0;
      run.to = 0;
    } else if (run.size() == 0) {
      dropRun(number);
    } else if (runCount > 1 && run.size() <= RUN / 4 && !join(number)) {
      join(number - 1);
    }
  }

  /** Joins a run with the next if both are sparse, and returns whether it has. */
  private boolean join(int number) {
    if (number < 0
        || number + 1 == runCount
        || runs[number].size() + runs[number + 1].size() > RUN * 3 / 4) {
      return false;
    }
    moveToFront(runs[number]);
    moveTail(runs[number + 1], runs[number + 1].size(), runs[number]);
    dropRun(number + 1);
    return true;
  }

  public final void removeBelow(long key) {
    while (size > 0 && key(first()) < key) {
      removeAt(first());
    }
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  public final void clear() {
    if (size > 0) {
      runs = new Run[1];
      floors = new long[1];
      runCount = 0;
      size = 0;
    }
  }

  private void moveToFront(Run<A> run) {
    int count = run.size();
    copy(run, run.from, run, 0, count);
    release(run.values, count, run.to);
    run.from = 0;
    run.to = count;
  }

  private void moveTail(Run<A> source, int count, Run<A> target) {
    copy(source, source.to - count, target, target.to, count);
    release(source.values, source.to - count, source.to);
    source.to -= count;
    target.to += count;
  }

  private void copy(Run<A> source, int from, Run<A> target, int to, int count) {
    if (count > 0) {
      System.arraycopy(source.keys, from, target.keys, to, count);
      System.arraycopy(source.values, from, target.values, to, count);
    }
  }

  /** Returns a copy of the keys, which boxes each only when it is read. */
  public final List<Long> keys() {
    long[] all = new long[size];
    for (int i = 0, at = 0; i < runCount; at += runs[i++].size()) {
      System.arraycopy(runs[i].keys, runs[i].from, all, at, runs[i].size());
    }
    return Lists.computed(all.length, i -> all[i]);
  }

  final A copyOfValues() {
    A all = newValues(size);
    for (int i = 0, at = 0; i < runCount; at += runs[i++].size()) {
      System.arraycopy(runs[i].values, runs[i].from, all, at, runs[i].size());
    }
    return all;
  }
}
