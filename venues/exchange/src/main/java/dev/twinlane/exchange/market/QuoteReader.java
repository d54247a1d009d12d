package dev.twinlane.exchange.market;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Turns the rows of a file of quotes, trades or both into ticks. */
final class QuoteReader implements Consumer<Row> {
  private static final int MAX_SYMBOL_CHARS = 64;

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
  private final double priceScale;
  private final TickSink sink;
  private final Consumer<String> notes;
  private final Map<String, Top> tops = new HashMap<>();
  private final Map<String, String> byBareName = new HashMap<>();
  private Top top;
  private long timeNs;

  QuoteReader(
      Layout layout,
      Numbers numbers,
      FileOptions options,
      String fileSymbol,
      TickSink sink,
      Consumer<String> notes) {
    this.layout = layout;
    this.numbers = numbers;
    this.sink = sink;
    this.notes = notes;
    neededWidth = layout.neededWidth();
    times = new Times(layout, options.timeFormat());
    priceScale = options.priceScale();
    // No cell holds a line break at its start, so the first row will look its symbol up.
    top = layout.has(Column.SYMBOL) ? new Top("\n", -1) : new Top("", sink.number(fileSymbol));
    if (!layout.has(Column.SYMBOL)) {
      notes.accept("No column holds the symbol, so every row is of " + fileSymbol + ".");
    }
    noteIfUnsized(Column.BID, Column.BID_SIZE);
    noteIfUnsized(Column.ASK, Column.ASK_SIZE);
    noteIfUnsized(Column.PRICE, Column.SIZE);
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
    MalformedException.check(rowNs >= timeNs, "the time goes backwards; sort the rows by time");
    timeNs = rowNs;
    if (layout.has(Column.SYMBOL)) {
      findSymbol(row, layout.of(Column.SYMBOL));
    }
    if (isFilled(row, Column.PRICE)) {
      readPrice(row);
    } else {
      checkUnsized(row, Column.PRICE, Column.SIZE);
    }
    readQuotes(row);
  }

  private void readQuotes(Row row) {
    // Whichever side moves away goes first, so that the quotes are not crossed in between.
    boolean hasAsk = isFilled(row, Column.ASK);
    long ask = hasAsk ? price(row, Column.ASK) : 0;
    boolean askFirst = hasAsk && ask > top.ask.price;
    if (askFirst) {
      quote(top.ask, ask, size(row, Column.ASK_SIZE));
    }
    if (isFilled(row, Column.BID)) {
      quote(top.bid, price(row, Column.BID), size(row, Column.BID_SIZE));
    } else {
      checkUnsized(row, Column.BID, Column.BID_SIZE);
    }
    if (!hasAsk) {
      checkUnsized(row, Column.ASK, Column.ASK_SIZE);
    } else if (!askFirst) {
      quote(top.ask, ask, size(row, Column.ASK_SIZE));
    }
  }

  private void findSymbol(Row row, int cell) {
    if (!row.holds(cell, top.spelling)) {
      String symbol = row.text(cell);
      Top known = tops.get(symbol);
      top =
          known != null
              ? known
              : tops.computeIfAbsent(
                  Normalizer.normalize(symbol, Form.NFC), s -> newTop(s, row, cell));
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

  private void readPrice(Row row) {
    Meaning given = layout.has(Column.KIND) ? meaning(row) : Meaning.TRADE;
    if (given == Meaning.NOTHING) {
      return;
    }
    long price = price(row, Column.PRICE);
    double size = size(row, Column.SIZE);
    if (given != Meaning.TRADE) {
      quote(given == Meaning.BID ? top.bid : top.ask, price, size);
    } else if (size == 0) {
      notes.accept("Trades of size 0 are left out.");
    } else if (price == 0) {
      throw row.refusal(layout.of(Column.PRICE), "price", "a trade needs one of 0.0001 or more");
    } else {
      sink.onTick(timeNs, top.symbol, TickKind.TRADE, price, size);
    }
  }

  private Meaning meaning(Row row) {
    int cell = layout.of(Column.KIND);
    return switch (row.text(cell).toLowerCase(Locale.ROOT)) {
      case "bid", "best_bid" -> Meaning.BID;
      case "ask", "best_ask", "offer" -> Meaning.ASK;
      case "t", "trade", "last", "buy", "sell" -> Meaning.TRADE;
      case "q", "quote" -> Meaning.NOTHING;
      default ->
          throw row.refusal(
              cell,
              "kind",
              "it must be trade, quote, bid or ask, or else ignore that column with "
                  + Layout.advice(Column.KIND, ""));
    };
  }

  private void quote(Quote quote, long price, double size) {
    boolean gone = price == 0 || size == 0;
    if (quote.price != (gone ? 0 : price) || quote.size != (gone ? 0 : size)) {
      quote.price = gone ? 0 : price;
      quote.size = gone ? 0 : size;
      sink.onTick(timeNs, top.symbol, quote.kind, quote.price, quote.size);
    }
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
    double scale = priceScale == 0 ? Prices.UNIT : priceScale * Prices.UNIT;
    double price = numbers.read(row, cell, column.key()) * scale;
    if (price > (double) Ticks.MAX_PRICE) {
      throw row.refusal(
          cell,
          column.key(),
          "prices end near 100,000,000, so scale them, as with "
              + FileOptions.advice("price-scale", "1e-9"));
    }
    if (priceScale == 0 && !Numbers.isWhole(price)) {
      throw row.refusal(
          cell,
          column.key(),
          "prices have 4 decimals, so multiply them, or by 1 to round them, with "
              + FileOptions.advice("price-scale", "10"));
    }
    return Math.round(price);
  }

  private double size(Row row, Column column) {
    return layout.has(column)
        ? numbers.read(row, layout.of(column), column.key())
        : TickSink.UNLIMITED;
  }

  /** A symbol's last quotes. */
  private static final class Top {
    final int symbol;
    final char[] spelling;
    final Quote bid = new Quote(TickKind.BID);
    final Quote ask = new Quote(TickKind.ASK);

    Top(String name, int symbol) {
      this.symbol = symbol;
      spelling = name.toCharArray();
    }
  }

  private static final class Quote {
    final TickKind kind;
    long price;
    double size;

    Quote(TickKind kind) {
      this.kind = kind;
    }
  }
}
