package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Turns ITCH messages into numbered ticks. Both depend only on the messages, so two sites agree
 * without asking each other.
 *
 * <p>At a session's start and after a loss, the numbers leap to one that the next message's time
 * gives. They then rise more slowly than time does, so no leap can land on a number that was used.
 */
final class Ticker implements MoldReceiver.Listener, TickSink {
  /** It allows 31 million ticks a second, on average since the last leap. */
  static final long NS_PER_NUMBER = 32;

  /** The wall clock only picks the date, and may be this far behind. */
  private static final long CLOCK_ERROR_NS = TimeUnit.HOURS.toNanos(1);

  /** Why the numbers are to leap at the next message. */
  enum Leap {
    NONE,
    NEW_SESSION,
    LOSS
  }

  /**
   * All of a ticker but its books.
   *
   * @param lineage the number of the last leap. Two tickers that share it give the same ticks
   * @param booksFrom the message from which the books have missed none
   */
  record State(
      long nextTick, long lineage, long booksFrom, long midnightNs, long timeNs, Leap due) {}

  private final Environment environment;
  private final FeedSettings settings;
  private final Tape tape;
  private final Map<String, Integer> numbers = new HashMap<>();
  private Books books;
  private ItchDecoder decoder;
  private boolean restoring;
  private long lineage;
  private long booksFrom = 1;
  private long midnightNs;
  private long timeNs;
  private Leap due = Leap.NEW_SESSION;
  private long malformed;

  Ticker(Environment environment, FeedSettings settings, Tape tape) {
    this.environment = environment;
    this.settings = settings;
    this.tape = tape;
    settings.symbols().forEach(symbol -> numbers.put(symbol, numbers.size()));
    replaceBooks(new byte[numbers.size()]);
  }

  State state() {
    return new State(tape.next(), lineage, booksFrom, midnightNs, timeNs, due);
  }

  long timeNs() {
    return timeNs;
  }

  long malformed() {
    return malformed;
  }

  /** Returns whether messages were lost, and the tape does not yet show it. */
  boolean hidesLoss() {
    return due == Leap.LOSS;
  }

  byte[] saveBooks() {
    return books.save(numbers.size(), true);
  }

  void restore(State state, byte[] savedBooks) {
    replaceBooks(savedBooks);
    tape.restartAt(state.nextTick, state.timeNs);
    lineage = state.lineage;
    booksFrom = state.booksFrom;
    midnightNs = state.midnightNs;
    timeNs = state.timeNs;
    due = state.due;
  }

  void onNewSession(boolean afterLoss) {
    replaceBooks(new byte[numbers.size()]);
    booksFrom = 1;
    due = afterLoss || hidesLoss() ? Leap.LOSS : Leap.NEW_SESSION;
  }

  /**
   * Forgets all orders, since one whose end was lost would show as a price for the rest of the day.
   */
  void onLoss(long nextMessage) {
    replaceBooks(books.save(numbers.size(), false));
    booksFrom = nextMessage;
    due = Leap.LOSS;
  }

  /** Keeps the books, but goes on above a numbering that has got so far by a time. */
  void leapPast(long number, long atNs) {
    long latestNs = Math.max(timeNs, atNs);
    leap(Math.max(number + 1, latestNs / NS_PER_NUMBER), latestNs);
  }

  @Override
  public void onMessage(ByteBuffer packet, int offset, int length) {
    try {
      if (length > 0) {
        decoder.decode(packet, offset, length);
      }
    } catch (MalformedException e) {
      if (Long.bitCount(++malformed) == 1) {
        environment.alarm(
            "passed over an ITCH message, " + malformed + " so far: " + e.getMessage());
      }
    }
  }

  @Override
  public int number(String symbol) {
    return numbers.getOrDefault(symbol, UNLISTED);
  }

  @Override
  public void onTick(long tickNs, int symbol, TickKind kind, long price, double size) {
    if (symbol != UNLISTED && !restoring) {
      tape.add(tickNs, Ticks.firstWord(kind, symbol, price), Math.min((long) size, Ticks.MAX_SIZE));
    }
  }

  private void replaceBooks(byte[] saved) {
    books = new Books(this);
    for (String symbol : settings.symbols()) {
      books.book(symbol);
    }
    restoring = true;
    books.restore(numbers.size(), saved);
    restoring = false;
    decoder = new ItchDecoder(books, false, this::advance);
  }

  /** Returns a message's time since 1970, which never goes back. */
  private long advance(long sinceMidnightNs) {
    if (due != Leap.NONE) {
      Instant latest =
          Instant.EPOCH.plusNanos(environment.wallClockNs() + CLOCK_ERROR_NS - sinceMidnightNs);
      midnightNs =
          TimeUnit.SECONDS.toNanos(
              LocalDate.ofInstant(latest, settings.timeZone())
                  .atStartOfDay(settings.timeZone())
                  .toEpochSecond());
    } else if (midnightNs + sinceMidnightNs < timeNs - ItchDecoder.DAY_NS + CLOCK_ERROR_NS) {
      midnightNs += ItchDecoder.DAY_NS;
    }
    timeNs = Math.max(timeNs, midnightNs + sinceMidnightNs);
    if (due != Leap.NONE) {
      leap(timeNs / NS_PER_NUMBER, due == Leap.LOSS ? timeNs : 0);
      due = Leap.NONE;
    }
    return timeNs;
  }

  private void leap(long number, long lostUntilNs) {
    lineage = Math.max(number, tape.next() + 1);
    tape.leapTo(lineage, lostUntilNs);
  }
}
