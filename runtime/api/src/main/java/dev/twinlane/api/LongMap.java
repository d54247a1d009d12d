package dev.twinlane.api;

/** State: a map with a fixed capacity. Any {@code long} can be a key. */
public final class LongMap {
  /** Takes the entries of a map. */
  public interface Visitor {
    void visit(long key, long value);
  }

  // Linear probing over twice as many slots as keys, so a probe always meets an empty slot.
  private static final int SIZE = 0;
  private static final int FIRST_SLOT = 1;
  private static final int USED = 0;
  private static final int KEY = 1;
  private static final int VALUE = 2;
  private static final int SLOT_WORDS = 3;

  private final LongArray words;
  private final int capacity;
  private final long slots;

  LongMap(LongArray words, int capacity) {
    this.words = words;
    this.capacity = capacity;
    this.slots = 2L * capacity;
  }

  static long words(int capacity) {
    if (capacity < 1) {
      throw new IllegalArgumentException("a map needs a capacity of at least 1");
    }
    return FIRST_SLOT + 2L * capacity * SLOT_WORDS;
  }

  public int size() {
    return (int) words.get(SIZE);
  }

  public boolean contains(long key) {
    return isUsed(find(key));
  }

  public long get(long key, long otherwise) {
    long slot = find(key);
    return isUsed(slot) ? words.get(at(slot, VALUE)) : otherwise;
  }

  /** Returns false, and changes nothing, if the key is new and the map is full. */
  public boolean put(long key, long value) {
    long slot = find(key);
    if (!isUsed(slot)) {
      if (size() == capacity) {
        return false;
      }
      words.add(SIZE, 1);
    }
    fill(slot, key, value);
    return true;
  }

  /** Returns whether the key was there. */
  public boolean remove(long key) {
    long hole = find(key);
    if (!isUsed(hole)) {
      return false;
    }
    // A later key moves into the hole if the hole lies on its probe path.
    for (long slot = next(hole); isUsed(slot); slot = next(slot)) {
      long other = words.get(at(slot, KEY));
      if (Math.floorMod(slot - home(other), slots) >= Math.floorMod(slot - hole, slots)) {
        fill(hole, other, words.get(at(slot, VALUE)));
        hole = slot;
      }
    }
    words.set(at(hole, USED), 0);
    words.add(SIZE, -1);
    return true;
  }

  /** Returns how many slots it has, which is two for each key that it can hold. */
  public long slots() {
    return slots;
  }

  /** Visits every entry, in an order that both replicas share. Do not add or remove meanwhile. */
  public void forEach(Visitor visitor) {
    forEach(0, slots, visitor);
  }

  /** Visits the entries in a range of its {@link #slots}. */
  public void forEach(long fromSlot, long toSlot, Visitor visitor) {
    for (long slot = fromSlot; slot < toSlot; slot++) {
      if (isUsed(slot)) {
        visitor.visit(words.get(at(slot, KEY)), words.get(at(slot, VALUE)));
      }
    }
  }

  /** Returns the slot that holds the key, or the empty one where it belongs. */
  private long find(long key) {
    long slot = home(key);
    while (isUsed(slot) && words.get(at(slot, KEY)) != key) {
      slot = next(slot);
    }
    return slot;
  }

  private void fill(long slot, long key, long value) {
    words.set(at(slot, USED), 1);
    words.set(at(slot, KEY), key);
    words.set(at(slot, VALUE), value);
  }

  private boolean isUsed(long slot) {
    return words.get(at(slot, USED)) != 0;
  }

  /** Homes are in the same order at any capacity, which lets a map grow a page at a time. */
  private long home(long key) {
    return Math.multiplyHigh((key * 0x9E3779B97F4A7C15L) >>> 1, 2 * slots);
  }

  private long next(long slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  private static long at(long slot, int field) {
    return FIRST_SLOT + slot * SLOT_WORDS + field;
  }
}
