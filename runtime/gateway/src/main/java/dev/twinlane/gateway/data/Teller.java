package dev.twinlane.gateway.data;

import dev.twinlane.api.TickKind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Passes ticks on in their order. While a quote is in doubt, it and all later ticks wait for the
 * snapshot that decides it.
 */
final class Teller {
  private static final long ASK_AGAIN_NS = 5_000_000_000L;

  private final Predicate<Book> canAsk;
  private final Consumer<Book> onFirstHidden;
  private final ArrayDeque<Tick> waiting = new ArrayDeque<>();
  private final Set<Book> doubted = new LinkedHashSet<>();
  private final ArrayDeque<Book> toAsk = new ArrayDeque<>();
  private final Map<Book, Long> askedNs = new HashMap<>();

  /** The books for whose snapshots ticks wait, each with the time of its doubt. */
  private final Map<Book, Long> awaited = new LinkedHashMap<>();

  /** The books that have shown a side as empty, because the venue's style is not known. */
  private final Set<Book> hidden = new LinkedHashSet<>();

  private MarketData.TickSink sink = MarketData.TickSink.NOBODY;
  private boolean venueAnswers = true;
  private long nowNs;
  private long lastTickNs;

  /** The last tick of one kind for one symbol. */
  static final class Quote {
    private final TickKind kind;
    private final int symbol;
    private long price = DataEntry.ABSENT;
    private long size;

    Quote(TickKind kind, int symbol) {
      this.kind = kind;
      this.symbol = symbol;
    }

    boolean wasTold() {
      return price != DataEntry.ABSENT;
    }
  }

  /** A tick that waits. */
  static final class Tick {
    private final Quote quote;
    private final long timeNs;
    private long price;
    private long size;
    private boolean always;
    private boolean inDoubt = true;

    private Tick(Quote quote, long timeNs, long price, long size, boolean always) {
      this.quote = quote;
      this.timeNs = timeNs;
      this.price = price;
      this.size = size;
      this.always = always;
    }

    boolean shows(long otherPrice, long otherSize) {
      return price == otherPrice && size == otherSize;
    }

    void release() {
      inDoubt = false;
    }

    void releaseAs(long truePrice, long trueSize) {
      always &= size == 0 || shows(truePrice, trueSize);
      price = truePrice;
      size = trueSize;
      release();
    }
  }

  Teller(Predicate<Book> canAsk, Consumer<Book> onFirstHidden) {
    this.onFirstHidden = onFirstHidden;
    this.canAsk = canAsk;
  }

  /** Sets who hears the ticks from now on. */
  void begin(MarketData.TickSink ticks) {
    sink = ticks;
  }

  /** Tells a tick if it differs from the last of its kind, or {@code always}. */
  void tell(Quote quote, long timeNs, long price, long size, boolean always) {
    lastTickNs = timeNs;
    if (waiting.isEmpty()) {
      pass(quote, timeNs, price, size, always);
    } else {
      hold(quote, timeNs, price, size, always).release();
    }
  }

  Tick hold(Quote quote, long timeNs, long price, long size, boolean always) {
    lastTickNs = timeNs;
    Tick tick = new Tick(quote, timeNs, price, size, always);
    waiting.add(tick);
    return tick;
  }

  boolean holdsTicks() {
    return !waiting.isEmpty();
  }

  void onDoubt(Book book) {
    doubted.add(book);
  }

  void onHidden(Book book) {
    if (hidden.isEmpty()) {
      onFirstHidden.accept(book);
    }
    hidden.add(book);
  }

  boolean hasHidden() {
    return !hidden.isEmpty();
  }

  /** Has a snapshot asked for unless one is under way, and returns whether one can be expected. */
  boolean ask(Book book) {
    if (!canAsk.test(book)) {
      return false;
    } else if (!askedNs.containsKey(book) || nowNs - askedNs.get(book) > ASK_AGAIN_NS) {
      askedNs.put(book, nowNs);
      toAsk.add(book);
    }
    return venueAnswers;
  }

  /** Returns the books whose snapshots are still to be asked for, from which the caller takes. */
  ArrayDeque<Book> toAsk() {
    return toAsk;
  }

  /** Notes a whole snapshot, and returns whether one had been asked for. */
  boolean onSnapshot(Book book) {
    awaited.remove(book);
    boolean asked = askedNs.remove(book) != null;
    venueAnswers |= asked;
    return asked;
  }

  /** Waits for no snapshot until one comes after all. */
  void giveUp() {
    venueAnswers = false;
    List.copyOf(awaited.keySet()).forEach(Book::decideWithoutSnapshot);
    awaited.clear();
  }

  void onTime(long newNowNs, long patienceNs) {
    nowNs = newNowNs;
    if (!awaited.isEmpty() && nowNs - awaited.values().iterator().next() > patienceNs) {
      giveUp();
    }
  }

  /** Ends a message: asks about its doubts, and passes on the ticks that need wait no longer. */
  void end() {
    askAboutDoubts();
    if (!hidden.isEmpty() && hidden.iterator().next().isOfKnownStyle()) {
      long timeNs = lastTickNs;
      hidden.forEach(book -> book.tell(timeNs));
      hidden.clear();
      askAboutDoubts();
    }
    while (!waiting.isEmpty() && !waiting.element().inDoubt) {
      Tick tick = waiting.remove();
      pass(tick.quote, tick.timeNs, tick.price, tick.size, tick.always);
    }
  }

  private void askAboutDoubts() {
    if (!doubted.isEmpty()) {
      doubted.stream().filter(Book::needsSnapshot).forEach(this::await);
      doubted.clear();
    }
  }

  private void await(Book book) {
    if (ask(book)) {
      awaited.putIfAbsent(book, nowNs);
    } else {
      book.decideWithoutSnapshot();
    }
  }

  private void pass(Quote quote, long timeNs, long price, long size, boolean always) {
    if (always || price != quote.price || size != quote.size) {
      quote.price = price;
      quote.size = size;
      sink.onTick(timeNs, quote.kind, quote.symbol, price, size);
    }
  }
}
