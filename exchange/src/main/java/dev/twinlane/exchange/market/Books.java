package dev.twinlane.exchange.market;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Rebuilds each symbol's order book from a file's events, and turns changes at the top to ticks.
 */
final class Books {
  private final TickSink sink;
  private final Map<String, Book> books = new HashMap<>();
  private final Long2ObjectHashMap<Entry> entries = new Long2ObjectHashMap<>();
  private long timeNs;

  Books(TickSink sink) {
    this.sink = sink;
  }

  /** Sets the time of the events that follow. */
  void advanceTo(long newTimeNs) {
    MalformedException.check(newTimeNs >= timeNs, "the time goes backwards");
    timeNs = newTimeNs;
  }

  Ladder ladder(String symbol, Side side) {
    Book book = books.get(symbol);
    if (book == null) {
      MalformedException.check(books.size() < Ticks.MAX_SYMBOLS, "there are too many symbols");
      book = new Book(new Ladder(symbol, TickKind.BID), new Ladder(symbol, TickKind.ASK));
      books.put(symbol, book);
    }
    return side == Side.BUY ? book.bids : book.asks;
  }

  void add(long id, Ladder ladder, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "an order has no price or no size");
    Level level = ladder.levels.computeIfAbsent(ladder.key(price), key -> new Level(price));
    Entry earlier = entries.put(id, new Entry(ladder, level, size));
    if (earlier != null && !earlier.level.dropped) {
      throw new MalformedException("order " + id + " is added twice");
    }
    level.size += size;
    ladder.publish();
  }

  /** Takes shares off an order. Here and below, an order from before the file began is ignored. */
  void cancel(long id, long size) {
    Entry entry = entries.get(id);
    if (entry != null) {
      reduce(id, entry, size);
      entry.ladder.publish();
    }
  }

  void delete(long id) {
    Entry entry = entries.get(id);
    if (entry != null) {
      cancel(id, entry.size);
    }
  }

  /** Swaps an order for a new one on the same side, with no tick for the moment in between. */
  void replace(long id, long newId, long price, long size) {
    Entry entry = entries.get(id);
    if (entry != null) {
      reduce(id, entry, entry.size);
      add(newId, entry.ladder, price, size);
    }
  }

  /** Trades shares of an order at {@code price}, or at its own price if that is 0. */
  void execute(long id, long price, long size) {
    Entry entry = entries.get(id);
    if (entry != null) {
      trade(entry.ladder.symbol, price == 0 ? entry.level.price : price, size);
      cancel(id, size);
    }
  }

  void trade(String symbol, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "a trade has no price or no size");
    sink.onTick(timeNs, symbol, TickKind.TRADE, price, size);
  }

  int liveOrders() {
    return entries.size();
  }

  private void reduce(long id, Entry entry, long size) {
    if (size > entry.size) {
      throw new MalformedException("order " + id + " has " + entry.size + " shares, not " + size);
    }
    entry.size -= size;
    entry.level.size -= size;
    if (entry.size == 0) {
      entries.remove(id);
    }
    if (entry.level.size == 0 && !entry.level.dropped) {
      entry.ladder.levels.remove(entry.ladder.key(entry.level.price));
    }
  }

  /** One side of one symbol's book. */
  final class Ladder {
    private final String symbol;
    private final TickKind kind;
    private final TreeMap<Long, Level> levels = new TreeMap<>();
    private long shownPrice;
    private long shownSize;

    private Ladder(String symbol, TickKind kind) {
      this.symbol = symbol;
      this.kind = kind;
    }

    /** Forgets the levels better than {@code price}, and that one too if {@code inclusive}. */
    void dropThrough(long price, boolean inclusive) {
      Map<Long, Level> gone = levels.headMap(key(price), inclusive);
      if (!gone.isEmpty()) {
        gone.values().forEach(level -> level.dropped = true);
        gone.clear();
        publish();
      }
    }

    /** Sorts the best price first. */
    private long key(long price) {
      return kind == TickKind.BID ? -price : price;
    }

    private void publish() {
      Map.Entry<Long, Level> best = levels.firstEntry();
      long price = best == null ? 0 : best.getValue().price;
      long size = best == null ? 0 : best.getValue().size;
      if (price != shownPrice || size != shownSize) {
        shownPrice = price;
        shownSize = size;
        sink.onTick(timeNs, symbol, kind, price, size);
      }
    }
  }

  private record Book(Ladder bids, Ladder asks) {}

  private static final class Level {
    final long price;
    long size;
    boolean dropped;

    Level(long price) {
      this.price = price;
    }
  }

  private static final class Entry {
    final Ladder ladder;
    final Level level;
    long size;

    Entry(Ladder ladder, Level level, long size) {
      this.ladder = ladder;
      this.level = level;
      this.size = size;
    }
  }
}
