package dev.twinlane.feed.book;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.BookNews;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rebuilds each symbol's order book from its events, and turns changes at the top to ticks. */
public final class Books {
  /** The most ticks of one symbol in {@link #startOver}. */
  public static final int TICKS_TO_START_OVER = 3;

  /** How many events may be {@linkplain #expect expected} at once. */
  public static final int MOST_EXPECTED = 64;

  private static final long REPEAT_NS = 2_000_000_000;

  /** One symbol's two sides. */
  public record Book(TopOfBook top, Ladder bids, Ladder asks) {
    public int symbol() {
      return top.symbol;
    }

    int number() {
      return bids.number / 2;
    }

    public Ladder ladder(Side side) {
      return side == Side.BUY ? bids : asks;
    }
  }

  private final TickSink sink;
  private final Map<String, Book> books = new HashMap<>();

  /** By their numbers: each book's bids, and then its asks. */
  private Ladder[] ladders = new Ladder[2];

  private int ladderCount;
  private final long[] expectedIds = new long[2 * MOST_EXPECTED];
  private final int[] expectedSlots = new int[2 * MOST_EXPECTED];
  private int expectedEnd;

  /** Keeps the compiler from dropping the reads of {@link #fetchExpected}. */
  long fetched;

  private final List<Book> listed = new ArrayList<>();
  private final LiveOrders orders = new LiveOrders();
  private long timeNs;
  private long nextTurnNs = Long.MAX_VALUE;

  public Books(TickSink sink) {
    this.sink = sink;
  }

  public TickSink sink() {
    return sink;
  }

  /** Returns whether the file was one of orders, as ITCH and LOBSTER are. */
  public boolean isUsed() {
    return !books.isEmpty();
  }

  /**
   * Has the symbols take turns to repeat their status and levels. The turns follow from the events'
   * times alone.
   */
  public void repeatForLateReaders() {
    nextTurnNs = 0;
  }

  /** Sets the time of the events that follow. */
  public void advanceTo(long newTimeNs) {
    MalformedException.check(newTimeNs >= timeNs, "the time goes backwards");
    long formerNs = timeNs;
    timeNs = newTimeNs;
    if (timeNs >= nextTurnNs && !listed.isEmpty()) {
      long turnNs = REPEAT_NS / listed.size();
      long last = timeNs / turnNs;
      for (long turn = Math.max(formerNs / turnNs, last - listed.size()); turn < last; turn++) {
        repeat(listed.get((int) (turn % listed.size())));
      }
      nextTurnNs = (last + 1) * turnNs;
    }
  }

  /** Replaces whatever a reader has from other books. */
  public void startOver() {
    for (Book book : listed) {
      if (book.bids.shown != null) {
        sink.onNews(timeNs, book.symbol(), BookNews.LEVELS_VOID, 0, 0);
      }
      book.top.repeatQuotes(timeNs);
    }
  }

  private void repeat(Book book) {
    if (book.bids.shown != null && book.asks.shown != null) {
      sink.onNews(timeNs, book.symbol(), BookNews.LEVELS_BEGIN, 0, 0);
      book.bids.shown.repeat(timeNs);
      book.asks.shown.repeat(timeNs);
      sink.onNews(timeNs, book.symbol(), BookNews.LEVELS_END, 0, 0);
    }
    book.top.tellStatus(timeNs);
  }

  public Book book(String symbol) {
    return books.computeIfAbsent(symbol, name -> newBook(sink.number(name)));
  }

  private Book newBook(int symbol) {
    TopOfBook top = new TopOfBook(symbol, sink);
    Book book = new Book(top, newLadder(top, TickKind.BID), newLadder(top, TickKind.ASK));
    if (symbol != TickSink.UNLISTED) {
      listed.add(book);
      repeat(book);
    }
    return book;
  }

  private Ladder newLadder(TopOfBook top, TickKind kind) {
    Ladder ladder = new Ladder(top, kind, ladderCount);
    ladder.shown = sink.wantsDepth(top.symbol) ? new ShownLevels(ladder, sink) : null;
    if (ladderCount == ladders.length) {
      ladders = Arrays.copyOf(ladders, 2 * ladderCount);
    }
    ladders[ladderCount++] = ladder;
    return ladder;
  }

  Ladder ladder(int book, boolean bids) {
    return ladders[2 * book + (bids ? 0 : 1)];
  }

  TopOfBook top(int book) {
    return ladder(book, true).top;
  }

  public void add(long id, Ladder ladder, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "an order has no price or no size");
    if (ladder.symbol == TickSink.UNLISTED) {
      return;
    }
    if (!orders.add(id, ladder.number, price, size)) {
      throw new MalformedException("order " + id + " is added twice");
    }
    ladder.change(price, size);
    publish(ladder);
  }

  /**
   * Takes shares off an order. Here and below, an order from before the events began is ignored.
   */
  public void cancel(long id, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      cancel(id, slot, size);
    }
  }

  public void delete(long id) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      cancel(id, slot, orders.size(slot));
    }
  }

  /** Swaps an order for a new one on the same side, with no tick for the moment in between. */
  public void replace(long id, long newId, long price, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      Ladder ladder = ladders[orders.ladder(slot)];
      ladder.change(orders.price(slot), -orders.size(slot));
      orders.reduce(slot, orders.size(slot));
      try {
        add(newId, ladder, price, size);
      } catch (MalformedException e) {
        // A live feed goes on, so what is shown must still follow from the orders.
        publish(ladder);
        throw e;
      }
    }
  }

  /** Trades shares of an order at {@code price}, or at its own price if that is 0. */
  public void execute(long id, long price, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      trade(ladders[orders.ladder(slot)].symbol, price == 0 ? orders.price(slot) : price, size);
      cancel(id, slot, size);
    }
  }

  public void trade(int symbol, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "a trade has no price or no size");
    sink.onTick(timeNs, symbol, TickKind.TRADE, price, (double) size);
  }

  /**
   * Forgets the orders better than {@code price}, and those at it too if {@code inclusive}. Returns
   * how many levels they made.
   */
  public int dropThrough(Ladder ladder, long price, boolean inclusive) {
    int levels = 0;
    for (; ladder.reaches(price, inclusive); levels++) {
      long best = ladder.bestPrice();
      orders.removeAll(ladder.number, best);
      ladder.change(best, -ladder.bestSize());
    }
    publish(ladder);
    return levels;
  }

  /** Notes that an event is about to name an order, and perhaps to add one. */
  void expect(long id, long newId) {
    expectedIds[expectedEnd++] = id;
    expectedIds[expectedEnd++] = newId;
  }

  /** Reads the expected orders and their ladders, and those books whose numbers are not -1. */
  void fetchExpected(long[] bookNumbers, int count) {
    long sum = orders.fetch(expectedIds, expectedEnd, expectedSlots);
    for (int i = 0; i < expectedEnd && ladderCount > 0; i += 2) {
      sum += ladders[orders.ladder(expectedSlots[i])].fetch();
    }
    for (int i = 0; i < count; i++) {
      int book = (int) bookNumbers[i];
      sum += book < 0 ? 0 : ladder(book, true).fetch() + ladder(book, false).fetch();
    }
    fetched = sum;
    expectedEnd = 0;
  }

  public int liveOrders() {
    return orders.count();
  }

  /**
   * Returns the halts of the first {@code symbols} books, which hold all orders, and the orders.
   */
  public byte[] save(int symbols, boolean withOrders) {
    ByteBuffer out =
        ByteBuffer.allocate(symbols + (withOrders ? orders.count() * LiveOrders.SAVED_BYTES : 0));
    for (int i = 0; i < symbols; i++) {
      out.put((byte) top(i).halts);
    }
    if (withOrders) {
      orders.save(out);
    }
    return out.array();
  }

  /** Takes what {@link #save} gave, into empty books that were made in the same order. */
  public void restore(int symbols, byte[] saved) {
    ByteBuffer in = ByteBuffer.wrap(saved);
    for (int i = 0; i < symbols; i++) {
      top(i).halts = in.get();
    }
    while (in.hasRemaining()) {
      add(
          in.getLong(),
          ladders[in.getInt()],
          Integer.toUnsignedLong(in.getInt()),
          Integer.toUnsignedLong(in.getInt()));
    }
  }

  private void cancel(long id, int slot, long size) {
    if (size > orders.size(slot)) {
      throw new MalformedException(
          "order " + id + " has " + orders.size(slot) + " shares, not " + size);
    }
    if (size > 0) {
      Ladder ladder = ladders[orders.ladder(slot)];
      ladder.change(orders.price(slot), -size);
      orders.reduce(slot, size);
      publish(ladder);
    }
  }

  private void publish(Ladder ladder) {
    if (ladder.shown != null) {
      ladder.shown.update(timeNs);
    }
    if (ladder.bestMoved) {
      ladder.bestMoved = false;
      ladder.top.set(timeNs, ladder.kind, ladder.bestPrice(), (double) ladder.bestSize());
    }
  }
}
