package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import org.agrona.collections.Hashing;

/**
 * A bounded list of rows, sorted by the ID in their first field. IDs arrive in order and mostly
 * leave in order, so it is a ring that closes a gap by moving the shorter side.
 */
public class SortedRows {
  public static final int ID = 0;

  private static final int HEAD = 0;
  private static final int SIZE = 1;
  private static final int ROWS = 2;

  /** A search of so few rows costs no more than a guess. */
  private static final int FEW = 8;

  private static final int KNOWN = 1024;

  public final Region words;
  private final int width;
  private final long capacity;

  /** By a hash of the ID, the slot in which it was last found. A guess, and so not in the state. */
  private int[] lastSlots = {};

  /** Words that were lately checked, and their values. Strategies scan their orders very often. */
  private int[] knownWords = {};

  private long[] knownValues = {};
  private long knownSize = -1;
  private long knownHead = -1;

  public SortedRows(Region words, int width) {
    this(words, width, (words.length() - ROWS) / width);
  }

  SortedRows(Region words, int width, long capacity) {
    this.words = words;
    this.width = width;
    this.capacity = capacity;
  }

  /** Makes repeated reads cheaper, at 12 KB of heap. A small table does without. */
  void expectScans() {
    if (words.length() >= KNOWN) {
      knownValues = new long[KNOWN];
      knownWords = new int[KNOWN];
    }
  }

  public static long words(int capacity, int width) {
    return ROWS + (long) capacity * width;
  }

  public int size() {
    knownSize = words.getKnown(SIZE, knownSize);
    return (int) knownSize;
  }

  private void setSize(long size) {
    words.set(SIZE, size);
    knownSize = size;
  }

  private long head() {
    knownHead = words.getKnown(HEAD, knownHead);
    return knownHead;
  }

  private void setHead(long head) {
    words.set(HEAD, head);
    knownHead = head;
  }

  public boolean isFull() {
    return size() == capacity;
  }

  void clear() {
    setHead(0);
    setSize(0);
  }

  int room() {
    return (int) capacity - size();
  }

  public long get(int row, int field) {
    int word = (int) start(row) + field;
    if (knownWords.length == 0) {
      return words.get(word);
    }
    int at = word & (KNOWN - 1);
    long value = knownWords[at] == word ? words.getKnown(word, knownValues[at]) : words.get(word);
    knownValues[at] = value;
    knownWords[at] = word;
    return value;
  }

  private void write(long word, long value) {
    words.set(word, value);
    if (knownWords.length > 0) {
      knownWords[(int) word & (KNOWN - 1)] = 0;
    }
  }

  public void set(int row, int field, long value) {
    write(start(row) + field, value);
  }

  /** Adds a row whose ID is the highest so far. The caller sets every other field. */
  public int append(long id) {
    int row = size();
    if (isFull()) {
      throw new IllegalStateException("a risk check let a table overflow");
    }
    setSize(row + 1);
    set(row, ID, id);
    return row;
  }

  /** Like {@link #append}, for an ID that may be lower than others. */
  int insert(long id) {
    int row = firstAbove(id);
    for (int to = append(id); to > row; to--) {
      copy(to - 1, to);
    }
    set(row, ID, id);
    return row;
  }

  boolean isDamaged() {
    return words.isDamaged();
  }

  /** Returns the first row whose ID is above {@code id}, or the size if there is none. */
  int firstAbove(long id) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (idIn(slot(middle)) > id) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the row that has {@code id}, or -1. */
  public int find(long id) {
    int size = size();
    if (size <= FEW) {
      return search(id);
    } else if (lastSlots.length < 2 * size) {
      lastSlots = new int[4 * Integer.highestOneBit(size)];
    }
    int guess = Hashing.hash(id, lastSlots.length - 1);
    long head = head();
    int row = (int) wrap(lastSlots[guess] + capacity - head);
    if (row >= size || idIn(lastSlots[guess]) != id) {
      row = search(id);
      lastSlots[guess] = (int) wrap(head + Math.max(0, row));
    }
    return row;
  }

  final int search(long id) {
    int row = firstAbove(id) - 1;
    return row >= 0 && get(row, ID) == id ? row : -1;
  }

  public void remove(int row) {
    int last = size() - 1;
    closeGap(row, last);
    setSize(last);
  }

  /** Removes some rows in a row from a plain ring, and moves the shorter side only once. */
  final void removeRun(int first, int count) {
    int left = size() - count;
    if (first < left - first) {
      for (int row = first - 1; row >= 0; row--) {
        copy(row, row + count);
      }
      setHead((head() + count) % capacity);
    } else {
      for (int row = first; row < left; row++) {
        copy(row + count, row);
      }
    }
    setSize(left);
  }

  /** Takes over the rows of a smaller table. This one must be empty. */
  public void copyFrom(SortedRows other) {
    for (int row = 0; row < other.size(); row++) {
      append(other.get(row, ID));
      for (int field = ID + 1; field < width; field++) {
        set(row, field, other.get(row, field));
      }
    }
  }

  void closeGap(int row, int last) {
    if (closeGapWithin(0, row, last)) {
      setHead((head() + 1) % capacity);
    }
  }

  /** Moves the shorter side over a row. Returns whether that left the first slot free. */
  final boolean closeGapWithin(int first, int row, int last) {
    if (row - first < last - row) {
      for (int to = row; to > first; to--) {
        copy(to - 1, to);
      }
      return true;
    }
    for (int to = row; to < last; to++) {
      copy(to + 1, to);
    }
    return false;
  }

  final void copy(int fromRow, int toRow) {
    long from = start(fromRow);
    long to = start(toRow);
    for (int field = 0; field < width; field++) {
      write(to + field, words.get(from + field));
    }
  }

  private long start(int row) {
    return ROWS + slot(row) * width;
  }

  long slot(int row) {
    return wrap(head() + row);
  }

  private long idIn(long slot) {
    return words.get(ROWS + slot * width + ID);
  }

  private long wrap(long slot) {
    return slot < capacity ? slot : slot - capacity;
  }
}
