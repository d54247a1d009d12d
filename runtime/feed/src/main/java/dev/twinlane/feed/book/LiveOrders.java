package dev.twinlane.feed.book;

import static dev.twinlane.feed.book.OrderTable.SIZE;
import static dev.twinlane.feed.book.OrderTable.TERMS;
import static dev.twinlane.feed.book.OrderTable.WIDTH;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The orders in the books, by ID. With millions of them, each cache line fetched is most of the
 * cost. But IDs mostly count up, so a new order takes the slot that its ID's low bits name in a
 * ring, beside the order before it. Only one that is still there when its slot is needed again
 * moves on to a hash table. There are many tables, which grow at different loads, so that no
 * message waits long for one.
 *
 * <p>{@link #find} makes an order the <em>present</em> one, until the next search or change.
 */
final class LiveOrders {
  static final int SAVED_BYTES = Long.BYTES + 3 * Integer.BYTES;

  private static final int TABLE_BITS = 7;
  private static final int TABLES = 1 << TABLE_BITS;
  private static final int LEAST_LOAD = 300;
  private static final int LADDER_SHIFT = 40;
  private static final int RING = -1;

  /** The sign bit of an order's terms. It differs from {@link #mark} if a copy lacks the order. */
  private static final long MARK = Long.MIN_VALUE;

  /** Slots as a table has them. */
  private final long[] ring;

  private final int ringMask;
  private final OrderTable[] tables = new OrderTable[TABLES];
  private final long[] expectedInTables = new long[2 * Books.MOST_EXPECTED + 1];
  private int count;
  private long highestInTables = Long.MIN_VALUE;

  // The present order.
  private int table;
  private int at;
  private long terms;
  private long size;

  // The copy under way, and where its walk stands.
  private @Nullable BooksCopy copy;
  private long mark;
  private int uncopied;
  private int walkedTable;
  private int walkedTo;

  /** {@code ringSlots} is a power of two. */
  LiveOrders(int ringSlots) {
    ring = new long[WIDTH * ringSlots];
    ringMask = ringSlots - 1;
    Arrays.setAll(tables, i -> new OrderTable(LEAST_LOAD + LEAST_LOAD * i / TABLES));
  }

  /**
   * Reads the slots that these IDs will need, and returns a sum of no meaning. Each loop is bare,
   * so that its cache misses overlap.
   *
   * @param ids in pairs: one to be found, and one to be added
   * @param ladders has, for each pair, a ladder or 0. It gets that of an order that is found early
   */
  long fetch(long[] ids, int length, int[] ladders) {
    long[] slots = ring;
    long sum = 0;
    for (int i = 0; i < length; i++) {
      int slot = ringSlot(ids[i]);
      sum += slots[slot] + slots[slot + SIZE];
    }
    // It chooses without a branch, which would often be mispredicted.
    long[] old = expectedInTables;
    int olds = 0;
    for (int i = 0; i < length; i += 2) {
      long id = ids[i];
      int slot = ringSlot(id);
      int absent = oneUnlessZero(id ^ slots[slot]);
      ladders[i / 2] = (ladders[i / 2] & -absent) | (ladderIn(slots[slot + TERMS]) & (absent - 1));
      old[olds] = id;
      olds += absent & (int) ((id - highestInTables - 1) >>> 63);
      int taken = ringSlot(ids[i + 1]);
      old[olds] = slots[taken];
      olds += oneUnlessZero((ids[i + 1] ^ slots[taken]) & (-slots[taken + SIZE] >> 63));
    }
    for (int i = 0; i < olds; i++) {
      OrderTable one = tables[tableOf(old[i])];
      int home = one.home(old[i]);
      sum += one.words[home] + one.words[Math.min(home + WIDTH + SIZE, one.words.length - 1)];
    }
    return sum;
  }

  private static int oneUnlessZero(long test) {
    return (int) ((test | -test) >>> 63);
  }

  int count() {
    return count;
  }

  /** Returns whether there is such an order. */
  boolean find(long id) {
    int slot = ringSlot(id);
    if (ring[slot] == id && ring[slot + SIZE] != 0) {
      return select(RING, ring, slot);
    }
    return id <= highestInTables && findInTables(id);
  }

  private boolean findInTables(long id) {
    OrderTable one = tables[tableOf(id)];
    return select(tableOf(id), one.words, one.probe(id));
  }

  private boolean select(int ofTable, long[] words, int slot) {
    table = ofTable;
    at = slot;
    terms = words[slot + TERMS];
    size = words[slot + SIZE];
    return size != 0;
  }

  /** Adds an order, unless its ID is in use. */
  boolean add(long id, int ladder, long price, long newSize) {
    if (find(id)) {
      return false;
    }
    int slot = ringSlot(id);
    if (ring[slot + SIZE] != 0) {
      highestInTables = Math.max(highestInTables, ring[slot]);
      tables[tableOf(ring[slot])].put(ring, slot);
    }
    ring[slot] = id;
    ring[slot + TERMS] = mark | (long) ladder << LADDER_SHIFT | price;
    ring[slot + SIZE] = newSize;
    count++;
    return true;
  }

  int ladder() {
    return ladderIn(terms);
  }

  long price() {
    return priceIn(terms);
  }

  long size() {
    return size;
  }

  /** Takes from the present order's size, and removes the order at 0. */
  void reduce(long by) {
    long[] words = wordsOf(table);
    if ((terms ^ mark) < 0) {
      copyOrder(words, at);
    }
    words[at + SIZE] = size - by;
    if (size == by) {
      count--;
      if (table != RING) {
        tables[table].onFreed(at);
      }
    }
  }

  /** Removes the orders of one level. It looks at every slot. */
  void removeAll(int ladder, long price) {
    for (int one = RING; one < TABLES; one++) {
      long[] words = wordsOf(one);
      for (int slot = 0; slot < words.length; slot += WIDTH) {
        while (select(one, words, slot) && ladder() == ladder && price() == price) {
          reduce(size);
        }
      }
    }
  }

  /**
   * Begins to write the orders as they are now. An order that changes before its turn is written
   * first. The last copy must be whole.
   */
  void beginCopy(BooksCopy out) {
    copy = out;
    mark ^= MARK;
    uncopied = count;
    walkedTable = RING;
    walkedTo = 0;
  }

  /** Looks at so many more slots, and returns whether the copy is whole. */
  boolean continueCopy(int slots) {
    for (int left = slots; left > 0 && uncopied > 0; ) {
      long[] words = wordsOf(walkedTable);
      for (; left > 0 && walkedTo < words.length; left--, walkedTo += WIDTH) {
        if (words[walkedTo + SIZE] != 0 && (words[walkedTo + TERMS] ^ mark) < 0) {
          copyOrder(words, walkedTo);
        }
      }
      if (walkedTo >= words.length) {
        // An order that has moved to a slot behind the walk is found in the next round of it.
        walkedTable = walkedTable + 1 == TABLES ? RING : walkedTable + 1;
        walkedTo = 0;
      }
    }
    copy = uncopied == 0 ? null : copy;
    return uncopied == 0;
  }

  private void copyOrder(long[] words, int slot) {
    words[slot + TERMS] ^= MARK;
    uncopied--;
    long its = words[slot + TERMS];
    Objects.requireNonNull(copy).add(words[slot], ladderIn(its), priceIn(its), words[slot + SIZE]);
  }

  private long[] wordsOf(int one) {
    return one == RING ? ring : tables[one].words;
  }

  private static int ladderIn(long terms) {
    return (int) ((terms & ~MARK) >>> LADDER_SHIFT);
  }

  private static long priceIn(long terms) {
    return terms & ((1L << LADDER_SHIFT) - 1);
  }

  private int ringSlot(long id) {
    return WIDTH * ((int) id & ringMask);
  }

  private static int tableOf(long id) {
    return (int) ((id * 0xD6E8_FEB8_6659_FD93L) >>> (Long.SIZE - TABLE_BITS));
  }
}
