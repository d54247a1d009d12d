package dev.twinlane.gateway.data;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the book that market data means. A venue may spell a ticker its own way, as with a suffix.
 * So the first name that comes under a request's ID is taken for that symbol's <em>spelling</em>.
 * Names still count, since a refresh may carry several symbols under one ID.
 */
final class Directory {
  /** A venue that sends all its symbols unasked must not bury other alarms. */
  private static final int MOST_ALARMS = 16;

  private final Consumer<String> alarms;
  private final TickerKey sought = new TickerKey();
  private final Map<TickerKey, Book> byTicker = new HashMap<>();
  private final Map<TickerKey, Book> bySpelling = new HashMap<>();

  /** The names that several symbols have, such as [N/A]. Only a request's ID tells those apart. */
  private final Set<TickerKey> shared = new HashSet<>();

  /** Every ticker that has been followed. Data may still come for one that no longer is. */
  private final Set<TickerKey> tickers = new HashSet<>();

  private final Set<String> raised = new HashSet<>();

  Directory(Consumer<String> alarms) {
    this.alarms = alarms;
  }

  /** Follows a book under its ticker, and returns the book that had that ticker before. */
  @Nullable Book follow(Book book) {
    TickerKey ticker = new TickerKey().set(book.instrument.name());
    tickers.add(ticker);
    Book former = byTicker.put(ticker, book);
    if (former != null) {
      former.followed = false;
    }
    book.followed = true;
    return former;
  }

  /** Returns whether the book was followed. */
  boolean drop(Book book) {
    book.followed = false;
    return byTicker.remove(sought.set(book.instrument.name()), book);
  }

  boolean isFollowed(Book book) {
    return book.followed;
  }

  /** A new request may be answered under a new name. */
  void forgetSpelling(Book book) {
    bySpelling.remove(sought.set(book.spelling), book);
    book.spelling = "";
  }

  /**
   * Returns the book of a Symbol and its SymbolSfx, or null if it follows none.
   *
   * @param asked the book of the message's MDReqID
   * @param alone whether the message can be of only one symbol, as a snapshot is
   */
  @Nullable Book find(
      @Nullable Book asked, CharSequence symbol, CharSequence suffix, boolean alone) {
    CharSequence name = suffix.isEmpty() ? symbol : symbol + " with the suffix " + suffix;
    if (asked != null && isMeant(asked, name)) {
      if (!isFollowed(asked)) {
        return byTicker.get(sought.set(asked.instrument.name()));
      }
      learn(asked, name);
      return asked;
    }
    Book named = shared.contains(sought.set(name)) ? null : byTicker.get(sought);
    named = named != null || shared.contains(sought) ? named : bySpelling.get(sought);
    if (named == null && (shared.contains(sought) || !tickers.contains(sought))) {
      raise(name, asked, "That data is passed over");
    } else if (named != null && asked != null && alone && isFollowed(asked)) {
      raise(name, asked, "That data is taken for " + named.instrument.name());
    }
    return named != null && isFollowed(named) ? named : null;
  }

  private boolean isMeant(Book asked, CharSequence name) {
    String ticker = asked.instrument.name();
    if (ticker.contentEquals(name) || asked.spelling.contentEquals(name)) {
      return true;
    }
    // A venue may cut ABC.WS to ABC, but would not cut ABCD so.
    return asked.spelling.isEmpty()
        && (!tickers.contains(sought.set(name))
            || (ticker.startsWith(name.toString())
                && !Character.isLetterOrDigit(ticker.charAt(name.length()))));
  }

  private void learn(Book book, CharSequence name) {
    if (book.spelling.isEmpty()) {
      book.spelling = name.toString();
      TickerKey spelling = new TickerKey().set(book.spelling);
      Book other = bySpelling.put(spelling, book);
      if ((other != null && isFollowed(other))
          || !book.equals(byTicker.getOrDefault(spelling, book))) {
        shared.add(spelling);
      }
    }
  }

  private void raise(CharSequence name, @Nullable Book asked, String outcome) {
    if (raised.size() < MOST_ALARMS && raised.add(name.toString())) {
      alarms.accept(
          "the venue sent market data of "
              + name
              + (asked == null
                  ? ", and nothing in it shows which symbol of ours that is. "
                  : " under the request for " + asked.instrument.name() + ". ")
              + outcome);
    }
  }
}
