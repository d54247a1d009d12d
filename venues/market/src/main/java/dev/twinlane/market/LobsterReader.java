package dev.twinlane.market;

import dev.twinlane.api.Side;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.TopOfBook;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a LOBSTER message file: time, event type, order ID, size, price and side, for one symbol.
 *
 * <p>Quotes come from the order book file, if there is one. Without it they are rebuilt from the
 * messages. Those cover only the best levels, so an order may be deleted while it is out of sight.
 * A level is dropped when a new order or a trade shows that it can no longer be there, and a file
 * in which that is common is refused.
 */
final class LobsterReader implements TextFile.Table {
  private static final int COLUMNS = 6;
  private static final Pattern FIRST_ROW =
      Pattern.compile(
          "(?is)(?>[^|]*time)[^|]*\\|(?>[^|]*(type|event))[^|]*\\|[^|]*id\\|size\\|price\\|(direction|side)\\|*"
              + "|[^|]*\\|[1-7](\\.0)?(\\|[^|]*){4}.*");

  /** With fewer digits, a spreadsheet has probably rounded the time. */
  private static final Pattern EXACT_EXPONENT = Pattern.compile("\\d\\.\\d{7,20}[eE]\\+?0?[0-4]");

  private static final int MAX_DIGITS = 18;
  private static final int ADD = 1;
  private static final int CANCEL = 2;
  private static final int DELETE = 3;
  private static final int EXECUTE = 4;
  private static final int CROSS = 6;
  private static final int HALT = 7;

  /** A file's name ends in its number of levels. */
  private static final Pattern SHALLOW_NAME = Pattern.compile(".*_message_[1-9](\\D.*)?");

  // With one vanished level in 1,000 messages, about 3% of the rebuilt quotes are wrong.
  private static final int MESSAGES_PER_VANISHED_LEVEL = 1000;
  private static final int TOLERATED_VANISHED_LEVELS = 10;

  private final Books books;
  private final Books.Book book;
  private final @Nullable LobsterQuotes quotes;
  private final boolean firstReading;
  private long messages;
  private long vanishedLevels;

  LobsterReader(Books books, String fileName, @Nullable LobsterQuotes quotes, FileOptions options) {
    this.books = books;
    this.quotes = quotes;
    firstReading = options.firstReading();
    book = books.book(TextFile.symbolOf(fileName));
    if (quotes == null && !firstReading && SHALLOW_NAME.matcher(fileName).matches()) {
      throw tooShallow("its name gives it fewer than 10 levels");
    }
  }

  /** Returns whether a file's first row is a LOBSTER message, or a header for them. */
  static boolean begins(List<String> cells) {
    return FIRST_ROW.matcher(String.join("|", cells)).matches();
  }

  @Override
  public void accept(Row row) {
    if (row.size() < COLUMNS) {
      throw new MalformedException(
          "a LOBSTER message has 6 columns (time, type, order ID, size, price, side); found "
              + row.size());
    }
    long timeNs = timeNs(row);
    books.advanceTo(timeNs);
    messages++;
    int type = (int) whole(row, 1, "event type", ADD, HALT);
    if (type == HALT && !firstReading) {
      // The price is -1 at the halt, 0 when quoting resumes, and 1 when trading does.
      boolean halted = whole(row, 4, "price of a halt", -1, 1) != 1;
      book.top().setHalted(timeNs, TopOfBook.Halt.REGULATORY, halted);
    }
    if (type != HALT && (type != CROSS || whole(row, 3, "size", 0, Ticks.MAX_SIZE) != 0)) {
      readOrder(row, type, timeNs);
    } else if (quotes != null) {
      quotes.readInto(book.top(), timeNs);
    }
  }

  @Override
  public void finish(Consumer<String> notes) {
    if (quotes != null) {
      quotes.checkEnded();
    } else if (!firstReading
        && vanishedLevels > TOLERATED_VANISHED_LEVELS + messages / MESSAGES_PER_VANISHED_LEVEL) {
      throw tooShallow(vanishedLevels + " of its best levels were deleted out of sight");
    } else {
      notes.accept(
          "No order book file lies beside the messages, so the quotes lack orders from before the"
              + " first message.");
    }
  }

  private static MalformedException tooShallow(String evidence) {
    return new MalformedException(
        "this LOBSTER file is too shallow to rebuild its quotes, as "
            + evidence
            + "; put its order book file beside it, named with _orderbook_ in place of _message_");
  }

  private void readOrder(Row row, int type, long timeNs) {
    long id = whole(row, 2, "order ID", -1, Long.MAX_VALUE);
    long size = whole(row, 3, "size", 1, Ticks.MAX_SIZE);
    long price = whole(row, 4, "price (in 1/10,000 dollar)", 1, Ticks.MAX_PRICE);
    long direction = whole(row, 5, "side", -1, 1);
    MalformedException.check(direction != 0, "the side is 0; it must be 1 (buy) or -1 (sell)");
    Side side = direction == 1 ? Side.BUY : Side.SELL;
    if (quotes == null) {
      rebuild(type, id, side, price, size);
      return;
    }
    if (type >= EXECUTE) {
      books.trade(book.symbol(), price, size);
    }
    quotes.readInto(book.top(), timeNs);
    if (type == ADD) {
      quotes.checkHolds(side, price);
    }
  }

  private void rebuild(int type, long id, Side side, long price, long size) {
    switch (type) {
      case ADD -> {
        vanishedLevels += books.dropThrough(book.ladder(side.opposite()), price, true);
        books.add(id, book.ladder(side), price, size);
      }
      case CANCEL -> books.cancel(id, size);
      case DELETE -> books.delete(id);
      case EXECUTE -> {
        vanishedLevels += books.dropThrough(book.ladder(side), price, false);
        books.trade(book.symbol(), price, size);
        books.cancel(id, size);
      }
      default -> books.trade(book.symbol(), price, size); // a hidden execution, or a cross
    }
  }

  private static long timeNs(Row row) {
    int end = row.end(0);
    boolean numeric = end > 0 && Times.endOfNumber(row.chars(), 0, end) == end;
    long timeNs = numeric ? Times.decimal(row.chars(), 0, end, Times.SECOND_NS) : -1;
    if (!numeric && EXACT_EXPONENT.matcher(row.text(0)).matches()) {
      timeNs = new BigDecimal(row.text(0)).movePointRight(9).longValue();
    }
    if (timeNs < 0 || timeNs >= Times.DAY_NS) {
      throw refusal(row, 0, "time", "seconds since midnight, such as 34200.004241176");
    }
    return timeNs;
  }

  static long whole(Row row, int cell, String column, long least, long most) {
    char[] chars = row.chars();
    int end = row.end(cell);
    int i = row.start(cell);
    // A data frame writes whole numbers as 18.0.
    end -= end - i > 2 && chars[end - 2] == '.' && chars[end - 1] == '0' ? 2 : 0;
    int sign = i < end && chars[i] == '-' ? -1 : 1;
    i += i < end && (chars[i] == '-' || chars[i] == '+') ? 1 : 0;
    boolean sound = i < end && end - i <= MAX_DIGITS;
    long value = 0;
    for (; i < end; i++) {
      sound &= chars[i] >= '0' && chars[i] <= '9';
      value = 10 * value + sign * (chars[i] - (long) '0');
    }
    if (!sound || value < least || value > most) {
      throw refusal(row, cell, column, "a whole number from " + least + " to " + most);
    }
    return value;
  }

  private static MalformedException refusal(Row row, int cell, String column, String wanted) {
    return row.refusal(cell, column, "in a LOBSTER file it is " + wanted);
  }
}
