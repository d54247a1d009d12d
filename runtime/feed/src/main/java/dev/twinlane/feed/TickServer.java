package dev.twinlane.feed;

import dev.twinlane.io.Link;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.StreamService;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the tape to a site's lanes, cut into the venue's days. A day's open and close have fixed
 * numbers, and a tick's number in the day follows from its number on the tape.
 */
final class TickServer extends StreamService {
  /**
   * The number in its day of a tick that leapt to the time of the open. 26 days lie either side.
   */
  static final long AT_OPEN = 1L << 46;

  /** How long after the close a feed that is not in step may yet bring the day's last ticks. */
  private static final long CLOSE_WAIT_NS = 3_000_000_000L;

  /** A lane that the other site led is never this far ahead, in the same numbering. */
  private static final long STRANDED_AFTER_NS = 500_000_000;

  /** The venue's time is heard less often than ticks come. */
  private static final long CLOCK_SLACK_NS = 50_000_000;

  private static final int MOST_STRANGE_NUMBERS = 1024;

  private final Map<Long, Long> askedNs = new HashMap<>();
  private final Map<Link, Parked> parked = new HashMap<>();

  /**
   * By day, the tape's number that a lane has reached. It lies past the close if a handler that had
   * not heard of that went on serving.
   */
  private final Long2LongHashMap servedUntil = new Long2LongHashMap(-1);

  private final Tape tape;
  private final VenueDays days;
  private final FeedClock clock;
  private final Outlet outlet;

  /** So many numbers follow a day's open, for the quotes that the night has left. */
  private final int openingTicks;

  private boolean alive;
  private boolean healthy;
  private boolean wholeBooks;

  /** The tape's ticks up to this time may be from books that have since become whole. */
  private long partialUntilNs = Long.MIN_VALUE;

  private boolean standsBy;
  private boolean givesQuotes = true;
  private @Nullable Opening opening;

  /** The venue's time when a lane was first seen ahead of the tape, or 0. */
  private long aheadSinceNs;

  /** That of the last close which was served with no gap. */
  private @Nullable Presumption closing;

  /** The last day whose opening quotes, or the close before them, a late tick has refuted. */
  private int doubtedDay;

  private record Opening(Presumption basis, Tape quotes) {}

  /** {@code quotesAt} is the tape's number whose quotes the lane has, or 0 if it has none. */
  private record Parked(long sequence, long fromNs, long quotesAt) {}

  TickServer(
      Settings settings, int symbols, Tape tape, VenueDays days, FeedClock clock, Outlet outlet) {
    super(settings);
    this.outlet = outlet;
    this.tape = tape;
    this.days = days;
    this.clock = clock;
    openingTicks = Quotes.PER_SYMBOL * symbols;
  }

  void update(boolean nowAlive, boolean nowHealthy, boolean nowWholeBooks) {
    wholeBooks = nowWholeBooks;
    partialUntilNs = wholeBooks ? partialUntilNs : tape.lastNs();
    alive = nowAlive;
    healthy = nowHealthy;
    review(closing);
    review(opening == null ? null : opening.basis);
  }

  private void review(@Nullable Presumption presumption) {
    if (presumption != null && presumption.isRefuted()) {
      doubtedDay = Math.max(doubtedDay, presumption.day);
    }
  }

  @Override
  protected void introduce(Link link) {
    if (!outlet.name.isEmpty() && link.dialersVersion() >= NamedFeed.TOLD_SINCE) {
      StreamMessage.CODEC.send(link, new StreamMessage.FeedName(outlet.name));
    }
  }

  /** A handler that stands by is silent even at night. One without quotes lets no lane rejoin. */
  void restrict(boolean nowStandsBy, boolean nowGivesQuotes) {
    standsBy = nowStandsBy;
    givesQuotes = nowGivesQuotes;
  }

  /**
   * Returns the number at which a lane waits in vain, or 0. That happens if it followed a leap that
   * every handler has since forgotten. Until the feed has come past the time at which the lane was
   * seen ahead, this handler may just be late, and a leap would cost a needless gap.
   */
  long strandedAt() {
    StreamMessage.Hours today = days.today();
    long wanted = furthestWanted();
    if (today == null
        || !healthy
        || wanted <= Math.max(published(), tape.next() + shift(today))
        || wanted >= FeedHandler.closeSequence(today.day())) {
      aheadSinceNs = 0;
      return 0;
    }
    aheadSinceNs = aheadSinceNs == 0 ? Math.max(days.timeNs(), clock.provenNs()) : aheadSinceNs;
    return clock.provenNs() - aheadSinceNs < STRANDED_AFTER_NS ? 0 : wanted - shift(today);
  }

  /** Sends a run that holds behind the last tick, once it has written the header. */
  void repeat(byte[] run) {
    if (isCurrent()) {
      UnsafeBuffer ticks = new UnsafeBuffer(run);
      Ticks.putHeader(ticks, 0, 0, published(), 0);
      outlet.renumber(ticks, Ticks.count(run.length));
      tellAll(new StreamMessage.Repeated(run));
    }
  }

  /** No feed is expected while the market is closed. */
  boolean isServing() {
    return !standsBy && days.isKnown() && (healthy || !days.isOpen());
  }

  /** A feed that died before today still owes the open, since log time does not pass that. */
  @Override
  protected boolean isCurrent() {
    StreamMessage.Hours today = days.today();
    return isServing()
        || (!alive && today != null && today.day() > 1 && tape.lastNs() < today.openNs());
  }

  @Override
  protected StreamMessage.Heartbeat heartbeat() {
    return new StreamMessage.Heartbeat(
        outlet.numbering(days),
        StreamMessage.Life.UNKNOWN,
        days.isOpen() ? clock.presumedNs() : clock.punctualNs(),
        published(),
        false);
  }

  @Override
  protected long published() {
    StreamMessage.Hours today = days.today();
    if (today == null) {
      return 0;
    } else if (!days.isOpen()) {
      return endOf(today.day());
    }
    return tape.lastNs() < today.openNs() && !isDoubted(today)
        ? Sequences.first(today.day()) + 1 + (restatesQuotes(today) ? openingTicks : 0)
        : tape.next() + shift(today);
  }

  @Override
  protected long endOf(int day) {
    return FeedHandler.closeSequence(day) + 1;
  }

  @Override
  protected long send(Link link, long sequence) {
    StreamMessage.Hours day = days.hours(Sequences.day(sequence));
    if (day == null) {
      return sequence;
    }
    long close = FeedHandler.closeSequence(day.day());
    boolean opens = Sequences.number(sequence) == 0;
    if (opens || sequence == close) {
      StreamMessage.CODEC.send(
          link,
          opens
              ? new StreamMessage.Session(sequence, day.openNs(), true, day.splits())
              : new StreamMessage.Session(sequence, day.closeNs(), false));
      return sequence + 1;
    }
    if (Sequences.number(sequence) <= openingTicks && restatesQuotes(day)) {
      return sendOpeningQuotes(link, sequence, day);
    }
    boolean doubted = Sequences.number(sequence) == 1 + openingTicks && isDoubted(day);
    if (doubted && clock.lastMessageNs() < day.openNs()) {
      // The tape never had the next number, so the lane is parked there.
      return gap(link, sequence);
    }
    long number = sequence - shift(day);
    noteReached(day, number);
    // A lane that has had ticks which this tape never had may lack those that followed them, or
    // have had them under other numbers. So it goes on from the time at which it first asked.
    boolean unknown = Sequences.number(sequence) > 1 + openingTicks && !tape.hasBeenAt(number);
    long fromNs = Math.max(day.openNs(), unknown ? firstAskedNs(link, sequence) : 0);
    Tape.Onward onward = tape.find(number, fromNs);
    long servedYesterday = servedUntil.get(day.day() - 1L);
    if (onward.number() > number && onward.number() < servedYesterday) {
      onward = new Tape.Onward(servedYesterday, day.openNs());
    }
    if (onward.number() > number) {
      if (unknown && clock.lastMessageNs() < fromNs) {
        return day.closeNs() == StreamMessage.Hours.OPEN
            ? park(link, sequence, fromNs, onward, day)
            : pass(link, sequence, close, true);
      }
      long to = onward.number() + shift(day);
      if ((unknown || doubted)
          && to < close
          && Math.max(fromNs, onward.lostUntilNs()) <= day.closeNs()) {
        Parked last = parkedAt(link, sequence);
        boolean hasQuotes = last != null && last.quotesAt == onward.number();
        return pass(
            link, hasQuotes ? sequence : restate(link, sequence, fromNs, onward, day), to, false);
      }
      // A loss before the open costs ticks after it, of the orders that the books lack.
      boolean unproven =
          day.closeNs() != StreamMessage.Hours.OPEN && clock.provenNs() < day.openNs();
      boolean beginsInPart =
          (!wholeBooks || partialUntilNs >= day.openNs() || unproven)
              && Sequences.number(sequence) <= 1 + openingTicks;
      return pass(
          link,
          sequence,
          Math.min(close, to),
          unknown || doubted || beginsInPart || onward.lostUntilNs() >= day.openNs());
    }
    int sent = tape.encode(number, sequence, day.closeNs());
    if (sent > 0) {
      outlet.renumber(tape.run, sent);
      sendTicks(link, tape.run, sent);
      noteReached(day, number + sent);
    }
    boolean whole = clock.provenNs() >= day.closeNs();
    if (sent == 0 && (whole || days.timeNs() - CLOSE_WAIT_NS >= day.closeNs())) {
      if (whole && (closing == null || closing.day <= day.day())) {
        closing = new Presumption(tape, day.closeNs(), day.day() + 1);
      }
      return pass(link, sequence, close, !whole || unknown);
    }
    return sequence + sent;
  }

  @Override
  protected void onOther(Link link, StreamMessage message) {
    StreamMessage.Hours today = days.today();
    if (!(message instanceof StreamMessage.AskQuotes ask)) {
      super.onOther(link, message);
    } else if (today != null
        && days.isOpen()
        && healthy
        && givesQuotes
        && clock.provenNs() > Math.max(ask.afterNs(), today.openNs())
        && quotesNs(today) >= ask.afterNs()) {
      Quotes quotes =
          tape.next() == 0
              ? new Quotes(openingTicks / Quotes.PER_SYMBOL)
              : inTodaysShares(tape.quotesAt(tape.next()));
      List<byte[]> runs = quotes.asRuns(outlet.hasOnlyListedSymbols());
      for (byte[] run : runs) {
        UnsafeBuffer ticks = new UnsafeBuffer(run);
        Ticks.putHeader(ticks, 0, quotesNs(today), 0, 0);
        outlet.renumber(ticks, Ticks.count(run.length));
      }
      StreamMessage.CODEC.send(
          link,
          new StreamMessage.Quotes(outlet.numbering(days), published(), clock.provenNs(), runs));
    }
  }

  /** Returns the time of the present quotes, which rests on no heartbeat. */
  private long quotesNs(StreamMessage.Hours today) {
    return Math.max(today.openNs(), clock.lastMessageNs());
  }

  private void noteReached(StreamMessage.Hours day, long number) {
    servedUntil.put(day.day(), Math.max(servedUntil.get(day.day()), number));
  }

  /**
   * Serves a lane whose time to go on from no message has reached. A heartbeat may be late, with
   * ticks behind it that the lane has had. So on its word the lane gets the gap and the quotes, but
   * stays at a number that the tape never had. If such ticks come, it hears of another gap.
   */
  private long park(
      Link link, long sequence, long fromNs, Tape.Onward onward, StreamMessage.Hours day) {
    Parked last = parkedAt(link, sequence);
    if (clock.provenNs() < fromNs
        || (last != null && (last.quotesAt == onward.number() || last.quotesAt == 0))) {
      return sequence;
    }
    long next = last == null ? restate(link, sequence, fromNs, onward, day) : gap(link, sequence);
    parked.put(link, new Parked(next, fromNs, last == null ? onward.number() : 0));
    return next;
  }

  private @Nullable Parked parkedAt(Link link, long sequence) {
    Parked last = parked.get(link);
    return last != null && last.sequence == sequence ? last : null;
  }

  /** Sends a gap, and quotes in runs that each take one of its numbers. Returns the next. */
  private long restate(
      Link link, long from, long fromNs, Tape.Onward onward, StreamMessage.Hours day) {
    // The quotes are those of the tape's next tick, which a loss may part from that time.
    long heldNs = Math.max(Math.max(day.openNs(), fromNs - 1), onward.lostUntilNs());
    Tape quotes = inTodaysShares(tape.quotesAt(onward.number())).restated(heldNs);
    long to = onward.number() + shift(day);
    long sequence = gap(link, from);
    for (long side = 1; side <= openingTicks && sequence < to; sequence++) {
      int count = quotes.encode(side, sequence, Long.MAX_VALUE);
      Ticks.putHeader(quotes.run, 0, quotes.lastNs(), sequence, 1);
      outlet.renumber(quotes.run, count);
      StreamMessage.CODEC.send(
          link,
          new StreamMessage.Repeated(Arrays.copyOf(quotes.run.byteArray(), Ticks.at(0, count))));
      side += count;
    }
    return sequence;
  }

  private long firstAskedNs(Link link, long sequence) {
    Parked last = parkedAt(link, sequence);
    if (last != null) {
      return last.fromNs;
    } else if (askedNs.size() + parked.size() > MOST_STRANGE_NUMBERS) {
      askedNs.clear();
      parked.clear();
    }
    return askedNs.computeIfAbsent(
        sequence, any -> Math.max(days.timeNs(), clock.provenNs()) + CLOCK_SLACK_NS);
  }

  private boolean restatesQuotes(StreamMessage.Hours day) {
    return outlet.restatesAtTheOpenOf(day.day()) && clock.provenNs() >= day.openNs();
  }

  private boolean isDoubted(StreamMessage.Hours day) {
    return day.day() == doubtedDay && restatesQuotes(day);
  }

  /**
   * Empties the quotes that may be from before a split. Books show the orders that rest now, once
   * they have changed since the close. Any other source may quote the old shares until the open.
   */
  private Quotes inTodaysShares(Quotes quotes) {
    splitTimesNs().forEach(quotes::emptyBefore);
    return quotes;
  }

  boolean isSplitSince(int symbol, long timeNs) {
    return timeNs < splitTimesNs().getOrDefault(symbol, Long.MIN_VALUE);
  }

  /** Returns, by the handler's number for a symbol, from when its quotes are in today's shares. */
  private Map<Integer, Long> splitTimesNs() {
    Map<Integer, Long> timesNs = new HashMap<>();
    for (StreamMessage.Hours day : days.all()) {
      long splitNs = outlet.hasBooks() ? days.closeBefore(day.day()) : day.openNs();
      day.splits()
          .forEach(
              (symbol, split) -> {
                if (split.changesShares() && outlet.own(symbol) >= 0) {
                  timesNs.put(outlet.own(symbol), splitNs);
                }
              });
    }
    return timesNs;
  }

  private long sendOpeningQuotes(Link link, long sequence, StreamMessage.Hours day) {
    if (opening == null || opening.basis.day != day.day()) {
      Tape quotes = inTodaysShares(tape.quotesBefore(day.openNs())).restated(day.openNs());
      opening = new Opening(new Presumption(tape, day.openNs(), day.day()), quotes);
    }
    int sent = opening.quotes.encode(Sequences.number(sequence), sequence, Long.MAX_VALUE);
    outlet.renumber(opening.quotes.run, sent);
    sendTicks(link, opening.quotes.run, sent);
    return sequence + sent;
  }

  /**
   * Nobody knows how many ticks a loss holds, so it is told as a gap of one. That goes first, since
   * the lane's lead may move between the two messages.
   */
  private static long pass(Link link, long from, long to, boolean lost) {
    StreamMessage.CODEC.send(link, new StreamMessage.Skip(lost ? gap(link, from) : from, to));
    return to;
  }

  private static long gap(Link link, long sequence) {
    StreamMessage.CODEC.send(link, new StreamMessage.Gap(sequence, sequence + 1));
    return sequence + 1;
  }

  private static long shift(StreamMessage.Hours day) {
    return Sequences.first(day.day()) + AT_OPEN - day.openNs() / TickNumberer.NS_PER_NUMBER;
  }
}
