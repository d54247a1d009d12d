package dev.twinlane.gateway.data;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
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
  private static final char INCREMENTAL = '1';

  private final List<Instrument> symbols;
  private final Map<String, Book> books = new HashMap<>();
  private final Map<String, Book> bookByRequest = new HashMap<>();
  private final Map<String, BookSide> sideById = new HashMap<>();
  private boolean showsDepth;

  private static final class Book {
    final int number;
    final BookSide bids;
    final BookSide offers;

    /** The trades of the last snapshot, which the next may repeat. Null before the first. */
    @Nullable List<List<?>> lastTrades;

    Book(int number, Map<String, BookSide> sideById) {
      this.number = number;
      bids = new BookSide(number, TickKind.BID, sideById);
      offers = new BookSide(number, TickKind.ASK, sideById);
    }

    @Nullable BookSide side(String type) {
      return type.equals(DataEntry.BID) ? bids : type.equals(DataEntry.OFFER) ? offers : null;
    }
  }

  public FixMarketData(List<Instrument> symbols) {
    this.symbols = symbols;
    for (int number = 0; number < symbols.size(); number++) {
      Book book = new Book(number, sideById);
      books.put(symbols.get(number).name(), book);
      bookByRequest.put(requestId(number), book);
    }
  }

  /** Each symbol has a request of its own, as many venues demand, and so a refusal names it. */
  @Override
  public List<FixWriter> requests() {
    return IntStream.range(0, symbols.size()).mapToObj(this::request).toList();
  }

  @Override
  public void decode(FIXMessage message, TickSink ticks) {
    switch (text(message, Tags.MSG_TYPE)) {
      case "W" -> onSnapshot(message, ticks);
      case "X" -> onRefresh(message, ticks);
      case "Y", "j" -> throw refusal(message);
      default -> {}
    }
  }

  private FixWriter request(int number) {
    return new FixWriter('V')
        .add(REQUEST_ID, requestId(number))
        .add(SUBSCRIPTION_TYPE, SNAPSHOT_AND_UPDATES)
        .add(MARKET_DEPTH, 1)
        .add(UPDATE_TYPE, INCREMENTAL)
        .add(NO_ENTRY_TYPES, 3)
        .add(DataEntry.TYPE, DataEntry.BID)
        .add(DataEntry.TYPE, DataEntry.OFFER)
        .add(DataEntry.TYPE, DataEntry.TRADE)
        .add(NO_RELATED_SYM, 1)
        .add(Tags.SYMBOL, symbols.get(number).name());
  }

  private static String requestId(int number) {
    return "MD" + number;
  }

  private MalformedException refusal(FIXMessage message) {
    Book book = bookByRequest.get(text(message, REQUEST_ID));
    String code = text(message, REJECT_REASON);
    String words = text(message, Tags.TEXT);
    return new MalformedException(
        "the venue refuses market data"
            + (book == null ? "" : " for " + symbols.get(book.number).name())
            + (code.isEmpty() ? "" : ", with MDReqRejReason " + code)
            + (words.isEmpty() ? "" : ": " + words));
  }

  /** Its quotes hold now, however long ago they were made, so they bear the message's time. */
  private void onSnapshot(FIXMessage message, TickSink ticks) {
    Book book = bookOf(text(message, Tags.SYMBOL), message);
    if (book == null) {
      return;
    }
    long sentNs = FixValues.timestampNs(text(message, Tags.SENDING_TIME));
    List<DataEntry> entries = entries(message);
    List<DataEntry> trades = entries.stream().filter(e -> e.type.equals(DataEntry.TRADE)).toList();
    if (!entries.isEmpty() && trades.size() == entries.size()) {
      // Some venues report each trade in a snapshot of its own, which says nothing of the quotes.
      trades.forEach(trade -> tellTrade(book, trade, sentNs, ticks));
      return;
    }
    book.bids.clear();
    book.offers.clear();
    for (DataEntry entry : entries) {
      BookSide side = book.side(entry.type);
      if (side != null) {
        side.add(entry);
        showsDepth |= side.depth() > 1;
      }
    }
    book.bids.tell(sentNs, false, ticks);
    book.offers.tell(sentNs, false, ticks);
    // The first snapshot's trades are history.
    for (DataEntry trade : trades) {
      if (book.lastTrades != null && !book.lastTrades.contains(identity(trade))) {
        tellTrade(book, trade, sentNs, ticks);
      }
    }
    book.lastTrades = trades.stream().<List<?>>map(FixMarketData::identity).toList();
  }

  /** A quote that is deleted and replaced within one message is never shown as empty. */
  private void onRefresh(FIXMessage message, TickSink ticks) {
    String sentText = text(message, Tags.SENDING_TIME);
    long sentNs = FixValues.timestampNs(sentText);
    long timeNs = sentNs;
    Set<BookSide> untold = new LinkedHashSet<>();
    // An entry that names no symbol is of the one before it.
    Book book = bookOf(text(message, Tags.SYMBOL), message);
    for (DataEntry entry : entries(message)) {
      book = entry.symbol.isEmpty() ? book : books.get(entry.symbol);
      timeNs = entry.timeNs(sentText, sentNs);
      BookSide side = sideOf(entry, book);
      showsDepth |= side != null && entry.position > 1;
      if (side != null && showsDepth) {
        side.applyInDepth(entry);
        untold.add(side);
      } else if (side != null) {
        side.applyToTop(entry);
        if (entry.action.equals(DataEntry.DELETE)) {
          untold.add(side);
        } else {
          side.tell(timeNs, true, ticks);
        }
      } else if (book != null && entry.type.equals(DataEntry.EMPTY_BOOK)) {
        book.bids.clear();
        book.offers.clear();
        untold.addAll(List.of(book.bids, book.offers));
      } else if (book != null
          && entry.type.equals(DataEntry.TRADE)
          && entry.action.equals(DataEntry.NEW)) {
        tellTrade(book, entry, timeNs, ticks);
      }
    }
    for (BookSide side : untold) {
      side.tell(timeNs, false, ticks);
    }
  }

  private @Nullable BookSide sideOf(DataEntry entry, @Nullable Book book) {
    BookSide named = book == null ? null : book.side(entry.type);
    boolean namedInFull = !entry.symbol.isEmpty() && !entry.type.isEmpty();
    if (namedInFull || entry.action.equals(DataEntry.NEW)) {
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

  private @Nullable Book bookOf(String symbol, FIXMessage message) {
    return symbol.isEmpty() ? bookByRequest.get(text(message, REQUEST_ID)) : books.get(symbol);
  }

  private static void tellTrade(Book book, DataEntry trade, long timeNs, TickSink ticks) {
    if (trade.price > 0 && trade.size > 0) {
      ticks.onTick(timeNs, TickKind.TRADE, book.number, trade.price, trade.size);
    }
  }

  private static List<?> identity(DataEntry trade) {
    return List.of(trade.id, trade.time, trade.price, trade.size);
  }

  /** Each entry starts with the tag that the first does. */
  private static List<DataEntry> entries(FIXMessage message) {
    int countAt = message.indexOf(NO_ENTRIES);
    List<DataEntry> entries = new ArrayList<>();
    long count = countAt < 0 ? 0 : FixValues.whole(message.valueAt(countAt));
    for (int i = countAt + 1; count > 0 && i < message.getFieldCount(); i++) {
      if (message.tagAt(i) == message.tagAt(countAt + 1)) {
        entries.add(new DataEntry());
      }
      entries.get(entries.size() - 1).take(message.tagAt(i), message.valueAt(i));
    }
    if (entries.size() != count) {
      throw new MalformedException(
          "market data announces " + count + " entries, and has " + entries.size());
    }
    return entries;
  }

  private static String text(FIXMessage message, int tag) {
    return Objects.toString(message.valueOf(tag), "");
  }
}
