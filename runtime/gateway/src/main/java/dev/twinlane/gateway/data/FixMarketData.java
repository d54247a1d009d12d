package dev.twinlane.gateway.data;

import com.paritytrading.philadelphia.FIXMessage;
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
 * incremental refreshes in any mix. Where those can be read in two ways, it asks for a snapshot.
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
  private static final char SNAPSHOT = '0';
  private static final char SNAPSHOT_AND_UPDATES = '1';
  private static final char UNSUBSCRIBE = '2';
  private static final char INCREMENTAL = '1';

  /** The ID of a request for a snapshot alone begins so. */
  private static final String QUESTION = "SNAP";

  /** The ID of a subscription begins so, and goes on with the symbol's number. */
  private static final String PLAIN = "MD";

  private static final int MOST_NUMBER_DIGITS = 5;

  private final Consumer<String> alarms;

  /** By number, the books that no operator has changed since they were configured. */
  private final @Nullable Book[] plainBooks;

  private final Map<Integer, Book> bookByNumber = new TreeMap<>();
  private final Set<Book> unasked = new LinkedHashSet<>();
  private final Directory directory;
  private final Map<String, Book> bookByRequest = new HashMap<>();
  private final Map<String, BookSide> sideById = new HashMap<>();
  private final DataEntry entry = new DataEntry();
  private final List<BookSide> untold = new ArrayList<>();
  private final Habits habits = new Habits();
  private final Teller teller = new Teller(this::canAsk, this::onUnreadable);

  /** By ticker, the request under which the venue serves it. */
  private final Map<String, String> subscriptions = new HashMap<>();

  private final Set<String> endedRequests = new HashSet<>();
  private final Map<Long, String> requestByNumber = new HashMap<>();
  private String lastRequest = "";

  /** The requests for a snapshot alone that have had no answer. */
  private final Map<String, Book> bookByQuestion = new HashMap<>();

  private final Map<Long, String> questionByNumber = new HashMap<>();
  private long questions;

  private final Refusals refusals = new Refusals();
  private final Consumer<Book> askAgain = this::askAgain;

  /** {@code alarms} hears of data that cannot be used, and of refusals that end no connection. */
  public FixMarketData(List<Instrument> symbols, Consumer<String> alarms) {
    this.alarms = alarms;
    directory = new Directory(alarms);
    plainBooks = new Book[symbols.size()];
    for (int number = 0; number < symbols.size(); number++) {
      list(number, symbols.get(number));
    }
  }

  @Override
  public void list(int symbol, Instrument instrument) {
    Book book =
        bookByNumber.computeIfAbsent(
            symbol, any -> new Book(symbol, instrument, sideById, habits, teller));
    boolean followed = directory.drop(book) && book.instrument.name().equals(instrument.name());
    followed &= !refusals.endWait(book);
    book.instrument = instrument;
    bookByRequest.put(requestId(book), book);
    if (symbol < plainBooks.length) {
      plainBooks[symbol] = instrument.lineage().revision() == 0 ? book : null;
    }
    if (instrument.lineage().delisted()) {
      unasked.remove(book);
      return;
    }
    // The configuration may have gained the ticker too, under another number.
    unasked.remove(directory.follow(book));
    if (!followed) {
      unasked.add(book);
    }
  }

  @Override
  public void askForFullBooks() {
    habits.fullBooks = true;
  }

  private boolean canAsk(Book book) {
    return habits.sendsSnapshots
        && !habits.cutsSnapshots
        && subscriptions.containsKey(book.instrument.name());
  }

  private void onUnreadable(Book book) {
    alarms.accept(
        "no snapshot says whether a quote of "
            + book.instrument.name()
            + " replaces the last or lies behind it. Such quotes show as empty until the venue's"
            + " refreshes tell. If those hold more than the top of the book, set full_book = true");
  }

  /** Each symbol has a request of its own, as many venues demand, and so a refusal names it. */
  @Override
  public Iterator<FixWriter> requests() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !unasked.isEmpty() || !teller.toAsk().isEmpty();
      }

      @Override
      public FixWriter next() {
        Book doubted = teller.toAsk().poll();
        if (doubted != null) {
          forgetQuestion(doubted.question);
          String id = QUESTION + ++questions;
          doubted.question = id;
          bookByQuestion.put(id, doubted);
          return request(id, SNAPSHOT, doubted.instrument.name());
        }
        Book book = unasked.iterator().next();
        String ticker = book.instrument.name();
        // A symbol that is renamed, or a ticker that is listed again, would be served twice.
        boolean stillAsked = book.equals(bookByRequest.get(subscriptions.get(book.askedAs)));
        String ended = stillAsked ? book.askedAs : ticker;
        String former = subscriptions.remove(ended);
        if (former != null) {
          endedRequests.add(former);
          Book served = bookByRequest.get(former);
          if (served != null && served.number < plainBooks.length) {
            plainBooks[served.number] = null;
          }
          return request(former, UNSUBSCRIBE, ended);
        }
        book.askedAs = ticker;
        directory.forgetSpelling(book);
        unasked.remove(book);
        book.awaitsSnapshot = true;
        book.clear();
        if (habits.fullBooks) {
          book.onDepth();
        }
        subscriptions.put(ticker, requestId(book));
        return request(requestId(book), SNAPSHOT_AND_UPDATES, ticker);
      }
    };
  }

  @Override
  public void onRequestSent(long number) {
    (lastRequest.startsWith(QUESTION) ? questionByNumber : requestByNumber)
        .put(number, lastRequest);
  }

  @Override
  public boolean survives(FIXMessage reject, TickSink ticks) {
    String number = text(reject, Tags.REF_SEQ_NUM);
    long sent = number.isEmpty() ? 0 : FixValues.whole(number);
    String byNumber = requestByNumber.getOrDefault(sent, questionByNumber.get(sent));
    teller.begin(ticks);
    boolean survives =
        survives(reject, byNumber != null ? byNumber : text(reject, Tags.BUSINESS_REJECT_REF_ID));
    teller.end();
    return survives;
  }

  @Override
  public boolean holdsTicks() {
    return teller.holdsTicks();
  }

  @Override
  public void onTime(long nowNs, long patienceNs, TickSink ticks) {
    refusals.onTime(nowNs, askAgain);
    teller.begin(ticks);
    teller.onTime(nowNs, patienceNs);
    teller.end();
  }

  private void askAgain(Book book) {
    if (directory.isFollowed(book)) {
      unasked.add(book);
    }
  }

  @Override
  public boolean takeMissedTicks() {
    return refusals.takeMissedTicks();
  }

  @Override
  public void retell(long timeNs, TickSink ticks) {
    teller.begin(ticks);
    for (Book book : bookByNumber.values()) {
      if (directory.isFollowed(book)) {
        book.bids.retell(timeNs);
        book.offers.retell(timeNs);
      }
    }
    teller.end();
  }

  @Override
  public void decode(FIXMessage message, TickSink ticks) {
    Fields fields = new Fields(message);
    Book plain = fields.is(Tags.MSG_TYPE, "X") ? bookOfPlainRequest(message) : null;
    if (plain != null) {
      teller.begin(ticks);
      onRefresh(message, plain, sentNs(fields));
      teller.end();
      return;
    }
    String request = text(message, REQUEST_ID);
    if (endedRequests.contains(request)) {
      return;
    }
    teller.begin(ticks);
    if (request.startsWith(QUESTION) && !fields.is(Tags.MSG_TYPE, "Y")) {
      Book book = fields.is(Tags.MSG_TYPE, "W") ? forgetQuestion(request) : null;
      if (book != null && directory.isFollowed(book) && teller.onSnapshot(book)) {
        // Its trades are passed over, since the subscription gives them.
        book.onAnswer(
            entriesOf(book.bids, DataEntry.BID, message),
            entriesOf(book.offers, DataEntry.OFFER, message),
            sentNs(fields));
      }
    } else if (fields.is(Tags.MSG_TYPE, "X")) {
      onRefresh(message, bookByRequest.get(request), sentNs(fields));
    } else if (fields.is(Tags.MSG_TYPE, "W")) {
      onSnapshot(message, bookByRequest.get(request), sentNs(fields));
    } else if (fields.is(Tags.MSG_TYPE, "Y") && !survives(message, request)) {
      throw new MalformedException(refusal(message, bookByRequest.get(request)));
    }
    teller.end();
  }

  /**
   * Finds the book of a request for a symbol as the settings list it, with no string and no hash.
   * Nearly all refreshes name such a request. It returns null for any other.
   */
  private @Nullable Book bookOfPlainRequest(FIXMessage message) {
    CharSequence id = message.valueOf(REQUEST_ID);
    int length = id == null ? 0 : id.length() - PLAIN.length();
    if (id == null || length < 1 || length > MOST_NUMBER_DIGITS) {
      return null;
    }
    int number = 0;
    for (int i = 0; i < id.length(); i++) {
      int digit = id.charAt(i) - '0';
      if (i < PLAIN.length() ? id.charAt(i) != PLAIN.charAt(i) : digit < 0 || digit > 9) {
        return null;
      }
      number = i < PLAIN.length() ? 0 : 10 * number + digit;
    }
    return number < plainBooks.length ? plainBooks[number] : null;
  }

  private static long sentNs(Fields message) {
    return FixValues.timestampNs(message.value(Tags.SENDING_TIME));
  }

  private @Nullable Book forgetQuestion(String id) {
    questionByNumber.values().remove(id);
    return bookByQuestion.remove(id);
  }

  private static String requestId(Book book) {
    long revision = book.instrument.lineage().revision();
    return PLAIN + book.number + (revision == 0 ? "" : "." + revision);
  }

  private FixWriter request(String id, char type, String ticker) {
    lastRequest = id;
    return new FixWriter('V')
        .add(REQUEST_ID, id)
        .add(SUBSCRIPTION_TYPE, type)
        .add(MARKET_DEPTH, habits.fullBooks ? 0 : 1)
        .add(UPDATE_TYPE, INCREMENTAL)
        .add(NO_ENTRY_TYPES, 3)
        .add(DataEntry.TYPE, DataEntry.BID)
        .add(DataEntry.TYPE, DataEntry.OFFER)
        .add(DataEntry.TYPE, DataEntry.TRADE)
        .add(NO_RELATED_SYM, 1)
        .add(Tags.SYMBOL, ticker);
  }

  /**
   * An operator's slip, or a contract that has expired, must not cost the others their prices. A
   * connection that serves no symbol ends, so that the status says why and another way is tried.
   */
  private boolean survives(FIXMessage refusal, String request) {
    if (request.startsWith(QUESTION)) {
      forgetQuestion(request);
      teller.giveUp();
      return true;
    }
    Book book = bookByRequest.get(request);
    if (book == null) {
      return false;
    }
    boolean wasServed = subscriptions.remove(book.instrument.name(), request);
    if (wasServed && subscriptions.isEmpty() && unasked.isEmpty()) {
      return false;
    }
    alarms.accept(refusal(refusal, book));
    if (wasServed) {
      refusals.add(book);
      book.awaitsSnapshot = true;
      long sentNs = FixValues.timestampNs(text(refusal, Tags.SENDING_TIME));
      for (BookSide side : List.of(book.bids, book.offers)) {
        side.clear();
        side.retell(sentNs);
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
  private void onSnapshot(FIXMessage message, @Nullable Book asked, long sentNs) {
    Book book = bookOf(message, asked, message.getFieldCount(), true);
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
      askIfEmptied(book);
    } else {
      habits.showsLastTrade |= !onlyTrades && !trades.isEmpty();
      teller.onSnapshot(book);
      book.replace(
          entriesOf(book.bids, DataEntry.BID, message),
          entriesOf(book.offers, DataEntry.OFFER, message),
          sentNs);
      trades = book.trades.onSnapshot(trades);
    }
    // The first snapshot's trades are history.
    if (!book.awaitsSnapshot) {
      trades.forEach(trade -> tellTrade(book, trade, sentNs));
    }
    book.awaitsSnapshot = false;
  }

  private Trade tradeOf(Book book) {
    long price = entry.price(book.instrument.pricing());
    return new Trade(entry.id, entry.time.toString(), price, entry.size(), entry.isRegularTrade());
  }

  /** Others show their last trade in each snapshot, and so alone once no quote is left. */
  private void askIfEmptied(Book book) {
    int sides = (book.bids.isEmpty() ? 0 : 1) + (book.offers.isEmpty() ? 0 : 1);
    if (!habits.quotesOutlastTrades && (sides == 1 || (sides == 2 && habits.showsLastTrade))) {
      book.mayBeEmptied = true;
      teller.ask(book);
    }
  }

  private Entries entriesOf(BookSide side, char type, FIXMessage snapshot) {
    Entries entries = side.newSnapshot();
    for (int at = firstEntry(snapshot); at < snapshot.getFieldCount(); ) {
      at = entry.read(snapshot, at);
      if (entry.type == type) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** A quote that is deleted and replaced within one message is never shown as empty. */
  private void onRefresh(FIXMessage message, @Nullable Book asked, long sentNs) {
    long timeNs = sentNs;
    untold.clear();
    int first = firstEntry(message);
    // An entry that names no symbol is of the one before it.
    Book book = bookOf(message, asked, first, false);
    for (int at = first; at < message.getFieldCount(); ) {
      at = entry.read(message, at);
      book =
          entry.symbol.isEmpty()
              ? bookReferredTo(book)
              : directory.find(asked, entry.symbol, entry.suffix, false);
      BookSide side = sideOf(book);
      timeNs = side == null ? timeNs : entry.quoteTimeNs(sentNs);
      if (side != null) {
        book = side.book;
        if (side.apply(entry) && entry.action != DataEntry.DELETE && !book.wouldCross(side)) {
          side.tell(timeNs, true);
        } else {
          untold.add(side);
        }
      } else if (book != null && entry.type == DataEntry.EMPTY_BOOK) {
        book.clear();
        untold.addAll(List.of(book.bids, book.offers));
      } else if (book != null
          && entry.type == DataEntry.TRADE
          && entry.action != DataEntry.DELETE) {
        onTrade(book, sentNs);
      }
    }
    for (BookSide side : untold) {
      side.book.tellWithoutCrossing(side, timeNs);
    }
  }

  /**
   * A change that names a trade corrects an earlier one, whose price is old. One that names none is
   * from a venue that keeps a single entry for the last trade.
   */
  private void onTrade(Book book, long sentNs) {
    if (entry.action == DataEntry.NEW || entry.knownId().isEmpty()) {
      Trade trade =
          entry.action == DataEntry.NEW ? tradeOf(book) : book.trades.completed(tradeOf(book));
      book.trades.add(trade);
      tellTrade(book, trade, entry.timeNs(sentNs));
      return;
    }
    book.trades.add(tradeOf(book));
    if (!habits.correctsTrades) {
      habits.correctsTrades = true;
      alarms.accept(
          "the venue changed its trade "
              + entry.knownId()
              + " of "
              + book.instrument.name()
              + ". Such a change is taken for a correction, and gives no tick");
    }
  }

  /** Some venues use an ID once for each symbol, so the book of the entry before comes first. */
  private @Nullable Book bookReferredTo(@Nullable Book last) {
    String id = entry.formerId;
    if (entry.action != DataEntry.NEW
        || id.isEmpty()
        || (last != null && (last.bids.holds(id) || last.offers.holds(id)))) {
      return last;
    }
    BookSide side = sideById.get(id);
    return side == null ? last : side.book;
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

  /** Returns the book that a message names, which for one with an ID must be before {@code end}. */
  private @Nullable Book bookOf(FIXMessage message, @Nullable Book asked, int end, boolean alone) {
    int symbol = message.indexOf(DataEntry.SYMBOL);
    int suffix = message.indexOf(DataEntry.SUFFIX);
    if (symbol < 0 || (symbol >= end && asked != null)) {
      return asked != null && directory.isFollowed(asked) ? asked : null;
    }
    return directory.find(
        asked,
        message.valueAt(symbol),
        suffix == symbol + 1 || (suffix >= 0 && suffix < end) ? message.valueAt(suffix) : "",
        alone);
  }

  private void tellTrade(Book book, Trade trade, long timeNs) {
    if (trade.regular() && trade.price() > 0 && trade.size() > 0) {
      teller.tell(book.lastTrade, timeNs, trade.price(), trade.size(), true);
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
