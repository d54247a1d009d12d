package dev.twinlane.exchange;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * All that a tick reads or writes of its symbol, side by side, since a large market's prices fit no
 * cache. A slot is that of {@link Ledger#slot}.
 */
final class Tops {
  private static final int QUOTE_PRICE = 0;
  private static final int QUOTE_SIZE = 1;
  private static final int BEST_RANK = 2;

  /** Only a symbol's first slot has it. */
  private static final int LAST_TRADE = 3;

  private static final int SLOT_WORDS = 4;
  private static final int SYMBOL_WORDS = 2 * SLOT_WORDS;

  private long[] words = {};

  /** Keeps the compiler from dropping the reads of {@link #fetch}. */
  @SuppressWarnings("unused")
  private long fetched;

  void makeRoom(int symbols) {
    int before = words.length / SLOT_WORDS;
    words = Arrays.copyOf(words, symbols * SYMBOL_WORDS);
    for (int slot = before; slot < 2 * symbols; slot++) {
      setBestRank(slot, Long.MIN_VALUE);
    }
  }

  /** Reads what some ticks of a run will need. In a loop this short the cache misses overlap. */
  void fetch(DirectBuffer run, int from, int to) {
    long[] all = words;
    long sum = 0;
    for (int i = from; i < to; i++) {
      int at = Ticks.symbol(run.getLong(Ticks.at(0, i))) * SYMBOL_WORDS;
      sum += all[at] + all[at + SLOT_WORDS + BEST_RANK];
    }
    fetched = sum;
  }

  long quotePrice(int slot) {
    return words[slot * SLOT_WORDS + QUOTE_PRICE];
  }

  long quoteSize(int slot) {
    return words[slot * SLOT_WORDS + QUOTE_SIZE];
  }

  void setQuote(int slot, long price, long size) {
    words[slot * SLOT_WORDS + QUOTE_PRICE] = price;
    words[slot * SLOT_WORDS + QUOTE_SIZE] = size;
  }

  void emptyQuotes() {
    clear(QUOTE_SIZE);
  }

  /** Returns whether the best order on one side of a symbol would trade at {@code price}. */
  boolean reaches(int symbol, Side side, long price) {
    return words[Ledger.slot(symbol, side) * SLOT_WORDS + BEST_RANK] >= side.sign() * price;
  }

  /** Takes the {@link RestingOrder#rank} of the best order, or the lowest number if none rests. */
  void setBestRank(int slot, long rank) {
    words[slot * SLOT_WORDS + BEST_RANK] = rank;
  }

  long lastTrade(int symbol) {
    return words[symbol * SYMBOL_WORDS + LAST_TRADE];
  }

  /** Notes a trade, and returns whether it is the symbol's first of the day. */
  boolean trade(int symbol, long price) {
    boolean first = lastTrade(symbol) == 0;
    words[symbol * SYMBOL_WORDS + LAST_TRADE] = price;
    return first;
  }

  void forgetTrades() {
    clear(LAST_TRADE);
  }

  private void clear(int field) {
    for (int at = field; at < words.length; at += SLOT_WORDS) {
      words[at] = 0;
    }
  }
}
