package dev.twinlane.gateway.data;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.data.LastTrades.Trade;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * FIX 4.4 market data. It asks for each symbol's top of book and trades, and reads snapshots and
 * incremental refreshes in any mix. A venue is taken to show only the top until it shows more.
 */
public final class FixMarketData implements MarketData {
  private static final int NO_RELATED_SYM = 146;
  private static final int REQUEST_ID = 262;
  private static final int SUBSCRIPTION_TYPE = 263;
  private static final int MARKET_DEPTH = 264;
  private static final int UPDATE_TYPE = 265;
  private static final int NO_ENTRY_TYPES = 267;
  private static final int NO_ENTRIES = 268;
  private static final int REJECT_REASON = 281;
  private static final char SNAPSHOT_AND_UPDATES = '1';
  private static final char UNSUBSCRIBE = '2';
  private static final char INCREMENTAL = '1';

  private final Consumer<String> alarms;
  private final Map<Integer, Book> bookByNumber = new TreeMap<>();
  private final Set<Book> unasked = new LinkedHashSet<>();
  private final Map<TickerKey, Book> books = new HashMap<>();
  private final Map<String, Book> bookByRequest = new HashMap<>();
  private final Map<String, BookSide> sideById = new HashMap<>();
  private final TickerKey sought = new TickerKey();
  private final DataEntry entry = new DataEntry();
  private final List<BookSide> untold = new ArrayList<>();
  private final Habits habits = new Habits();

  /** By ticker, the request under which the venue serves it. */
  private final Map<String, String> subscriptions = new HashMap<>();

  private final Set<String> endedRequests = new HashSet<>();
  private final Map<Long, String> requestByNumber = new HashMap<>();
  private String lastRequest = "";

  private static final class Book {
    final int number;
    final BookSide bids;
    final BookSide offers;
    Instrument instrument;

    final LastTrades trades = new LastTrades();
    boolean awaitsSnapshot = true;

    Book(int number, Instrument instrument, Map<String, BookSide> sideById, Habits habits) {
      this.instrument = instrument;
      this.number = number;
      bids = new BookSide(number, instrument.pricing(), TickKind.BID, sideById, habits);
      offers = new BookSide(number, instrument.pricing(), TickKind.ASK, sideById, habits);
    }

    @Nullable BookSide side(char type) {
      return type == DataEntry.BID ? bids : type == DataEntry.OFFER ? offers : null;
    }
  }

  /** {@code alarms} hears of the refusals that do not end the connection. */
  public FixMarketData(List<Instrument> symbols, Consumer<String> alarms) {
    this.alarms = alarms;
    for (int number = 0; number < symbols.size(); number++) {
      list(number, symbols.get(number));
    }
  }

  @Override
  public void list(int symbol, Instrument instrument) {
    Book book =
        bookByNumber.computeIfAbsent(symbol, any -> new Book(symbol, instrument, sideById, habits));
    boolean followed =
        books.remove(sought.set(book.instrument.name()), book)
            && book.instrument.name().equals(instrument.name());
    book.instrument = instrument;
    bookByRequest.put(requestId(book), book);
    if (instrument.lineage().delisted()) {
      unasked.remove(book);
      return;
    }
    // The configuration may have gained the ticker too, under another number.
    unasked.remove(books.put(new TickerKey().set(instrument.name()), book));
    if (!followed) {
      unasked.add(book);
    }
  }

  /** Each symbol has a request of its own, as many venues demand, and so a refusal names it. */
  @Override
  public Iterator<FixWriter> requests() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !unasked.isEmpty();
      }

      @Override
      public FixWriter next() {
        Book book = unasked.iterator().next();
        String ticker = book.instrument.name();
        // A ticker that is listed again would otherwise be served twice.
        String former = subscriptions.remove(ticker);
        if (former != null) {
          endedRequests.add(former);
          return request(former, UNSUBSCRIBE, ticker);
        }
        unasked.remove(book);
        book.awaitsSnapshot = true;
        book.bids.clear();
        book.offers.clear();
        subscriptions.put(ticker, requestId(book));
        return request(requestId(book), SNAPSHOT_AND_UPDATES, ticker);
      }
    };
  }

  @Override
  public void onRequestSent(long number) {
    requestByNumber.put(number, lastRequest);
  }

  @Override
  public boolean survives(FIXMessage reject, TickSink ticks) {
    String number = text(reject, Tags.REF_SEQ_NUM);
    String byNumber = number.isEmpty() ? null : requestByNumber.get(FixValues.whole(number));
    return survives(
        reject, byNumber != null ? byNumber : text(reject, Tags.BUSINESS_REJECT_REF_ID), ticks);
  }

  @Override
  public void retell(long timeNs, TickSink ticks) {
    for (Book book : bookByNumber.values()) {
      book.bids.retell(timeNs, ticks);
      book.offers.retell(timeNs, ticks);
    }
  }

  @Override
  public void decode(FIXMessage message, TickSink ticks) {
    Fields fields = new Fields(message);
    if (!endedRequests.isEmpty() && endedRequests.contains(text(message, REQUEST_ID))) {
      return;
    }
    if (fields.is(Tags.MSG_TYPE, "X")) {
      onRefresh(message, FixValues.timestampNs(fields.value(Tags.SENDING_TIME)), ticks);
    } else if (fields.is(Tags.MSG_TYPE, "W")) {
      onSnapshot(message, FixValues.timestampNs(fields.value(Tags.SENDING_TIME)), ticks);
    } else if (fields.is(Tags.MSG_TYPE, "Y")
        && !survives(message, text(message, REQUEST_ID), ticks)) {
      throw new MalformedException(refusal(message, bookByRequest.get(text(message, REQUEST_ID))));
    }
  }

  private static String requestId(Book book) {
    long revision = book.instrument.lineage().revision();
    return "MD" + book.number + (revision == 0 ? "" : "." + revision);
  }

  private FixWriter request(String id, char type, String ticker) {
    lastRequest = id;
    return new FixWriter('V')
        .add(REQUEST_ID, id)
        .add(SUBSCRIPTION_TYPE, type)
        .add(MARKET_DEPTH, 1)
        .add(UPDATE_TYPE, INCREMENTAL)
        .add(NO_ENTRY_TYPES, 3)
        .add(DataEntry.TYPE, DataEntry.BID)
        .add(DataEntry.TYPE, DataEntry.OFFER)
        .add(DataEntry.TYPE, DataEntry.TRADE)
        .add(NO_RELATED_SYM, 1)
        .add(Tags.SYMBOL, ticker);
  }

  /** An operator's slip, or a contract that has expired, must not cost the others their prices. */
  private boolean survives(FIXMessage refusal, String request, TickSink ticks) {
    Book book = bookByRequest.get(request);
    if (book == null || book.instrument.lineage().revision() == 0) {
      return false;
    }
    alarms.accept(refusal(refusal, book));
    if (subscriptions.remove(book.instrument.name(), request)) {
      long sentNs = FixValues.timestampNs(text(refusal, Tags.SENDING_TIME));
      for (BookSide side : List.of(book.bids, book.offers)) {
        side.clear();
        side.retell(sentNs, ticks);
      }
    }
    return true;
  }

  private static String refusal(FIXMessage message, @Nullable Book book) {
    String code = text(message, REJECT_REASON);
    String words = text(message, Tags.TEXT);
    return "the venue refuses market data"
        + (book == null ? "" : " for " + book.instrument.name())
        + (code.isEmpty() ? "" : ", with MDReqRejReason " + code)
        + (words.isEmpty() ? "" : ": " + words);
  }

  /** Its quotes hold now, however long ago they were made, so they bear the message's time. */
  private void onSnapshot(FIXMessage message, long sentNs, TickSink ticks) {
    Book book = bookOf(message);
    if (book == null) {
      return;
    }
    int first = firstEntry(message);
    boolean onlyTrades = first < message.getFieldCount();
    List<Trade> trades = new ArrayList<>();
    for (int at = first; at < message.getFieldCount(); ) {
      at = entry.read(message, at);
      onlyTrades &= entry.type == DataEntry.TRADE;
      if (entry.type == DataEntry.TRADE) {
        trades.add(tradeOf(book));
      }
    }
    // Some venues report each trade in a snapshot of its own, which says nothing of the quotes.
    book.awaitsSnapshot &= !onlyTrades || (book.bids.isEmpty() && book.offers.isEmpty());
    if (onlyTrades
        && !book.awaitsSnapshot
        && trades.stream()
            .noneMatch(one -> book.trades.isRepeated(one, !habits.sendsTradesAlone))) {
      habits.sendsTradesAlone = true;
      trades.forEach(book.trades::add);
    } else {
      replaceQuotes(book, message, first);
      if (book.bids.crosses(book.offers)) {
        book.offers.tell(sentNs, false, ticks);
      }
      book.bids.tell(sentNs, false, ticks);
      book.offers.tell(sentNs, false, ticks);
      trades = book.trades.onSnapshot(trades);
    }
    // The first snapshot's trades are history.
    if (!book.awaitsSnapshot) {
      trades.forEach(trade -> tellTrade(book, trade, sentNs, ticks));
    }
    book.awaitsSnapshot = false;
  }

  private Trade tradeOf(Book book) {
    long price = entry.price(book.instrument.pricing());
    return new Trade(entry.id, entry.time.toString(), price, entry.size());
  }

  private void replaceQuotes(Book book, FIXMessage message, int first) {
    book.bids.clear();
    book.offers.clear();
    for (int at = first; at < message.getFieldCount(); ) {
      at = entry.read(message, at);
      BookSide side = book.side(entry.type);
      if (side != null) {
        side.add(entry);
      }
    }
  }

  /** A quote that is deleted and replaced within one message is never shown as empty. */
  private void onRefresh(FIXMessage message, long sentNs, TickSink ticks) {
    long timeNs = sentNs;
    untold.clear();
    // An entry that names no symbol is of the one before it.
    Book book = bookOf(message);
    for (int at = firstEntry(message); at < message.getFieldCount(); ) {
      at = entry.read(message, at);
      book = entry.symbol.isEmpty() ? book : books.get(sought.set(entry.symbol));
      BookSide side = sideOf(book);
      timeNs = side == null ? timeNs : entry.quoteTimeNs(sentNs);
      if (side != null && side.isInDepth(entry)) {
        side.applyInDepth(entry);
        untold.add(side);
      } else if (side != null) {
        side.applyToTop(entry);
        if (entry.action == DataEntry.DELETE) {
          untold.add(side);
        } else {
          side.tell(timeNs, true, ticks);
        }
      } else if (book != null && entry.type == DataEntry.EMPTY_BOOK) {
        book.bids.clear();
        book.offers.clear();
        untold.addAll(List.of(book.bids, book.offers));
      } else if (book != null && entry.type == DataEntry.TRADE && entry.action == DataEntry.NEW) {
        Trade trade = tradeOf(book);
        book.trades.add(trade);
        tellTrade(book, trade, entry.timeNs(sentNs), ticks);
      }
    }
    for (BookSide side : untold) {
      side.tell(timeNs, false, ticks);
    }
  }

  private @Nullable BookSide sideOf(@Nullable Book book) {
    BookSide named = book == null ? null : book.side(entry.type);
    boolean isNoQuote =
        entry.type != DataEntry.NO_TYPE
            && entry.type != DataEntry.BID
            && entry.type != DataEntry.OFFER;
    boolean namedInFull = !entry.symbol.isEmpty() && entry.type != DataEntry.NO_TYPE;
    if (namedInFull || isNoQuote || entry.action == DataEntry.NEW) {
      return named;
    }
    // Some venues use an ID once for each symbol, so the symbol's own sides come first.
    for (BookSide side : book == null ? List.<BookSide>of() : List.of(book.bids, book.offers)) {
      if ((named == null || side.equals(named)) && side.holds(entry.knownId())) {
        return side;
      }
    }
    return entry.symbol.isEmpty() ? sideById.getOrDefault(entry.knownId(), named) : null;
  }

  private @Nullable Book bookOf(FIXMessage message) {
    FIXValue symbol = message.valueOf(Tags.SYMBOL);
    return symbol == null
        ? bookByRequest.get(text(message, REQUEST_ID))
        : books.get(sought.set(symbol));
  }

  private static void tellTrade(Book book, Trade trade, long timeNs, TickSink ticks) {
    if (trade.price() > 0 && trade.size() > 0) {
      ticks.onTick(timeNs, TickKind.TRADE, book.number, trade.price(), trade.size());
    }
  }

  /** Returns the field at which the entries start. Each starts with the tag that the first does. */
  private static int firstEntry(FIXMessage message) {
    int first = message.indexOf(NO_ENTRIES) + 1;
    long announced = first == 0 ? 0 : FixValues.whole(message.valueAt(first - 1));
    if (announced == 0) {
      return message.getFieldCount();
    }
    int found = 0;
    for (int at = first; at < message.getFieldCount(); at++) {
      found += message.tagAt(at) == message.tagAt(first) ? 1 : 0;
    }
    if (found != announced) {
      throw new MalformedException(
          "market data announces " + announced + " entries, and has " + found);
    }
    return first;
  }

  private static String text(FIXMessage message, int tag) {
    return Objects.toString(message.valueOf(tag), "");
  }
}
