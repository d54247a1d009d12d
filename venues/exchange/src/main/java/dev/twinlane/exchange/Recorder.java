package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.Journal;
import dev.twinlane.wire.Sequences;

/** Stamps events with their time and report number, and appends them to the journal. */
final class Recorder implements EventSink {
  private final Journal journal;
  private final ExchangeClock clock;
  private long nextSequence;
  private long fencesEnd;
  private long fixedNs;

  Recorder(Journal journal, ExchangeClock clock, long nextSequence) {
    this.journal = journal;
    this.clock = clock;
    this.nextSequence = nextSequence;
  }

  /** Returns the sequence number of the next report to be made. */
  long nextSequence() {
    return nextSequence;
  }

  @Override
  public void record(Event.Kind kind, Event event) {
    event.kind = kind;
    event.report.timeNs = fixedNs == 0 ? clock.nowNs() : fixedNs;
    fixedNs = 0;
    event.report.sequence = kind == Event.Kind.REPORT ? nextSequence++ : nextSequence;
    journal.append(event);
    if (kind == Event.Kind.REPORT && event.isFence()) {
      fencesEnd = journal.end();
    }
  }

  /** Reads the clock for the next event, so that it is judged at the very time that it bears. */
  long fixNextTime() {
    fixedNs = clock.nowNs();
    return fixedNs;
  }

  /** Records the open of a day, from which on reports are numbered in that day. */
  void open(int day, Event event) {
    nextSequence = Math.max(nextSequence, Sequences.first(day));
    record(Event.Kind.OPEN, event);
  }

  /** Returns the number of the journal entry after the last fence. */
  long fencesEnd() {
    return fencesEnd;
  }
}
