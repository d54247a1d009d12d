package dev.twinlane.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.feed.book.TopOfBook;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Turns the rows of a file of quotes, trades or both into ticks. */
final class QuoteReader implements TextFile.Table {
  private static final int MAX_SYMBOL_CHARS = 64;

  /** After so long without a row, the market counts as closed. */
  static final long LAPSE_NS = 3600 * Times.SECOND_NS;

  private static final double NO_NEWS = -1;

  /** The kinds of row that change an order book without trading. */
  private static final Set<String> BOOK_ACTIONS =
      Set.of("a", "c", "m", "r", "f", "n", "add", "cancel", "modify", "clear", "delete", "update");

  /** A trade's side is the buyer's or the seller's, so these mark a level of a book. */
  private static final Set<String> BOOK_SIDES = Set.of("a", "ask", "asks", "offer", "bid", "bids");

  /** The kinds of row that quote one side. */
  private static final Map<String, TickKind> SIDES =
      Map.of(
          "bid",
          TickKind.BID,
          "best_bid",
          TickKind.BID,
          "ask",
          TickKind.ASK,
          "best_ask",
          TickKind.ASK,
          "offer",
          TickKind.ASK);

  /** What a row's {@code price} is, by the word in its {@code kind} column. */
  private enum Meaning {
    BID,
    ASK,
    TRADE,
    NOTHING
  }

  private final Layout layout;
  private final int neededWidth;
  private final Numbers numbers;
  private final Times times;
  private final PriceScale prices;
  private final Trades trades;
  private final int[] contractTerms;
  private final boolean oneSideARow;
  private final boolean literal;
  private final boolean firstReading;
  private final TickSink sink;
  private final Consumer<String> notes;
  private final Map<String, Top> tops = new HashMap<>();
  private final Map<String, String> byBareName = new HashMap<>();
  private Top top;
  private long timeNs;
  private boolean hasQuoted;
  private long quotedSinceNs;

  /** Whether the rows have had quotes or a price, but none both. Zeros then fill unused cells. */
  private boolean apart;

  QuoteReader(
      Layout layout,
      Numbers numbers,
      List<List<String>> firstRows,
      FileOptions options,
      String fileSymbol,
      TickSink sink,
      Consumer<String> notes) {
    this.layout = layout;
    this.numbers = numbers;
    this.sink = sink;
    this.notes = notes;
    neededWidth = layout.neededWidth();
    times = new Times(layout, options);
    prices = new PriceScale(options);
    List<List<String>> priced =
        firstRows.stream().filter(row -> isPriced(row, Column.PRICE)).toList();
    literal = options.literal();
    firstReading = options.firstReading();
    apart = !literal && priced.stream().noneMatch(this::isQuoted);
    boolean shownApart = apart && !priced.isEmpty() && firstRows.stream().anyMatch(this::isQuoted);
    trades = new Trades(layout, numbers, firstRows, shownApart, options, notes);
    contractTerms = literal ? new int[0] : layout.contractTerms();
    oneSideARow = !firstReading && hasOneSideARow(firstRows);
    if (oneSideARow) {
      notes.accept("The rows give one side each, so zeros for the other side are no news.");
    }
    // No cell holds a line break at its start, so the first row will look its symbol up.
    top = layout.has(Column.SYMBOL) ? new Top("\n", -1) : new Top("", sink.number(fileSymbol));
    if (!layout.has(Column.SYMBOL)) {
      notes.accept(noteOfNoSymbol(fileSymbol));
    }
    noteIfUnsized(Column.BID, Column.BID_SIZE);
    noteIfUnsized(Column.ASK, Column.ASK_SIZE);
    if (!trades.isSized()) {
      noteIfUnsized(Column.PRICE, Column.SIZE);
    }
  }

  static String noteOfNoSymbol(String fileSymbol) {
    return "No column holds the symbol, so every row is of " + fileSymbol + ".";
  }

  /** Returns whether a symbol more often turns from one side alone to the other than has both. */
  private boolean hasOneSideARow(List<List<String>> rows) {
    Map<String, Boolean> lastWasBid = new HashMap<>();
    int balance = 0;
    for (List<String> row : rows) {
      boolean bid = isPriced(row, Column.BID);
      boolean ask = isPriced(row, Column.ASK);
      boolean zeroed =
          !layout.cell(row, bid ? Column.ASK : Column.BID).isEmpty()
              || !layout.cell(row, bid ? Column.ASK_SIZE : Column.BID_SIZE).isEmpty();
      if (bid && ask) {
        balance--;
      } else if ((bid || ask) && zeroed) {
        balance +=
            Objects.equals(lastWasBid.put(layout.cell(row, Column.SYMBOL), bid), ask) ? 1 : 0;
      }
    }
    return balance > 0;
  }

  private boolean isQuoted(List<String> row) {
    return isPriced(row, Column.BID) || isPriced(row, Column.ASK);
  }

  private void noteIfUnsized(Column price, Column size) {
    if (layout.has(price) && !layout.has(size)) {
      notes.accept("No column holds the " + size.key() + ", so it counts as unlimited.");
    }
  }

  @Override
  public void accept(Row row) {
    if (row.size() < neededWidth || !row.isEmptyFrom(layout.width())) {
      throw new MalformedException(
          "the row has " + row.size() + " cells, but the table has " + layout.width() + " columns");
    }
    long rowNs = times.read(row);
    if (rowNs < timeNs) {
      throw new MalformedException(
          "the time goes backwards. If the clocks were put back here, give "
              + FileOptions.advice("time-zone", "America/New_York")
              + " or the like; if the rows are out of order, sort them by time");
    }
    if (hasQuoted && rowNs - timeNs > LAPSE_NS && !firstReading) {
      lapse();
    }
    timeNs = rowNs;
    if (layout.has(Column.SYMBOL)) {
      findSymbol(row, layout.of(Column.SYMBOL));
    }
    if (!sink.wants(top.book.symbol)) {
      return;
    }
    checkContract(row);
    boolean quoted = isFilled(row, Column.BID) || isFilled(row, Column.ASK);
    if (quoted && isPaddedWithZeros(row)) {
      readPrice(row, false);
      return;
    }
    if (isFilled(row, Column.PRICE)) {
      readPrice(row, quoted);
    } else if (layout.has(Column.PRICE)) {
      if (trades.hasSize(row)) {
        checkUnsized(row, Column.PRICE, Column.SIZE);
      }
      trades.pass(row, top.last);
      if (!quoted && !literal) {
        readWithdrawal(row);
      }
    }
    readQuotes(row);
  }

  @Override
  public void finish(Consumer<String> lastNotes) {
    prices.settle(lastNotes);
    if (hasQuoted) {
      sink.onQuotesHeld(quotedSinceNs, timeNs);
    }
  }

  /** Returns whether a row's quotes are zeros only because the row is a price's. */
  private boolean isPaddedWithZeros(Row row) {
    if (!apart
        || top.pricing.signed()
        || !isFilled(row, Column.PRICE)
        || price(row, Column.PRICE) == 0) {
      return false;
    }
    apart = !isPriced(row, Column.BID) && !isPriced(row, Column.ASK);
    // With no quote to lose, the zeros may as well be true, as before the open.
    boolean padded = apart && !top.book.isEmpty();
    if (padded) {
      notes.accept("The rows give quotes or a trade, so zeros for a trade's quotes are no news.");
    }
    return padded;
  }

  private void lapse() {
    notes.accept("After an hour without a row, as at night, no order fills on the earlier quotes.");
    sink.onQuotesHeld(quotedSinceNs, timeNs);
    sink.onQuotesLapsed(timeNs + LAPSE_NS);
    top.book.lapse();
    tops.values().forEach(other -> other.book.lapse());
    hasQuoted = false;
  }

  private void readQuotes(Row row) {
    double bidSize = quoteSize(row, Column.BID, Column.BID_SIZE);
    double askSize = quoteSize(row, Column.ASK, Column.ASK_SIZE);
    long bid = bidSize > 0 ? price(row, Column.BID) : 0;
    // The ask's price says which side goes first.
    long ask = askSize > 0 || (firstReading && askSize == 0) ? price(row, Column.ASK) : 0;
    boolean hasBid = bidSize != NO_NEWS && !(oneSideARow && bid == 0 && ask > 0);
    boolean hasAsk = askSize != NO_NEWS && !(oneSideARow && ask == 0 && bid > 0);
    if (oneSideARow && hasBid && hasAsk && bid == 0 && ask == 0) {
      // A price with no size says which side has emptied.
      hasBid = isPriced(row, Column.BID) || !isPriced(row, Column.ASK);
      hasAsk = isPriced(row, Column.ASK) || !isPriced(row, Column.BID);
    }
    if (hasBid || hasAsk) {
      noteQuote(row);
    }
    if (hasBid && hasAsk) {
      top.book.set(timeNs, bid, bidSize, ask, askSize);
    } else if (hasBid) {
      top.book.set(timeNs, TickKind.BID, bid, bidSize);
    } else if (hasAsk) {
      top.book.set(timeNs, TickKind.ASK, ask, askSize);
    }
  }

  /** One venue's quote must not replace another's, which may be the better. */
  private void noteQuote(Row row) {
    quotedSinceNs = hasQuoted ? quotedSinceNs : timeNs;
    hasQuoted = true;
    int cell = layout.of(Column.VENUE);
    if (cell == Layout.ABSENT || cell >= row.size() || row.isEmpty(cell)) {
      return;
    }
    if (top.venue.length == 0) {
      top.venue = row.text(cell).toCharArray();
    } else if (!row.holds(cell, top.venue)) {
      throw row.refusal(
          cell,
          "venue",
          "the symbol's earlier quotes are another venue's. Use a file of the best bid and offer, or make each venue a symbol with %s. If each row already has the best of all venues, give %s"
              .formatted(
                  Layout.advice(Column.SUFFIX, "" + (cell + 1)), Layout.advice(Column.VENUE, "")));
    }
  }

  /** A size of 0 empties a side, whatever stands for its price. */
  private double quoteSize(Row row, Column price, Column size) {
    if (isFilled(row, price)) {
      return size(row, size);
    }
    checkUnsized(row, price, size);
    return layout.has(price) && isFilled(row, size) && !firstReading ? 0 : NO_NEWS;
  }

  private boolean isPriced(Row row, Column column) {
    return layout.has(column) && !numbers.isNothing(row.text(layout.of(column)));
  }

  private boolean isPriced(List<String> row, Column column) {
    return !numbers.isNothing(layout.cell(row, column));
  }

  private void findSymbol(Row row, int cell) {
    boolean suffixed = isFilled(row, Column.SUFFIX) && !row.isEmpty(cell);
    if (suffixed || !row.holds(cell, top.spelling)) {
      String symbol = row.text(cell) + (suffixed ? "." + row.text(layout.of(Column.SUFFIX)) : "");
      Top known = tops.get(symbol);
      top =
          known != null
              ? known
              : tops.computeIfAbsent(
                  Normalizer.normalize(symbol, Form.NFC), s -> newTop(s, row, cell));
    }
  }

  /** The prices of two contracts must not pass for one's. */
  private void checkContract(Row row) {
    for (int i = 0; i < contractTerms.length; i++) {
      int cell = contractTerms[i];
      if (cell >= row.size() || row.isEmpty(cell)) {
        continue;
      }
      if (top.terms[i].length == 0) {
        top.terms[i] = row.text(cell).toCharArray();
      } else if (!row.holds(cell, top.terms[i])) {
        throw row.refusal(
            cell,
            Row.printable(layout.heading(cell)),
            "an earlier row of the symbol has another, so these are two instruments. Add it to their names with %s, or name a column that tells all apart with %s. If they are one, give %s"
                .formatted(
                    Layout.advice(Column.SUFFIX, "" + (cell + 1)),
                    Layout.advice(Column.SYMBOL, "HEADING"),
                    Layout.advice(Column.SUFFIX, "")));
      }
    }
  }

  private Top newTop(String symbol, Row row, int cell) {
    if (!symbol.matches("[^\\p{C}\\uFFFD]{1," + MAX_SYMBOL_CHARS + "}")) {
      throw row.refusal(cell, "symbol", "it must be 1 to 64 printable characters, saved as UTF-8");
    }
    String bare = Normalizer.normalize(symbol, Form.NFKC).replaceFirst("\\.$", "");
    String alike = byBareName.putIfAbsent(bare.toUpperCase(Locale.ROOT), symbol);
    if (alike != null) {
      notes.accept("The symbols " + alike + " and " + symbol + " look alike, but count as two.");
    }
    return new Top(symbol, sink.number(symbol));
  }

  private void readPrice(Row row, boolean quoted) {
    Meaning given = layout.has(Column.KIND) ? meaning(row) : trade(row);
    if (given == Meaning.NOTHING) {
      return;
    }
    long price = price(row, Column.PRICE);
    if (given != Meaning.TRADE) {
      noteQuote(row);
      top.book.set(
          timeNs,
          given == Meaning.BID ? TickKind.BID : TickKind.ASK,
          price,
          size(row, Column.SIZE));
      return;
    }
    double size = trades.traded(row, timeNs, price, quoted, top.last);
    if (size > 0 && price == 0) {
      throw row.refusal(layout.of(Column.PRICE), "price", "a trade needs one of 0.0001 or more");
    } else if (size > 0) {
      sink.onTick(timeNs, top.book.symbol, TickKind.TRADE, price, size);
    }
  }

  /** A bid or ask of size 0 needs no price to empty its side. */
  private void readWithdrawal(Row row) {
    if (isFilled(row, Column.KIND) && isFilled(row, Column.SIZE)) {
      TickKind side = SIDES.get(word(row, layout.of(Column.KIND)));
      if (side != null && size(row, Column.SIZE) == 0) {
        top.book.set(timeNs, side, 0, 0);
      }
    }
  }

  private Meaning meaning(Row row) {
    int cell = layout.of(Column.KIND);
    String kind = word(row, cell);
    if (BOOK_ACTIONS.contains(kind)) {
      // With the best bid and ask in each row, the change itself is not needed.
      if (!layout.hasQuotes()) {
        throw row.refusal(cell, "kind", Layout.BOOK_CHANGES);
      }
      return Meaning.NOTHING;
    }
    if (SIDES.containsKey(kind)) {
      return SIDES.get(kind) == TickKind.BID ? Meaning.BID : Meaning.ASK;
    }
    return switch (kind) {
      case "t", "trade", "last", "buy", "sell" -> Meaning.TRADE;
      case "q", "quote" -> Meaning.NOTHING;
      default ->
          throw row.refusal(
              cell,
              "kind",
              "it must be trade, quote, bid or ask. If every price is a trade's, ignore that column with "
                  + Layout.advice(Column.KIND, ""));
    };
  }

  /** With no kind, a price is a trade's, unless another column shows that it is not. */
  private Meaning trade(Row row) {
    int action = layout.action();
    if (action != Layout.ABSENT
        && action < row.size()
        && BOOK_ACTIONS.contains(word(row, action))) {
      throw row.refusal(action, "action", "that is no trade, so the column cannot be ignored");
    }
    int side = layout.of(Column.SIDE);
    if (side != Layout.ABSENT && !layout.hasQuotes() && BOOK_SIDES.contains(word(row, side))) {
      throw row.refusal(
          side,
          "side",
          Layout.BOOK_CHANGES
              + ". If every row is a trade, ignore that column with "
              + Layout.advice(Column.SIDE, ""));
    }
    return Meaning.TRADE;
  }

  private static String word(Row row, int cell) {
    return row.text(cell).toLowerCase(Locale.ROOT);
  }

  private boolean isFilled(Row row, Column column) {
    return layout.has(column) && !row.isEmpty(layout.of(column));
  }

  /** An empty price means no news, unless there is a size beside it. */
  private void checkUnsized(Row row, Column price, Column size) {
    if (layout.has(price) && isFilled(row, size) && size(row, size) > 0) {
      throw row.refusal(layout.of(price), price.key(), "the " + size.key() + " beside it is not");
    }
  }

  private long price(Row row, Column column) {
    int cell = layout.of(column);
    double value =
        top.pricing.signed()
            ? numbers.readSigned(row, cell, column.key())
            : numbers.read(row, cell, column.key());
    return prices.apply(value, top.pricing, row, cell, column.key());
  }

  private double size(Row row, Column column) {
    return layout.has(column)
        ? numbers.read(row, layout.of(column), column.key())
        : TickSink.UNLIMITED;
  }

  /** A symbol as the file spells it, and its last quotes. */
  private final class Top {
    final char[] spelling;
    final TopOfBook book;
    final Pricing pricing;
    final Trades.Last last = new Trades.Last();
    final char[][] terms = new char[contractTerms.length][0];

    char[] venue = {};

    Top(String name, int symbol) {
      spelling = name.toCharArray();
      book = new TopOfBook(symbol, sink);
      pricing = symbol < 0 ? Pricing.USUAL : sink.pricing(symbol);
    }
  }
}
