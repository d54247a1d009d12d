package dev.twinlane.feed.book;

import dev.twinlane.api.Depth;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.BookNews;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** Rebuilds each symbol's order book from its events, and turns changes at the top to ticks. */
public final class Books {
  /** The most ticks of one symbol in {@link #startOver}. */
  public static final int TICKS_TO_START_OVER = 3;

  /** The most ticks in which one symbol repeats its levels and its status. */
  public static final int MOST_REPEATED = 2 * Depth.LEVELS + 3;

  /** How many events may be {@linkplain #fetch fetched} for at once. */
  public static final int MOST_EXPECTED = 64;

  /** The bit beside a symbol's saved halts that says that its status is unknown. */
  private static final byte STATUS_UNKNOWN = 1 << 6;

  /** The bit that says that the books lack the orders from before a loss, and allow for that. */
  private static final byte PARTIAL = 1 << 5;

  private static final int RING_SLOTS_A_SYMBOL = 256;
  private static final int LEAST_RING_SLOTS = 1 << 16;
  private static final int MOST_RING_SLOTS = 1 << 21;

  /** A ladder's tag, unless its book {@linkplain #bypassTop bypasses its top}: then its symbol. */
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

  /** Keeps the compiler from dropping the reads of {@link #fetch}. */
  long fetched;

  private final List<Book> listed = new ArrayList<>();
  private final LiveOrders orders;

  /** Null while the books are whole. */
  private @Nullable Unseen unseen;

  private boolean hiddenTradesProve;
  private long timeNs;
  private long nextTurnNs = Long.MAX_VALUE;

  public Books(TickSink sink) {
    this(sink, 0);
  }

  /** Makes books that are quickest if they get about so many symbols. */
  public Books(TickSink sink, int symbols) {
    this.sink = sink;
    int slots =
        Math.max(LEAST_RING_SLOTS, Math.min(MOST_RING_SLOTS, RING_SLOTS_A_SYMBOL * symbols));
    orders = new LiveOrders(BitUtil.findNextPositivePowerOfTwo(slots));
  }

  /**
   * Returns how many ticks one message can bring about, as the first after a pause or a loss does.
   */
  public static int mostTicksAtOnce(int symbols, int withDepth) {
    return symbols * (TICKS_TO_START_OVER + 1) + withDepth * MOST_REPEATED;
  }

  /** Has the books reason as those of an earlier release do, so that both give the same ticks. */
  public void takeHiddenTradesForProof(boolean proof) {
    hiddenTradesProve = proof;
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
    if (timeNs >= nextTurnNs) {
      takeTurnsSince(formerNs);
    }
  }

  private void takeTurnsSince(long formerNs) {
    if (!listed.isEmpty()) {
      long turnNs = REPEAT_NS / listed.size();
      long last = timeNs / turnNs;
      for (long turn = Math.max(formerNs / turnNs, last - listed.size()); turn < last; turn++) {
        repeat(listed.get((int) (turn % listed.size())), sink);
      }
      nextTurnNs = (last + 1) * turnNs;
    }
  }

  /** Gives one tick for each symbol. */
  public void tellStatuses() {
    listed.forEach(book -> book.top.tellStatus(timeNs, sink));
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

  /** Gives a symbol's status and levels to another sink. */
  public void repeat(int symbol, TickSink to) {
    repeat(listed.get(symbol), to);
  }

  private void repeat(Book book, TickSink to) {
    if (book.bids.shown != null && book.asks.shown != null && unseen == null) {
      to.onNews(timeNs, book.symbol(), BookNews.LEVELS_BEGIN, 0, 0);
      book.bids.shown.repeat(timeNs, to);
      book.asks.shown.repeat(timeNs, to);
      to.onNews(timeNs, book.symbol(), BookNews.LEVELS_END, 0, 0);
    }
    book.top.tellStatus(timeNs, to);
  }

  public Book book(String symbol) {
    return books.computeIfAbsent(symbol, name -> newBook(sink.number(name)));
  }

  private Book newBook(int symbol) {
    TopOfBook top = new TopOfBook(symbol, sink);
    Book book = new Book(top, newLadder(symbol), newLadder(symbol));
    setTags(tops.size(), THROUGH_TOP);
    tops.add(top);
    if (symbol != TickSink.UNLISTED) {
      listed.add(book);
      repeat(book, sink);
    }
    return book;
  }

  private Ladder newLadder(int symbol) {
    Ladder ladder = ladders.add(symbol);
    ladder.shown = sink.wantsDepth(symbol) ? new ShownLevels(ladders, ladder, sink) : null;
    return ladder;
  }

  /** Returns a book's top, through which its ticks go from now on. */
  TopOfBook top(int book) {
    TopOfBook top = tops.get(book);
    if (ladders.tag(2 * book) != THROUGH_TOP) {
      setTags(book, THROUGH_TOP);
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
    if (tops.get(book).halts == 0 && ladders.get(2 * book).shown == null && unseen == null) {
      setTags(book, tops.get(book).symbol);
    }
  }

  private void setTags(int book, int tag) {
    ladders.setTag(2 * book, tag);
    ladders.setTag(2 * book + 1, tag);
  }

  int symbol(int book) {
    return symbolOfLadder(2 * book);
  }

  private int symbolOfLadder(int ladder) {
    int tag = ladders.tag(ladder);
    return tag != THROUGH_TOP ? tag : tops.get(ladder / 2).symbol;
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
    if (symbolOfLadder(ladder) == TickSink.UNLISTED) {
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
    if (orders.find(id)) {
      reduce(id, size);
    } else {
      reduceStray(id, size);
    }
  }

  public void delete(long id) {
    if (orders.find(id)) {
      reduce(id, orders.size());
    } else {
      reduceStray(id, Long.MAX_VALUE);
    }
  }

  /** Swaps an order for a new one on the same side, with no tick for the moment in between. */
  public void replace(long id, long newId, long price, long size) {
    if (orders.find(id)) {
      int ladder = orders.ladder();
      long bestPrice = ladders.bestPrice(ladder);
      long bestSize = ladders.bestSize(ladder);
      long formerPrice = orders.price();
      long formerSize = orders.size();
      orders.reduce(formerSize);
      try {
        enter(newId, ladder, price, size);
      } finally {
        // Taking the old order off last spares the search for a new best level.
        ladders.change(ladder, formerPrice, -formerSize);
        // A live feed goes on after a bad message, so what is shown must follow from the orders.
        publish(
            ladder, bestPrice != ladders.bestPrice(ladder) || bestSize != ladders.bestSize(ladder));
      }
    }
  }

  /** Likewise, for a message that bears its symbol's locate code. */
  void replace(int locate, long id, long newId, long price, long size) {
    if (unseen == null || orders.find(id)) {
      replace(id, newId, price, size);
      return;
    }
    int book = unseen.book(locate);
    if (book == Unseen.AMBIGUOUS) {
      unseen.remove(id);
      unseen.forgetHorizons().forEach(ladder -> publish(ladder, true));
    } else if (book >= 0) {
      MalformedException.check(price > 0 && size > 0, "an order has no price or no size");
      unseen.remove(id);
      unseen.add(new Unseen.Stray(newId, book, price, size));
      // Only a book that is trading cannot be crossed.
      if (unseen.hasHorizon(2 * book) && tops.get(book).halts == 0) {
        long ask = ladders.bestPrice(2 * book + 1);
        placeStrays(unseen, book, ladders.bestPrice(2 * book), ask == 0 ? Long.MAX_VALUE : ask);
      }
      publishBoth(book);
    }
  }

  /** Notes which book a locate code stands for. */
  void onLocate(int locate, int book) {
    if (unseen != null) {
      unseen.onLocate(locate, symbol(book) == TickSink.UNLISTED ? TickSink.UNLISTED : book);
    }
  }

  private void placeStrays(Unseen lacking, int book, long bidsUpTo, long asksFrom) {
    for (Unseen.Stray stray : lacking.straysBeyond(book, bidsUpTo, asksFrom)) {
      if (!orders.find(stray.id())) {
        lacking.remove(stray.id());
        enter(
            stray.id(),
            2 * book + (stray.price() <= bidsUpTo ? 0 : 1),
            stray.price(),
            stray.size());
      }
    }
  }

  private void reduceStray(long id, long size) {
    Unseen.Stray stray = takeFromStray(id, size);
    if (stray != null) {
      publishBoth(stray.book());
    }
  }

  private Unseen.@Nullable Stray takeFromStray(long id, long size) {
    if (unseen == null) {
      return null;
    }
    Unseen.Stray stray = unseen.remove(id);
    if (stray != null && stray.size() > size) {
      unseen.add(new Unseen.Stray(id, stray.book(), stray.price(), stray.size() - size));
    }
    return stray;
  }

  /** Trades shares of an order at {@code price}, or at its own price if that is 0. */
  public void execute(long id, long price, long size) {
    if (orders.find(id)) {
      int ladder = orders.ladder();
      long ownPrice = orders.price();
      trade(symbolOfLadder(ladder), price == 0 ? ownPrice : price, size);
      reduce(id, size);
      if (unseen != null && price == 0) {
        unseen.prove(ladder, ownPrice);
        onMatch(ladder / 2, ownPrice);
      }
      return;
    }
    Unseen.Stray stray = size == 0 ? null : takeFromStray(id, size);
    if (stray != null) {
      trade(symbol(stray.book()), price == 0 ? stray.price() : price, size);
      publishBoth(stray.book());
    }
  }

  public void trade(int symbol, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "a trade has no price or no size");
    sink.onTick(timeNs, symbol, TickKind.TRADE, price, (double) size);
  }

  /**
   * A hidden trade proves nothing of the book. Orders at the midpoint may trade only with each
   * other, while a shown odd lot has a better price.
   */
  void onHiddenTrade(int book, long price, long size) {
    trade(symbol(book), price, size);
    if (hiddenTradesProve) {
      onMatch(book, price);
    }
  }

  /** Notes a trade of continuous matching, which any better bid or ask would have had first. */
  private void onMatch(int book, long price) {
    if (unseen != null && symbol(book) != TickSink.UNLISTED) {
      unseen.prove(2 * book, price + 1);
      unseen.prove(2 * book + 1, price - 1);
      placeStrays(unseen, book, price - 1, price + 1);
      publishBoth(book);
    }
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

  /**
   * Brings orders and ladders into the cache.
   *
   * @param ids in pairs, of an old and a new order
   * @param likely for each event, its ladder if it adds an order
   */
  void fetch(long[] ids, int[] likely, int events) {
    fetched = orders.fetch(ids, 2 * events, likely) + ladders.fetch(likely, events);
  }

  public int liveOrders() {
    return orders.count() + (unseen == null ? 0 : unseen.strays());
  }

  /** Returns the halts of the first {@code symbols} books, which hold all orders. */
  public byte[] saveHalts(int symbols) {
    byte[] saved = new byte[symbols];
    for (int i = 0; i < symbols; i++) {
      int flags = (tops.get(i).statusUnknown ? STATUS_UNKNOWN : 0) | (unseen == null ? 0 : PARTIAL);
      saved[i] = (byte) (tops.get(i).halts | flags);
    }
    return saved;
  }

  /** Begins a copy of those halts and the orders. */
  public BooksCopy copy(int symbols) {
    ByteBuffer head = ByteBuffer.allocate(symbols + (unseen == null ? 0 : unseen.savedBytes()));
    head.put(saveHalts(symbols));
    if (unseen != null) {
      unseen.save(head);
    }
    return new BooksCopy(head, orders);
  }

  /** Marks saved books as ones that show only what they can prove, and returns those. */
  public static byte[] markPartial(int symbols, byte[] saved) {
    for (int i = 0; i < symbols; i++) {
      saved[i] |= PARTIAL;
    }
    return saved;
  }

  /** Marks every status in saved books as unknown, and returns those. */
  public static byte[] markStatusesUnknown(int symbols, byte[] saved) {
    for (int i = 0; i < symbols; i++) {
      saved[i] |= STATUS_UNKNOWN;
    }
    return saved;
  }

  /** Takes the start of a {@link #copy}, into empty books that were made in the same order. */
  public void restoreHalts(int symbols, ByteBuffer in) {
    unseen = symbols > 0 && (in.get(in.position()) & PARTIAL) != 0 ? new Unseen(symbols) : null;
    for (int i = 0; i < symbols; i++) {
      int flags = in.get();
      tops.get(i).halts = flags & ~(STATUS_UNKNOWN | PARTIAL);
      tops.get(i).statusUnknown = (flags & STATUS_UNKNOWN) != 0;
    }
  }

  /** Takes all the whole records of a copy that a buffer has. */
  public void restoreOrders(ByteBuffer in) {
    long[] ids = new long[2 * MOST_EXPECTED];
    int[] likely = new int[MOST_EXPECTED];
    while (in.remaining() >= LiveOrders.SAVED_BYTES) {
      int records = Math.min(MOST_EXPECTED, in.remaining() / LiveOrders.SAVED_BYTES);
      for (int i = 0, at = in.position(); i < records; i++, at += LiveOrders.SAVED_BYTES) {
        ids[2 * i] = in.getLong(at);
        ids[2 * i + 1] = in.getLong(at);
        likely[i] = Math.max(0, in.getInt(at + Long.BYTES));
      }
      fetch(ids, likely, records);
      restore(in, records);
    }
  }

  private void restore(ByteBuffer in, int records) {
    for (int i = 0; i < records; i++) {
      long id = in.getLong();
      int ladder = in.getInt();
      long price = Integer.toUnsignedLong(in.getInt());
      long size = Integer.toUnsignedLong(in.getInt());
      if (unseen != null && ladder < 0) {
        unseen.restore(id, ladder, price, size);
      } else {
        enter(id, ladder, price, size);
      }
    }
  }

  /** Brings what is shown into line with restored orders. */
  public void showAll() {
    for (Book book : listed) {
      top(book.number());
      publishBoth(book.number());
    }
  }

  private void publishBoth(int book) {
    publishThroughTop(ladders.get(2 * book));
    publishThroughTop(ladders.get(2 * book + 1));
  }

  /** Takes shares off the order that was just found. */
  private void reduce(long id, long size) {
    if (size > orders.size()) {
      throw new MalformedException(
          "order " + id + " has " + orders.size() + " shares, not " + size);
    }
    if (size > 0) {
      int ladder = orders.ladder();
      boolean bestMoved = ladders.change(ladder, orders.price(), -size);
      orders.reduce(size);
      publish(ladder, bestMoved);
    }
  }

  private void publish(int ladder, boolean bestMoved) {
    int symbol = ladders.tag(ladder);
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
    if (unseen != null) {
      size = size > 0 && unseen.isExact(ladder.number, price) ? size : 0;
    } else if (ladder.shown != null) {
      ladder.shown.update(timeNs);
    }
    tops.get(ladder.number / 2).set(timeNs, ladder.kind, price, (double) size);
  }
}
