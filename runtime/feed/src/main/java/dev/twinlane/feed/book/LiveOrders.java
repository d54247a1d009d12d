package dev.twinlane.feed.book;

import java.nio.ByteBuffer;

/**
 * The orders in the books, by ID. With millions of them, each cache line fetched is most of the
 * cost. But IDs mostly count up and most orders end young, so a new order takes the slot that its
 * ID's low bits name, in a ring that stays in the cache. Only one that is still there when its slot
 * is needed again moves on to a hash table.
 */
final class LiveOrders {
  static final int NONE = -1;
  static final int SAVED_BYTES = Long.BYTES + 3 * Integer.BYTES;

  private static final int RING_SLOTS = 1 << 16;
  private static final int SAVE_STRIDE = 1024;
  private static final int SAVE_RUN = 16;
  private static final int WIDTH = 3;
  private static final int TERMS = 1;
  private static final int SIZE = 2;
  private static final int LADDER_SHIFT = 40;

  private int tableBits = 10;

  /**
   * The ring's slots, then the table's. Each has the ID, the ladder above the price, and the size,
   * which is 0 if the slot is free.
   */
  private long[] words = new long[WIDTH * slots()];

  private int count;
  private int countInTable;
  private long highestInTable = Long.MIN_VALUE;

  /**
   * Reads the slots that these IDs will need, and returns a sum of no meaning. Each loop is bare,
   * so that its cache misses overlap.
   *
   * @param ids in pairs: one to be found, and one to be added
   * @param slots gets the slot at which each of the first kind is likely to be
   */
  long fetch(long[] ids, int length, int[] slots) {
    long sum = 0;
    for (int i = 0; i < length; i++) {
      sum += id(ringSlot(ids[i])) + size(ringSlot(ids[i]));
    }
    for (int i = 0; i < length; i += 2) {
      long id = ids[i];
      int taken = ringSlot(ids[i + 1]);
      slots[i] =
          pick((id ^ id(ringSlot(id))) & ((id - highestInTable - 1) >> 63), home(id), ringSlot(id));
      slots[i + 1] = pick((ids[i + 1] ^ id(taken)) & (-size(taken) >> 63), home(id(taken)), taken);
    }
    for (int i = 0; i < length; i++) {
      sum += id(slots[i]) + words[Math.min(WIDTH * (slots[i] + 1) + SIZE, words.length - 1)];
    }
    return sum;
  }

  /** Chooses without a branch, which would be mispredicted half of the time. */
  private static int pick(long test, int unlessZero, int ifZero) {
    return ifZero + ((unlessZero - ifZero) & (int) ((test | -test) >> 63));
  }

  int count() {
    return count;
  }

  /** Returns an order's slot, which holds until the next change, or {@link #NONE}. */
  int find(long id) {
    int slot = ringSlot(id);
    if (id(slot) == id && size(slot) != 0) {
      return slot;
    }
    if (id > highestInTable) {
      return NONE;
    }
    slot = probe(id);
    return size(slot) == 0 ? NONE : slot;
  }

  /** Adds an order, unless its ID is in use. */
  boolean add(long id, int ladder, long price, long size) {
    if (find(id) != NONE) {
      return false;
    }
    int slot = ringSlot(id);
    if (size(slot) != 0) {
      moveToTable(slot);
    }
    words[WIDTH * slot] = id;
    words[WIDTH * slot + TERMS] = (long) ladder << LADDER_SHIFT | price;
    words[WIDTH * slot + SIZE] = size;
    count++;
    return true;
  }

  int ladder(int slot) {
    return (int) (words[WIDTH * slot + TERMS] >>> LADDER_SHIFT);
  }

  long price(int slot) {
    return words[WIDTH * slot + TERMS] & ((1L << LADDER_SHIFT) - 1);
  }

  long size(int slot) {
    return words[WIDTH * slot + SIZE];
  }

  /** Takes from an order's size, and removes it at 0. */
  void reduce(int slot, long size) {
    words[WIDTH * slot + SIZE] -= size;
    if (size(slot) == 0) {
      count--;
      if (slot >= RING_SLOTS) {
        countInTable--;
        closeGap(slot);
      }
    }
  }

  /** Removes the orders of one level. It looks at every slot. */
  void removeAll(int ladder, long price) {
    for (int slot = 0; slot < slots(); slot++) {
      while (size(slot) != 0 && ladder(slot) == ladder && price(slot) == price) {
        reduce(slot, size(slot));
      }
    }
  }

  /**
   * Writes each order's ID, ladder, price and size, the last two in 32 bits as ITCH has them. It
   * strides, since orders in the table's own order would all collide in a table that is still
   * small.
   */
  void save(ByteBuffer out) {
    for (int start = 0; start < SAVE_STRIDE; start += SAVE_RUN) {
      for (int run = start; run < slots(); run += SAVE_STRIDE) {
        for (int slot = run; slot < run + SAVE_RUN; slot++) {
          if (size(slot) != 0) {
            out.putLong(id(slot))
                .putInt(ladder(slot))
                .putInt((int) price(slot))
                .putInt((int) size(slot));
          }
        }
      }
    }
  }

  private long id(int slot) {
    return words[WIDTH * slot];
  }

  private void moveToTable(int slot) {
    highestInTable = Math.max(highestInTable, id(slot));
    System.arraycopy(words, WIDTH * slot, words, WIDTH * probe(id(slot)), WIDTH);
    if (2 * ++countInTable > mask()) {
      grow();
    }
  }

  private int probe(long id) {
    int slot = home(id);
    while (size(slot) != 0 && id(slot) != id) {
      slot = after(slot);
    }
    return slot;
  }

  private void closeGap(int freed) {
    int gap = freed;
    for (int slot = after(gap); size(slot) != 0; slot = after(slot)) {
      if (((slot - home(id(slot))) & mask()) >= ((slot - gap) & mask())) {
        System.arraycopy(words, WIDTH * slot, words, WIDTH * gap, WIDTH);
        words[WIDTH * slot + SIZE] = 0;
        gap = slot;
      }
    }
  }

  private void grow() {
    long[] old = words;
    tableBits++;
    words = new long[WIDTH * slots()];
    System.arraycopy(old, 0, words, 0, WIDTH * RING_SLOTS);
    for (int at = WIDTH * RING_SLOTS; at < old.length; at += WIDTH) {
      if (old[at + SIZE] != 0) {
        System.arraycopy(old, at, words, WIDTH * probe(old[at]), WIDTH);
      }
    }
  }

  private static int ringSlot(long id) {
    return (int) id & (RING_SLOTS - 1);
  }

  private int home(long id) {
    return RING_SLOTS + (int) ((id * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - tableBits));
  }

  private int after(int slot) {
    return RING_SLOTS + ((slot + 1 - RING_SLOTS) & mask());
  }

  private int mask() {
    return (1 << tableBits) - 1;
  }

  private int slots() {
    return RING_SLOTS + (1 << tableBits);
  }
}
