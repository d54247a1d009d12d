package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the journal's durable entries add up to, apart from the {@link Ledger}. */
final class History {
  static final int FORMAT_VERSION = 2;

  // The values of a START entry.
  private static final int VERSION = 0;
  private static final int SOURCE = 1;
  private static final int MARKET = 2;
  private static final int FIRST_OPEN = 3;
  private static final int TICKS = 4;

  private final ExchangeClock clock;
  private final Observer observer;
  final Market market;
  private final long durationNs;
  private final long marketPrint;
  private final List<Day> days = new ArrayList<>();
  private final List<StreamMessage.Life> lives = new ArrayList<>();
  private long startEntry;

  /** How many ticks the days had that are no longer kept. */
  private long earlierTicks;

  long sourceId;
  long startTimeNs;

  /** When the first day opened, or 0. */
  long openTimeNs;

  long lastTimeNs;

  /** The sequence number of the next report. */
  long reports;

  /** The number of the next entry to take in. */
  long entries;

  History(ExchangeClock clock, Observer observer, Market market, long durationNs) {
    this.market = market;
    this.durationNs = durationNs;
    marketPrint = market.fingerprint(durationNs);
    this.clock = clock;
    this.observer = observer;
  }

  /** Takes in the next durable entry, and shows it to the observer. */
  void add(Event event) {
    Report report = event.report;
    lastTimeNs = report.timeNs;
    switch (event.kind) {
      case START -> onStart(event);
      case LIFE -> lives.add(new StreamMessage.Life(report.timeNs, report.sequence));
      case CLOCK -> clock.onReserved(event);
      case OPEN -> onOpen(report);
      case CLOSE -> dayOf(reports).closeBy(report.timeNs);
      case REPORT -> onReport(report);
      case DUPLICATE_ORDER, LATE_ORDER, STALE_ORDER, STALE_FENCE, ACCOUNT, POSITION -> {}
    }
    Result result = Result.of(event);
    if (result != null && event.isFence()) {
      observer.onFence(
          entries, report.timeNs, event.site, report.order.strategy, report.epoch, result);
    } else if (result != null) {
      observer.onOrder(entries, report.timeNs, event.site, report.epoch, report.order, result);
    } else if (event.kind == Event.Kind.REPORT && report.type.isTrade()) {
      observer.onFill(entries, report);
    }
    entries++;
  }

  /** Returns the present life, once its start is durable. */
  StreamMessage.Life life() {
    return lives.get(lives.size() - 1);
  }

  List<StreamMessage.Life> earlierLives() {
    return List.copyOf(lives.subList(0, lives.size() - 1));
  }

  /** Returns the number of the day that has opened last, or 0. */
  int dayNumber() {
    return days.isEmpty() ? 0 : days.get(days.size() - 1).number;
  }

  /** Returns the first sequence number of the oldest day that is kept. */
  long firstKept() {
    return days.isEmpty() ? 0 : days.get(0).openSequence();
  }

  /** Returns how many ticks, over all days, have a sequence number below the one given. */
  long ticksBelow(long sequence) {
    return earlierTicks + days.stream().mapToLong(day -> day.ticksBelow(sequence)).sum();
  }

  /**
   * Forgets the days that ended before {@code timeNs} and lie below the sequence number {@code
   * published}, but never the last that ended. Returns the first entry that is still needed.
   */
  long forget(long timeNs, long published) {
    while (days.size() > 2
        && days.get(1).openNs < timeNs
        && days.get(1).openSequence() <= published) {
      earlierTicks += days.remove(0).ticksBelow(Long.MAX_VALUE);
    }
    return days.isEmpty() ? 0 : days.get(0).startEntry;
  }

  /** Returns the day that has opened last, or null. */
  @Nullable Day today() {
    return days.isEmpty() ? null : days.get(days.size() - 1);
  }

  /** Returns the day of a sequence number, which must have opened and be kept. */
  Day dayOf(long sequence) {
    return days.get(Sequences.day(sequence) - days.get(0).number);
  }

  private void onOpen(Report entry) {
    if (!days.isEmpty()) {
      dayOf(reports).entriesEnd = entries;
    }
    Day day = new Day(Sequences.day(entry.sequence), entry.timeNs, durationNs, market);
    day.startEntry = startEntry;
    days.add(day);
    openTimeNs = openTimeNs == 0 ? day.openNs : openTimeNs;
    // What came before the first open belongs to the first day.
    reports = entry.sequence;
    day.reportsEnd = reports;
    observer.onOpen(entries, day.number, day.openNs);
  }

  private void onReport(Report report) {
    reports = report.sequence + 1;
    if (!days.isEmpty()) {
      dayOf(report.sequence).reportsEnd = reports;
    }
  }

  /** Fills in the values of a {@code START} entry, while no day is open. */
  void start(long[] values, long newSourceId) {
    values[VERSION] = FORMAT_VERSION;
    values[SOURCE] = newSourceId;
    values[MARKET] = marketPrint;
    values[FIRST_OPEN] = openTimeNs;
    values[TICKS] = ticksBelow(Long.MAX_VALUE);
  }

  private void onStart(Event event) {
    if (event.values[VERSION] != FORMAT_VERSION) {
      throw new BadInputException(
          "the exchange's journal has format " + event.values[VERSION] + ", not " + FORMAT_VERSION);
    }
    if (event.values[MARKET] != marketPrint) {
      // The same feed numbers would stand for other ticks.
      throw new BadInputException(
          "the exchange's journal was written for another market, seed or duration");
    }
    sourceId = event.values[SOURCE];
    startEntry = entries;
    if (days.isEmpty()) {
      startTimeNs = event.report.timeNs;
      openTimeNs = event.values[FIRST_OPEN];
      earlierTicks = event.values[TICKS];
    }
  }
}
