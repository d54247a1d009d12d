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

  /** The bit beside a symbol's saved halts that says that its status is unknown. */
  private static final byte STATUS_UNKNOWN = 1 << 6;

  private static final int THROUGH_TOP = Integer.MIN_VALUE;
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

  /** Takes one side of a symbol. */
  public interface QuoteVisitor {
    void visit(int symbol, TickKind kind, long price, long size);
  }

  private final TickSink sink;
  private final Map<String, Book> books = new HashMap<>();

  private final List<TopOfBook> tops = new ArrayList<>();
  private final Ladders ladders = new Ladders();

  /** For each book, its symbol while it {@linkplain #bypassTop bypasses its top}. */
  private int[] bypassing = new int[1];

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
      top(book.number()).repeatQuotes(timeNs);
      bypassTop(book.number());
    }
  }

  /** Gives the quotes that are shown, with no tick. */
  public void forEachQuote(QuoteVisitor visitor) {
    for (Book book : listed) {
      top(book.number()).forEachQuote(visitor);
      bypassTop(book.number());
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
    Book book = new Book(top, newLadder(symbol), newLadder(symbol));
    if (tops.size() == bypassing.length) {
      bypassing = Arrays.copyOf(bypassing, 2 * tops.size());
    }
    bypassing[tops.size()] = THROUGH_TOP;
    tops.add(top);
    if (symbol != TickSink.UNLISTED) {
      listed.add(book);
      repeat(book);
    }
    return book;
  }

  private Ladder newLadder(int symbol) {
    Ladder ladder = ladders.add(symbol);
    ladder.shown = sink.wantsDepth(symbol) ? new ShownLevels(ladder, sink) : null;
    return ladder;
  }

  /** Returns a book's top, through which its ticks go from now on. */
  TopOfBook top(int book) {
    TopOfBook top = tops.get(book);
    if (bypassing[book] != THROUGH_TOP) {
      bypassing[book] = THROUGH_TOP;
      for (int ladder = 2 * book; ladder < 2 * book + 2; ladder++) {
        top.assume(
            Ladder.kind(ladder), ladders.bestPrice(ladder), (double) ladders.bestSize(ladder));
      }
    }
    return top;
  }

  /**
   * Has a book that is not halted and shows no depth give its ticks itself, which saves three cache
   * lines for each. Its top may then be reached only by {@link #top}.
   */
  void bypassTop(int book) {
    if (tops.get(book).halts == 0 && ladders.get(2 * book).shown == null) {
      bypassing[book] = tops.get(book).symbol;
    }
  }

  int symbol(int book) {
    return bypassing[book] != THROUGH_TOP ? bypassing[book] : tops.get(book).symbol;
  }

  public void add(long id, Ladder ladder, long price, long size) {
    add(id, ladder.number, price, size);
  }

  void add(long id, int ladder, long price, long size) {
    publish(ladder, enter(id, ladder, price, size));
  }

  /** Returns whether the best level has changed. */
  private boolean enter(long id, int ladder, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "an order has no price or no size");
    if (symbol(ladder / 2) == TickSink.UNLISTED) {
      return false;
    }
    if (!orders.add(id, ladder, price, size)) {
      throw new MalformedException("order " + id + " is added twice");
    }
    return ladders.change(ladder, price, size);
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
      int ladder = orders.ladder(slot);
      long bestPrice = ladders.bestPrice(ladder);
      long bestSize = ladders.bestSize(ladder);
      ladders.change(ladder, orders.price(slot), -orders.size(slot));
      orders.reduce(slot, orders.size(slot));
      try {
        enter(newId, ladder, price, size);
      } finally {
        // A live feed goes on after a bad message, so what is shown must follow from the orders.
        publish(
            ladder, bestPrice != ladders.bestPrice(ladder) || bestSize != ladders.bestSize(ladder));
      }
    }
  }

  /** Trades shares of an order at {@code price}, or at its own price if that is 0. */
  public void execute(long id, long price, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      trade(symbol(orders.ladder(slot) / 2), price == 0 ? orders.price(slot) : price, size);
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
    for (; ladders.reaches(ladder.number, price, inclusive); levels++) {
      long best = ladders.bestPrice(ladder.number);
      orders.removeAll(ladder.number, best);
      ladders.change(ladder.number, best, -ladders.bestSize(ladder.number));
    }
    publish(ladder.number, levels > 0);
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
    for (int i = 0; i < expectedEnd; i += 2) {
      sum += ladders.fetch(orders.ladder(expectedSlots[i]));
    }
    for (int i = 0; i < count; i++) {
      int bids = 2 * (int) Math.max(0, bookNumbers[i]);
      sum += ladders.fetch(bids) + ladders.fetch(bids + 1);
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
      out.put((byte) (tops.get(i).halts | (tops.get(i).statusUnknown ? STATUS_UNKNOWN : 0)));
    }
    if (withOrders) {
      orders.save(out);
    }
    return out.array();
  }

  /** Marks every status in saved books as known or not, and returns those. */
  public static byte[] markStatuses(int symbols, byte[] saved, boolean known) {
    for (int i = 0; i < symbols; i++) {
      saved[i] = (byte) (known ? saved[i] & ~STATUS_UNKNOWN : saved[i] | STATUS_UNKNOWN);
    }
    return saved;
  }

  /** Takes what {@link #save} gave, into empty books that were made in the same order. */
  public void restore(int symbols, byte[] saved) {
    ByteBuffer in = ByteBuffer.wrap(saved);
    for (int i = 0; i < symbols; i++) {
      int flags = in.get();
      tops.get(i).halts = flags & ~STATUS_UNKNOWN;
      tops.get(i).statusUnknown = (flags & STATUS_UNKNOWN) != 0;
    }
    while (in.hasRemaining()) {
      add(
          in.getLong(),
          in.getInt(),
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
      int ladder = orders.ladder(slot);
      boolean bestMoved = ladders.change(ladder, orders.price(slot), -size);
      orders.reduce(slot, size);
      publish(ladder, bestMoved);
    }
  }

  private void publish(int ladder, boolean bestMoved) {
    int symbol = bypassing[ladder / 2];
    if (symbol == THROUGH_TOP) {
      publishThroughTop(ladders.get(ladder));
    } else if (bestMoved) {
      sink.onTick(
          timeNs,
          symbol,
          Ladder.kind(ladder),
          ladders.bestPrice(ladder),
          (double) ladders.bestSize(ladder));
    }
  }

  private void publishThroughTop(Ladder ladder) {
    long price = ladders.bestPrice(ladder.number);
    long size = ladders.bestSize(ladder.number);
    if (ladder.shown != null) {
      ladder.shown.update(timeNs, price, size);
    }
    tops.get(ladder.number / 2).set(timeNs, ladder.kind, price, (double) size);
  }
}
