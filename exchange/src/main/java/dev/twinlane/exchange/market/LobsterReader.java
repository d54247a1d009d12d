package dev.twinlane.exchange.market;

import dev.twinlane.api.Side;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Reads a LOBSTER message file: time, event type, order ID, size, price and side, for one symbol.
 *
 * <p>Such a file covers only the best levels, so an order may be deleted while it is out of sight.
 * A level is therefore dropped when a new order or a trade shows that it can no longer be there.
 */
final class LobsterReader {
  private static final CSVFormat FORMAT =
      CSVFormat.DEFAULT.builder().setIgnoreSurroundingSpaces(true).setTrim(true).get();
  private static final int COLUMNS = 6;
  private static final int DELIMITER_SEARCH_CHARS = 256;
  private static final Pattern HEADER =
      Pattern.compile(
          "(?i)[^,]*time[^,]*,[^,]*(type|event)[^,]*,[^,]*id,size,price,(direction|side),*");
  private static final Pattern SECONDS = Pattern.compile("\\d{1,5}(\\.\\d{1,20})?");
  private static final Pattern WHOLE = Pattern.compile("[-+]?\\d{1,18}");
  private static final long DAY_NS = 86_400_000_000_000L;
  private static final int ADD = 1;
  private static final int CANCEL = 2;
  private static final int DELETE = 3;
  private static final int EXECUTE = 4;
  private static final int HALT = 7;

  private final Books books;
  private final String symbol;

  LobsterReader(Books books, String symbol) {
    this.books = books;
    this.symbol = symbol;
  }

  /** Reads to the end, or throws {@link MalformedException} naming the line. */
  void read(Reader in) throws IOException {
    BufferedReader text = new BufferedReader(in);
    CSVParser parser = FORMAT.builder().setDelimiter(delimiter(text)).get().parse(text);
    try {
      boolean first = true;
      for (CSVRecord row : parser) {
        if (row.stream().allMatch(String::isEmpty)) {
          continue;
        }
        if (!first || !HEADER.matcher(String.join(",", row)).matches()) {
          onRow(row);
        }
        first = false;
      }
    } catch (MalformedException e) {
      throw new MalformedException("line " + parser.getCurrentLineNumber() + ": " + e.getMessage());
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new MalformedException("line " + parser.getCurrentLineNumber() + ": a stray quote");
      }
      throw e.getCause();
    }
  }

  /** Returns the first comma, semicolon or tab: spreadsheets save with any of them. */
  private static char delimiter(BufferedReader text) throws IOException {
    text.mark(DELIMITER_SEARCH_CHARS);
    int found = ',';
    for (int i = 0; i < DELIMITER_SEARCH_CHARS; i++) {
      int next = text.read();
      if (next == ',' || next == ';' || next == '\t') {
        found = next;
        break;
      }
    }
    text.reset();
    return (char) found;
  }

  private void onRow(CSVRecord row) {
    if (row.size() < COLUMNS) {
      throw new MalformedException(
          "neither ITCH 5.0 nor a LOBSTER message, which has 6 columns (time, type,"
              + " order ID, size, price, side); found "
              + row.size());
    }
    books.advanceTo(timeNs(row.get(0)));
    int type = (int) whole(row.get(1), "event type", ADD, HALT);
    if (type == HALT) {
      return;
    }
    long id = whole(row.get(2), "order ID", -1, Long.MAX_VALUE);
    long size = whole(row.get(3), "size", 1, Ticks.MAX_SIZE);
    long price = whole(row.get(4), "price (in 1/10,000 dollar)", 1, Ticks.MAX_PRICE);
    long direction = whole(row.get(5), "side", -1, 1);
    MalformedException.check(direction != 0, "the side is 0; it must be 1 (buy) or -1 (sell)");
    Side side = direction == 1 ? Side.BUY : Side.SELL;
    switch (type) {
      case ADD -> {
        books.ladder(symbol, side.opposite()).dropThrough(price, true);
        books.add(id, books.ladder(symbol, side), price, size);
      }
      case CANCEL -> books.cancel(id, size);
      case DELETE -> books.delete(id);
      case EXECUTE -> {
        books.ladder(symbol, side).dropThrough(price, false);
        books.trade(symbol, price, size);
        books.cancel(id, size);
      }
      default -> books.trade(symbol, price, size); // a hidden execution, or a cross
    }
  }

  private static long timeNs(String text) {
    long timeNs =
        SECONDS.matcher(text).matches() ? new BigDecimal(text).movePointRight(9).longValue() : -1;
    if (timeNs < 0 || timeNs >= DAY_NS) {
      throw refuse("time", text, "seconds since midnight, such as 34200.004241176");
    }
    return timeNs;
  }

  private static long whole(String text, String column, long least, long most) {
    long value = WHOLE.matcher(text).matches() ? Long.parseLong(text) : Long.MIN_VALUE;
    if (value < least || value > most) {
      throw refuse(column, text, "a whole number from " + least + " to " + most);
    }
    return value;
  }

  private static MalformedException refuse(String column, String text, String wanted) {
    String shown = text.substring(0, Math.min(text.length(), 40)).replaceAll("[^ -~]", "?");
    return new MalformedException(
        "the " + column + " is '" + shown + "'; in a LOBSTER message it is " + wanted);
  }
}
