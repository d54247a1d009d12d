package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Report;

/** What the journal's durable entries add up to, apart from the {@link Ledger}. */
final class History {
  static final int FORMAT_VERSION = 1;

  private final ExchangeClock clock;
  private final Observer observer;
  private final long marketPrint;

  long sourceId;
  long startTimeNs;
  long openTimeNs;
  long lastTimeNs;
  long reports;

  /** How many entries have been taken in. */
  long entries;

  History(ExchangeClock clock, Observer observer, long marketPrint) {
    this.marketPrint = marketPrint;
    this.clock = clock;
    this.observer = observer;
  }

  /** Takes in the next durable entry, and shows it to the observer. */
  void add(Event event) {
    Report report = event.report;
    lastTimeNs = report.timeNs;
    switch (event.kind) {
      case START -> onStart(event);
      case CLOCK -> clock.onReserved(event);
      case OPEN -> openTimeNs = report.timeNs;
      case REPORT -> reports++;
      case DUPLICATE_ORDER, STALE_ORDER, STALE_FENCE -> {}
    }
    Result result = Result.of(event);
    if (result != null && event.isFence()) {
      observer.onFence(
          entries, report.timeNs, event.site, report.order.strategy, report.epoch, result);
    } else if (result != null) {
      observer.onOrder(entries, report.timeNs, event.site, report.epoch, report.order, result);
    } else if (event.kind == Event.Kind.REPORT && report.type == Report.Type.FILL) {
      observer.onFill(entries, report);
    }
    entries++;
  }

  /** Fills in the values of a journal's first entry. */
  void start(long[] values, long newSourceId) {
    values[0] = FORMAT_VERSION;
    values[1] = newSourceId;
    values[2] = marketPrint;
  }

  private void onStart(Event event) {
    if (event.values[0] != FORMAT_VERSION) {
      throw new BadInputException(
          "the exchange's journal has format " + event.values[0] + ", not " + FORMAT_VERSION);
    }
    if (event.values[2] != marketPrint) {
      // The same feed numbers would stand for other ticks.
      throw new BadInputException(
          "the exchange's journal was written for another market, seed or duration");
    }
    sourceId = event.values[1];
    startTimeNs = event.report.timeNs;
  }
}
