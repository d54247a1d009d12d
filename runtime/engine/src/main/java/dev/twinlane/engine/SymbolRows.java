package dev.twinlane.engine;

import dev.twinlane.engine.orders.MarketPrices;
import java.util.Arrays;
import java.util.List;

/**
 * The rows that a replica keeps for each symbol: its prices, and those of each array that has a few
 * words for each symbol. With many symbols they fall out of the cache, and no hint names them.
 */
final class SymbolRows {
  private static final int LEAST_SYMBOLS = 64;
  private static final int MOST_ROW_WORDS = 16;
  private static final int MOST_ARRAYS = 4;

  private final MarketPrices prices;
  private final int symbols;
  private StateArray[] arrays = {};
  private int[] rowWords = {};

  SymbolRows(MarketPrices prices, int symbols) {
    this.prices = prices;
    this.symbols = symbols;
  }

  boolean areMany() {
    return symbols >= LEAST_SYMBOLS;
  }

  /** Takes in an array if its length suggests a row for each symbol. A wrong guess costs time. */
  void consider(StateArray array) {
    long width = areMany() && array.length() % symbols == 0 ? array.length() / symbols : 0;
    int count = arrays.length;
    if (width > 0 && width <= MOST_ROW_WORDS && count < MOST_ARRAYS) {
      arrays = Arrays.copyOf(arrays, count + 1);
      rowWords = Arrays.copyOf(rowWords, count + 1);
      arrays[count] = array;
      rowWords[count] = (int) width;
    }
  }

  void addUsedByTicks(List<Object> used) {
    used.addAll(List.of(this, arrays, rowWords));
  }

  /** Fetches the rows for some entries of a block. */
  void touch(long[] words, int first, int end, Prefetcher prefetcher) {
    long read = 0;
    for (int at = first; at < end; at += Backlog.ENTRY_WORDS) {
      read += prices.touch(Backlog.symbol(words, at));
    }
    prefetcher.keep(read);
    for (int i = 0; i < arrays.length; i++) {
      StateArray array = arrays[i];
      long width = rowWords[i];
      for (int at = array.mayBeBusy() ? first : end; at < end; at += Backlog.ENTRY_WORDS) {
        array.touch(Backlog.symbol(words, at) * width, prefetcher);
      }
    }
  }
}
