package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.Journal;
import dev.twinlane.wire.Sequences;
import java.util.Objects;

/** Opens and closes trading days, by the calendar or at an operator's word. */
final class MarketBell {
  private final ExchangeConfig config;
  private final History history;
  private final Journal journal;
  private final Recorder recorder;
  private final Ledger ledger;
  private final Matcher matcher;
  private final Feed feed;
  private final Event event = new Event();

  /** The end of the journal after the last open or close, until the feed has taken that up. */
  private long pendingEnd;

  /** The end of the journal after the last open that ended a day. */
  private long turnEnd;

  MarketBell(
      ExchangeConfig config,
      History history,
      Journal journal,
      Recorder recorder,
      Ledger ledger,
      Matcher matcher,
      Feed feed) {
    this.config = config;
    this.history = history;
    this.journal = journal;
    this.recorder = recorder;
    this.ledger = ledger;
    this.matcher = matcher;
    this.feed = feed;
    Day today = history.today();
    if (today != null) {
      matcher.open(today.lastEndedNs());
      feed.follow(today);
    }
  }

  /** Every order of the day before has been cancelled by then, so its reports end here. */
  void open(int day) {
    boolean next = day == history.dayNumber() + 1 && day <= Sequences.MAX_DAYS;
    if (pendingEnd == 0 && next && (day == 1 || matcher.isClosed())) {
      if (day > 1) {
        checkpoint();
      }
      recorder.open(day, event);
      matcher.open(day == 1 ? 0 : event.report.timeNs);
      pendingEnd = journal.end();
      turnEnd = day == 1 ? 0 : pendingEnd;
    }
  }

  /** Restates all that earlier entries add up to, so that they can be deleted one day. */
  private void checkpoint() {
    Event start = new Event();
    history.start(start.values, history.sourceId);
    recorder.record(Event.Kind.START, start);
    ledger.carry(recorder);
  }

  void close(int day) {
    if (pendingEnd == 0 && day > 0 && day == history.dayNumber() && !matcher.isClosed()) {
      recorder.record(Event.Kind.CLOSE, event);
      pendingEnd = journal.end();
    }
  }

  /**
   * Returns whether the feed may move on. An open that is not yet durable holds it back, or its
   * first items would lie in the past; a close, or it could publish ticks from after that.
   */
  boolean catchUp() {
    if (pendingEnd != 0 && history.entries >= pendingEnd) {
      pendingEnd = 0;
      feed.follow(Objects.requireNonNull(history.today()));
    }
    return pendingEnd == 0;
  }

  /** Returns whether a day has ended by an open that is not yet durable. */
  boolean isTurningTheDay() {
    return history.entries < turnEnd;
  }

  /** Opens the next day if it is due. Returns when it will be, or {@code Long.MAX_VALUE}. */
  long poll(long timeNs) {
    Day today = history.today();
    if (today == null || !matcher.isClosed() || !hasDaysToCome()) {
      return Long.MAX_VALUE;
    }
    long dueNs = today.closeNs() + config.nightNs();
    if (timeNs < dueNs) {
      return dueNs;
    }
    open(today.number + 1);
    return Long.MAX_VALUE;
  }

  boolean hasDaysToCome() {
    return history.dayNumber() < config.days();
  }
}
