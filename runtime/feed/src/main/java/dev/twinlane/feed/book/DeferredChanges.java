package dev.twinlane.feed.book;

import java.util.Arrays;

/**
 * For each ladder, the changes that have yet to be made to it. Their place follows from the
 * ladder's number, so adding one touches a single cache line that may be cold.
 */
final class DeferredChanges {
  private static final int MOST = 32;
  private static final int WIDTH = 2;
  private static final int LADDERS_A_PAGE = 128;

  private long[][] pages = new long[0][];
  private byte[] counts = new byte[0];

  /** Makes room for the next ladder. */
  void admit(int ladder) {
    if (ladder == counts.length) {
      counts = Arrays.copyOf(counts, ladder + LADDERS_A_PAGE);
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new long[LADDERS_A_PAGE * MOST * WIDTH];
    }
  }

  /** Returns whether there is room for another. */
  boolean add(int ladder, long price, long size) {
    int change = counts[ladder]++;
    page(ladder)[at(ladder, change)] = price;
    page(ladder)[at(ladder, change) + 1] = size;
    return change + 1 < MOST;
  }

  int count(int ladder) {
    return counts[ladder];
  }

  long price(int ladder, int change) {
    return page(ladder)[at(ladder, change)];
  }

  long size(int ladder, int change) {
    return page(ladder)[at(ladder, change) + 1];
  }

  void clear(int ladder) {
    counts[ladder] = 0;
  }

  private long[] page(int ladder) {
    return pages[ladder / LADDERS_A_PAGE];
  }

  private static int at(int ladder, int change) {
    return ((ladder & (LADDERS_A_PAGE - 1)) * MOST + change) * WIDTH;
  }
}
