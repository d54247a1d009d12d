package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import org.agrona.BitUtil;

/**
 * Sorted rows that may be thousands and leave in any order. They lie in short rings, of which all
 * but the last are full. A gap is closed within its own ring, and each later ring then hands on one
 * row, so a removal from 10,000 rows moves about 70 of them.
 */
public final class TieredRows extends SortedRows {
  private static final int RING_ROWS = 128;
  private static final int MASK = RING_ROWS - 1;

  /** Behind the rows, one word for each ring says which of its slots comes first. */
  private final long heads;

  public TieredRows(Region words, int width, int capacity) {
    super(words, width, capacity);
    heads = SortedRows.words(BitUtil.align(capacity, RING_ROWS), width);
  }

  public static long words(int capacity, int width) {
    int slots = BitUtil.align(capacity, RING_ROWS);
    return SortedRows.words(slots, width) + slots / RING_ROWS;
  }

  @Override
  public int find(long id) {
    return search(id);
  }

  @Override
  long slot(int row) {
    return (row & ~MASK) + ((words.get(heads + row / RING_ROWS) + row) & MASK);
  }

  @Override
  void closeGap(int row, int last) {
    int first = row & ~MASK;
    if (closeGapWithin(first, row, Math.min(last, first + MASK))) {
      turn(first);
    }
    for (int next = first + RING_ROWS; next <= last; next += RING_ROWS) {
      copy(next, next - 1);
      turn(next);
    }
  }

  /** Makes the second slot of a ring its first. */
  private void turn(int firstRow) {
    long head = heads + firstRow / RING_ROWS;
    words.set(head, (words.get(head) + 1) & MASK);
  }
}
