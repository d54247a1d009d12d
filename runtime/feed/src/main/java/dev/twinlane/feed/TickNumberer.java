package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.BooksCopy;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.feed.mold.Messages;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Ticks;
import java.time.Instant;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Turns ITCH messages into numbered ticks. Both depend only on the messages, so two sites agree
 * without asking each other.
 *
 * <p>At a session's start and after a loss, the numbers leap to one that the next message's time
 * gives. They then rise more slowly than time does, so no leap can land on a number that was used.
 *
 * <p>Only a clock can tell that a message is from the future, and a site that reads it later may
 * believe it. So the numbers also leap before and after such messages, and two sites that judge
 * them differently share no number from there on.
 *
 * <p>Two sites seldom get the same snapshot. So after one the ticks <em>resume</em> only at a round
 * time, by which the books no longer depend on which it was.
 */
final class TickNumberer implements MoldReceiver.Listener, TickSink {
  /** It allows 31 million ticks a second, on average since the last leap. */
  static final long NS_PER_NUMBER = 32;

  /** The present only picks the date, and may be this far behind. */
  private static final long CLOCK_ERROR_NS = TimeUnit.HOURS.toNanos(1);

  /** A message whose time is further ahead of the venue's clock does not move time. */
  static final long MOST_AHEAD_NS = TimeUnit.SECONDS.toNanos(1);

  /** No line is this late, and time zones differ by more. */
  static final long MOST_BEHIND_NS = TimeUnit.MINUTES.toNanos(10);

  /** So many packets in a row are no accident. */
  private static final int MISTIMED_PACKETS = 3;

  /** The last cluster version whose books take a hidden trade for proof of the best prices. */
  private static final int HIDDEN_TRADES_PROVE_UNTIL = 4;

  /**
   * Ticks resume at a multiple of this. Sites that resume at different ones are then too many
   * numbers apart to use the same before one has taken the other's books.
   */
  private static final long RESUME_EVERY_NS = 250_000_000;

  /** So many of a message number's low bits tell two resumptions at the same time apart. */
  private static final int RESUME_MASK = 0xfff;

  private static final long NOT_RESUMING = -1;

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
   * @param disbelieved whether the last message was from the future
   */
  record State(
      long nextTick,
      long lineage,
      long booksFrom,
      long midnightNs,
      long timeNs,
      Leap due,
      boolean disbelieved) {}

  private final Environment environment;
  private final FeedSettings settings;
  private final Tape tape;
  private final VenueDays days;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final BitSet withDepth = new BitSet();
  private Books books;
  private ItchDecoder decoder;
  private boolean muted;
  private long lineage;
  private long leftLineage;
  private long booksFrom = 1;
  private long midnightNs;
  private long timeNs;
  private Leap due = Leap.NEW_SESSION;
  private boolean disbelieved;
  private long malformed;
  private long aheadNs;
  private int mistimedPackets;
  private boolean twinIsOlder;

  /** The number of the message in hand. */
  private long message;

  /** While it resumes, a time that the books have not passed, or 0 if it knows of none yet. */
  private long resumeAfterNs = NOT_RESUMING;

  TickNumberer(Environment environment, FeedSettings settings, Tape tape, VenueDays days) {
    this.days = days;
    this.environment = environment;
    this.settings = settings;
    this.tape = tape;
    settings.symbols().forEach(symbol -> numbers.put(symbol, numbers.size()));
    settings.depth().forEach(symbol -> withDepth.set(number(symbol)));
    replaceBooks(newBooks().take(withoutStatuses(new byte[numbers.size()])));
  }

  State state() {
    return new State(tape.next(), lineage, booksFrom, midnightNs, timeNs, due, disbelieved);
  }

  long timeNs() {
    return timeNs;
  }

  boolean hasWholeBooks() {
    return booksFrom == 1;
  }

  long malformed() {
    return malformed;
  }

  /** Returns whether the tape shows every loss, and the feed's times are credible. */
  boolean isInStep() {
    // Until the venue's clock is seen to run, a date that only the machine's bears out must wait.
    boolean unconfirmed = days.isKnown() && !days.runs() && timeNs > days.timeNs() + CLOCK_ERROR_NS;
    return due != Leap.LOSS && timeErrorNs() == 0 && !unconfirmed;
  }

  /** Returns whether ticks have a later date than the venue, from a clock that was wrong. */
  boolean isMisdated(long ticksNs) {
    return days.aheadNs(ticksNs) > CLOCK_ERROR_NS;
  }

  /** Notes that the last message came straight from a line, so that its time should be now. */
  void onLiveMessage() {
    boolean wrong = aheadNs > MOST_AHEAD_NS || aheadNs < -MOST_BEHIND_NS;
    mistimedPackets = wrong ? Math.min(mistimedPackets + 1, MISTIMED_PACKETS) : 0;
  }

  /** Returns how far the feed's times are ahead of the venue's clock, or 0 if they are credible. */
  long timeErrorNs() {
    if (isMisdated(timeNs)) {
      return days.aheadNs(timeNs);
    }
    return mistimedPackets == MISTIMED_PACKETS ? aheadNs : 0;
  }

  int orders() {
    return books.liveOrders();
  }

  BooksCopy copyBooks() {
    return books.copy(numbers.size());
  }

  IncomingBooks newBooks() {
    return new IncomingBooks(this, settings.symbols());
  }

  /** Returns whether its books are a snapshot's, and have yet to give a tick. */
  boolean isResuming() {
    return resumeAfterNs != NOT_RESUMING;
  }

  /** Takes whole books, which the messages from the next on continue. */
  void onSnapshot(IncomingBooks snapshot) {
    replaceBooks(snapshot);
    booksFrom = 1;
    due = Leap.LOSS;
    resumeAfterNs = 0;
    tape.voidQuotes();
  }

  /** Notes that a heartbeat has shown that no message before a time is still to come. */
  void onQuiet(long untilNs, long nextMessage) {
    if (isResuming()) {
      message = nextMessage;
      resumeBy(untilNs);
      if (resumeAfterNs == 0) {
        resumeAfterNs = days.timeNs();
        midnightNs = midnightOf(resumeAfterNs);
      }
    }
  }

  /** Beside a handler of an earlier release, it must give that one's ticks. */
  void onTwinsVersion(int version) {
    boolean wasOlder = twinIsOlder;
    twinIsOlder = version <= HIDDEN_TRADES_PROVE_UNTIL;
    books.takeHiddenTradesForProof(twinIsOlder);
    // Until now, the two may have given the same numbers to other ticks.
    if (twinIsOlder != wasOlder && !hasWholeBooks() && due == Leap.NONE) {
      leapPast(tape.next(), 0);
    }
  }

  /** Returns whether lanes may still have quotes from other books than these. */
  boolean owesLeap() {
    return due != Leap.NONE;
  }

  /** Gives a symbol's status and levels, with no tick. */
  void repeat(int symbol, TickSink to) {
    books.repeat(symbol, to);
  }

  void restore(State state, IncomingBooks savedBooks) {
    timeNs = state.timeNs;
    replaceBooks(savedBooks);
    tape.restartAt(state.nextTick, state.timeNs);
    lineage = state.lineage;
    booksFrom = state.booksFrom;
    midnightNs = state.midnightNs;
    due = state.due;
    disbelieved = state.disbelieved;
    Quotes quotes = new Quotes(numbers.size());
    if (due == Leap.NONE) {
      books.forEachQuote(
          (symbol, kind, price, size) ->
              quotes.take(
                  timeNs, Ticks.firstWord(kind, symbol, price), Math.min(size, Ticks.MAX_SIZE)));
    }
    tape.assume(quotes);
  }

  /** Returns whether a message is later than all before it, and not from the future. */
  boolean isNew(long messageNs) {
    return messageNs > timeNs && days.aheadNs(messageNs) <= MOST_AHEAD_NS;
  }

  /** Returns whether another handler's state is from before the session that this one began. */
  boolean hasLeft(State other) {
    return other.lineage <= leftLineage && leftLineage != 0;
  }

  void onNewSession(boolean afterLoss) {
    leftLineage = lineage;
    replaceBooks(newBooks().take(withoutStatuses(new byte[numbers.size()])));
    booksFrom = 1;
    due = afterLoss || due == Leap.LOSS ? Leap.LOSS : Leap.NEW_SESSION;
    tape.voidQuotes();
  }

  /** Without lines, it would not notice if a session that has had no message yet started anew. */
  void doubtSessionsStart() {
    due = due == Leap.NEW_SESSION ? Leap.LOSS : due;
  }

  void onEndOfSession() {
    tape.voidQuotes();
  }

  /**
   * Forgets all orders, since one whose end was lost would show as a price for the rest of the day.
   */
  void onLoss(long nextMessage) {
    byte[] halts = withoutStatuses(books.saveHalts(numbers.size()));
    replaceBooks(newBooks().take(Books.markPartial(numbers.size(), halts)));
    booksFrom = nextMessage;
    due = Leap.LOSS;
    tape.voidQuotes();
  }

  /** Keeps the books, but goes on above a numbering that has got so far by a time. */
  void leapPast(long number, long atNs) {
    leap(Math.max(number + 1, Math.max(timeNs, atNs) / NS_PER_NUMBER), timeNs);
  }

  @Override
  public void onMessages(Messages messages) {
    byte[] packet = messages.packet().array();
    long first = messages.firstNumber();
    for (int from = 0; from < messages.count(); from += Books.MOST_EXPECTED) {
      int to = Math.min(messages.count(), from + Books.MOST_EXPECTED);
      for (int i = from; i < to; i++) {
        decoder.expect(packet, messages.offset(i), messages.length(i));
      }
      decoder.fetchExpected();
      for (int i = from; i < to; i++) {
        message = first + i;
        onMessage(packet, messages.offset(i), messages.length(i));
      }
    }
  }

  private void onMessage(byte[] packet, int offset, int length) {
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
  public boolean wantsDepth(int symbol) {
    return symbol != UNLISTED && withDepth.get(symbol);
  }

  @Override
  public void onTick(long tickNs, int symbol, TickKind kind, long price, double size) {
    if (isTaped(symbol)) {
      tape.add(tickNs, Ticks.firstWord(kind, symbol, price), Math.min((long) size, Ticks.MAX_SIZE));
    }
  }

  @Override
  public void onNews(long tickNs, int symbol, BookNews kind, long price, long size) {
    if (isTaped(symbol)) {
      tape.add(tickNs, kind.firstWord(symbol, price), Math.min(size, Ticks.MAX_SIZE));
    }
  }

  private boolean isTaped(int symbol) {
    return symbol != UNLISTED && !muted && due == Leap.NONE;
  }

  private byte[] withoutStatuses(byte[] halts) {
    return Books.markStatusesUnknown(numbers.size(), halts);
  }

  private void replaceBooks(IncomingBooks incoming) {
    resumeAfterNs = NOT_RESUMING;
    books = incoming.takeOver(timeNs);
    books.takeHiddenTradesForProof(twinIsOlder);
    decoder = new ItchDecoder(books, false, this::advance);
    settings.symbols().forEach(decoder::list);
  }

  /** Returns a message's time since 1970, which never goes back, nor far past the venue's clock. */
  private long advance(long sinceMidnightNs) {
    long dayNs = midnightNs;
    if (due != Leap.NONE && resumeAfterNs <= 0) {
      dayNs = midnightBefore(sinceMidnightNs);
    } else if (dayNs + sinceMidnightNs < timeNs - ItchDecoder.DAY_NS + CLOCK_ERROR_NS) {
      dayNs += ItchDecoder.DAY_NS;
    }
    aheadNs = days.aheadNs(dayNs + sinceMidnightNs);
    if (aheadNs < CLOCK_ERROR_NS - ItchDecoder.DAY_NS) {
      // The session has paused over a night.
      dayNs = Math.max(dayNs, midnightBefore(sinceMidnightNs));
      aheadNs = days.aheadNs(dayNs + sinceMidnightNs);
    }
    if (aheadNs > MOST_AHEAD_NS) {
      setDisbelieved(true);
      return timeNs;
    }
    if (isResuming() && !resumeBy(dayNs + sinceMidnightNs)) {
      midnightNs = dayNs;
      resumeAfterNs = Math.max(resumeAfterNs, dayNs + sinceMidnightNs);
      return timeNs;
    } else if (repeatsAnotherSession(dayNs + sinceMidnightNs)) {
      due = Leap.LOSS;
      return timeNs;
    }
    midnightNs = dayNs;
    timeNs = Math.max(timeNs, midnightNs + sinceMidnightNs);
    setDisbelieved(false);
    if (due != Leap.NONE) {
      long lostUntilNs = due == Leap.LOSS ? timeNs : 0;
      due = Leap.NONE;
      leap(timeNs / NS_PER_NUMBER, lostUntilNs);
    }
    return timeNs;
  }

  /** Resumes if a round time lies between the books' and this one, and returns whether it has. */
  private boolean resumeBy(long untilNs) {
    long roundNs = untilNs - untilNs % RESUME_EVERY_NS;
    if (resumeAfterNs == 0 || roundNs <= Math.max(resumeAfterNs, timeNs)) {
      return false;
    }
    resumeAfterNs = NOT_RESUMING;
    timeNs = roundNs;
    midnightNs = midnightOf(roundNs);
    disbelieved = false;
    due = Leap.NONE;
    leap(roundNs / NS_PER_NUMBER + (message & RESUME_MASK), roundNs);
    return true;
  }

  /** Returns the midnight from which a recent message counts its time. */
  long midnightBefore(long sinceMidnightNs) {
    return midnightOf(days.presentNs() + CLOCK_ERROR_NS - sinceMidnightNs);
  }

  private long midnightOf(long atNs) {
    return TimeUnit.SECONDS.toNanos(
        LocalDate.ofInstant(Instant.EPOCH.plusNanos(atNs), settings.timeZone())
            .atStartOfDay(settings.timeZone())
            .toEpochSecond());
  }

  /**
   * A session may cover the same hours as the one before it, or be one that was left. What is no
   * newer than the last tick then only builds the books.
   */
  private boolean repeatsAnotherSession(long messageNs) {
    return due != Leap.NONE
        && booksFrom == 1
        && (messageNs < timeNs || (messageNs == timeNs && due == Leap.LOSS));
  }

  private void setDisbelieved(boolean now) {
    if (now != disbelieved) {
      disbelieved = now;
      if (due == Leap.NONE) {
        lineage = Math.max(timeNs / NS_PER_NUMBER, tape.next() + 1);
        tape.leapTo(lineage, 0);
      }
    }
  }

  /**
   * The quotes that lanes have may be from other books, so a fixed range of numbers replaces them.
   * A handler with no past skips that range.
   */
  private void leap(long number, long lostUntilNs) {
    boolean hasPast = lineage != 0 || lostUntilNs != 0;
    lineage = Math.max(number, tape.next() + 1);
    muted = true;
    books.advanceTo(timeNs);
    muted = false;
    if (hasPast) {
      // The statuses go just below that range, where earlier releases have no tick.
      boolean room = lineage - numbers.size() > tape.next();
      tape.leapTo(room ? lineage - numbers.size() : lineage, lostUntilNs);
      if (room) {
        books.tellStatuses();
      }
      books.startOver();
    }
    tape.leapTo(lineage + (long) Books.TICKS_TO_START_OVER * numbers.size() + 1, 0);
  }
}
