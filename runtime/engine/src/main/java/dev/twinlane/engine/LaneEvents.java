package dev.twinlane.engine;

import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Signal;
import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.engine.orders.ManualDesk;
import dev.twinlane.engine.orders.MissedReports;
import dev.twinlane.engine.orders.OrderDesk;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.RationEntry;
import dev.twinlane.wire.ReportsLate;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SignalEntry;
import dev.twinlane.wire.TradingHours;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies to one replica what is neither a tick nor a report: the clock, the trading day, the
 * rules, and operators' orders.
 */
final class LaneEvents {
  private static final long DAY_OF_ANOTHER_CLUSTER = -1;

  /** As the end of a wait for prices, it lies in the past. */
  static final long UNTIL_THAWED = 1;

  /** Once an entry has caused this many requests, further missed reports wait for the next. */
  private static final int REQUESTS_IN_CATCHING_UP = 32;

  private final Replica replica;
  private final Runner runner;
  private final Ledger ledger;
  private final ReplicaFields fields;
  private final OrderDesk desk;
  private final ManualDesk manual;

  /** Whether {@link #doChores} may have something to do. A false alarm only costs a check. */
  private boolean hasChores = true;

  LaneEvents(Replica replica, Runner runner, Ledger ledger, OrderDesk desk) {
    this.replica = replica;
    this.runner = runner;
    this.ledger = ledger;
    this.fields = ledger.fields;
    this.desk = desk;
    manual = new ManualDesk(runner, ledger, desk, replica.deployment().retired());
  }

  /** Fires the timers that are due. One that is set again waits for the next clock entry. */
  void clock(long clockNs) {
    runner.advanceToClock(clockNs);
    if (manual.isFlattening()) {
      manual.goOn();
    }
    if (runner.isWaiting()) {
      if (!mayStart(clockNs)) {
        return;
      }
      runner.waitForPrices(0);
      runner.cursor().causedBy(Order.Cause.COMMAND, clockNs);
      tellNews();
      runner.cursor().causedBy(Order.Cause.TIMER, clockNs);
    }
    if (hasChores) {
      doChores(clockNs);
    }
    if (runner.catchingUp) {
      return;
    }
    if (runner.rationed) {
      runner.ration.onClock();
    }
    Timers timers = ledger.timers;
    for (long due = timers.due(clockNs); due != 0; due &= timers.due(clockNs)) {
      int timer = timers.earliest(due);
      due &= ~Timers.bit(timer);
      timers.cancel(timer);
      runner.run(Callback.TIMER, timer);
      if (runner.isFaulted()) {
        // Its timers wait for the code that fixes it.
        timers.restore(timer);
        return;
      }
    }
  }

  /** Returns the time before which a {@link #clock} entry would only move log time. */
  long quietUntilNs() {
    if (runner.isWaiting() && fields.get(Field.FROZEN_AT) != 0 && !manual.isFlattening()) {
      return Long.MAX_VALUE;
    }
    boolean busy =
        runner.isWaiting()
            || hasChores
            || runner.catchingUp
            || runner.rationed
            || manual.isFlattening();
    return busy ? Long.MIN_VALUE : ledger.timers.quietUntilNs();
  }

  /**
   * Returns whether a waiting strategy may start. It needs a fenced epoch, which shows that an
   * up-to-date replica can send its orders.
   */
  private boolean mayStart(long clockNs) {
    return fields.get(Field.FROZEN_AT) == 0
        && fields.get(Field.FENCED_EPOCH) != 0
        && (clockNs >= fields.get(Field.PRICES_BY_NS)
            || (ledger.prices.areAllKnown() && !ledger.shares.isAwaited()));
  }

  /** Applies one of the rare entries that are addressed to this replica. */
  void apply(Entry entry) {
    boolean checkedHedges =
        ledger.restraints.isReduceOnly() && fields.follows(Rule.ONLY_HEDGES_PASS);
    if (entry instanceof Entry.Session
        || entry instanceof Entry.FeedGap
        || entry instanceof FeedSilence) {
      runner.ration.releaseAll();
    }
    if (entry instanceof Entry.Grant) {
      replica.bookkeeper().grant();
    } else if (entry instanceof RationEntry ration) {
      runner.ration.apply(ration);
    } else if (entry instanceof SignalEntry.Signal signal) {
      tell(signal);
    } else if (entry instanceof ManualEntry request) {
      runner.cursor().causedBy(Order.Cause.COMMAND, runner.timeNs());
      manual.apply(request);
      expectNews();
    } else if (entry instanceof Entry.Change change) {
      replica.apply(change);
    } else if (entry instanceof Rebooked logged) {
      if (ledger.rebookings.onLogged(logged)) {
        runner.announceCondition();
      }
    } else if (entry instanceof ChangeEntry.WoundUp end) {
      replica.bookkeeper().windUp(end.epoch());
    } else if (entry instanceof LimitEntry.Binding binding) {
      bind(binding);
    } else if (entry instanceof LimitEntry.Share share) {
      ledger.shares.apply(share);
      askForReport();
    } else if (entry instanceof LimitEntry.Marks marks) {
      Valuation.mark(ledger, marks);
    } else if (entry instanceof Entry.Session session) {
      session(session);
    } else if (entry instanceof TradingHours hours) {
      ledger.hours.set(hours);
    } else if (entry instanceof Entry.FeedGap gap) {
      runner.cursor().causedBy(Order.Cause.COMMAND, runner.knownMarketNs());
      if (gap.to() > gap.from()) {
        ledger.noteFeedGap(gap);
      }
      if (ledger.subscription.hasAnyIn(gap)
          && !runner.run(Callback.FEED_GAP, gap.to() - gap.from())) {
        noteUnheard(Math.max(0, gap.to() - gap.from()));
      }
    } else if (entry instanceof FeedSilence silence) {
      // The strategy hears of it before the next event, such as the clock entry that follows.
      runner.setFeedSilent(!silence.isOver());
      expectNews();
    } else if (entry instanceof ReportsLate late) {
      boolean awaitsNone =
          !fields.follows(Rule.REPORTS_LATE_AT_NIGHT)
              && fields.get(Field.MARKET_OPEN) == 0
              && replica.openOrderCount() + replica.outbox().size() == 0;
      // A new leader may know less than its predecessor has said.
      long knownNs = awaitsNone ? replica.timeNs() : replica.reportedNs();
      fields.set(Field.REPORTS_LATE_NS, late.isOver() ? 0 : Math.max(late.sinceNs(), knownNs));
    } else if (entry instanceof LaneChange.Leave leave) {
      freeze(leave.lane() != replica.deployment().lane());
    } else if (entry instanceof LaneChange.Left left) {
      fields.set(Field.SUCCESSOR, left.successor());
    } else if (entry instanceof LaneChange.LateReport late) {
      replica.bookkeeper().report(late);
    } else if (entry instanceof Entry.LateStart start) {
      runner.waitForPrices(start.pricesByNs());
      // A strategy from another lane still has prices, but missed ticks on the way.
      IntStream.range(0, ledger.subscription.symbolCount()).forEach(ledger.prices::noteMissedTicks);
      if (replica.deployment().data().containsKey(SavedState.DATA_SET)
          && fields.follows(Rule.UNHEARD_TICKS_ARE_A_GAP)) {
        fields.set(Field.UNHEARD_TICKS, -1);
      }
    } else if (entry instanceof Entry.Rules rules) {
      rules.requireKnown();
      if (!fields.follows(Rule.FEED_TIME)) {
        runner.forgetFeedTime();
      }
      runner.advanceToClock(rules.timeNs());
      // A strategy from another lane has brought its rules along, with positions that are no news.
      boolean isNew = fields.get(Field.RULES) == 0;
      ledger.adopt(rules.version(), replica.deployment().carried());
      if (isNew) {
        ledger.rebookings.noteAll(
            runner, Rebooked.Kind.SET, new long[0], replica.deployment().carried());
      }
      if (fields.get(Field.CLOSED_BELOW_ID) == 0) {
        noteClose();
      }
      cancelIfFaulted();
      if (fields.follows(Rule.PRICED_WORK)) {
        runner.countWork(true);
      }
    } else if (ledger.restraints.apply(
        entry, replica.deployment().name(), runner.cursor().position)) {
      cancelOrders();
    }
    if (!checkedHedges) {
      ledger.hedgeCheck.renewAllowance();
    }
    if (entry instanceof Entry.Halt || entry instanceof Entry.Session) {
      manual.review();
    }
  }

  void expectNews() {
    runner.mayHaveMissedNews = true;
    hasChores = true;
  }

  /**
   * Delivers a signal. The next one cannot replace it, as it would a tick, so it also reaches code
   * that is waiting for prices or missed reports.
   */
  private void tell(SignalEntry.Signal signal) {
    runner
        .cursor()
        .causedBy(
            Order.Cause.SIGNAL, runner.isFeedSilent() ? runner.timeNs() : runner.knownMarketNs());
    if (runner.mayHaveMissedNews) {
      tellNews();
    }
    if (!runner.isFaulted()) {
      runner.call(
          Callback.SIGNAL, new Signal(signal.number(), signal.publisher(), signal.values()));
    }
    ledger.signals.add(signal.number(), !runner.isFaulted() && !replica.deployment().retired());
  }

  /**
   * Freezes a strategy that is leaving the lane, or thaws it. It waits as after a late start, so if
   * it stays, it first hears what it missed.
   */
  private void freeze(boolean frozen) {
    fields.set(Field.FROZEN_AT, frozen ? runner.cursor().position : 0);
    long sinceNs = fields.follows(Rule.TIME_CHANGES_LANES) ? Math.max(2, runner.timeNs()) : 0;
    runner.waitForPrices(UNTIL_THAWED - sinceNs);
    runner.mayHaveMissedNews = true;
  }

  private void bind(LimitEntry.Binding binding) {
    if (binding.limited()) {
      ledger.leaveDroppedPricesBehind();
    }
    if (ledger.shares.apply(binding, runner.cursor().position)) {
      cancelOrders();
    }
    ledger.shareCheck.forgetSums();
    if (binding.limited()) {
      hasChores = true;
      askForReport();
    }
  }

  private void askForReport() {
    ledger.usageReporter.onSharesChanged();
    runner.announceCondition();
  }

  /** Marks the open orders for cancellation, which begins at the next clock entry. */
  void cancelOrders() {
    fields.raise(Field.CANCEL_BELOW_ID, fields.firstIdAt(runner.cursor().position));
    ledger.manual.cancelBelow(fields.firstIdAt(runner.cursor().position));
    hasChores = true;
  }

  /**
   * Cancels a faulted strategy's orders, those of this entry included, since no code manages them
   * any more.
   */
  void cancelIfFaulted() {
    if (runner.isFaulted() && fields.follows(Rule.FAULT_CANCELS_AND_KEEPS_REPORTS)) {
      fields.set(Field.CANCEL_BELOW_ID, fields.firstIdAt(runner.cursor().position + 1));
      hasChores = true;
    }
  }

  /**
   * Delivers news and saves the cancels that are due. This runs at a clock entry, but its cause is
   * recorded as a command and not a timer.
   */
  private void doChores(long clockNs) {
    if (fields.follows(Rule.CHORES_ARE_COMMANDS)) {
      runner.cursor().causedBy(Order.Cause.COMMAND, clockNs);
    }
    tellNews();
    hasChores = desk.cancelBelow(fields.get(Field.CANCEL_BELOW_ID)) || runner.catchingUp;
    hasChores |= desk.cancelBySymbol();
    runner.announceIntents();
    runner.cursor().causedBy(Order.Cause.TIMER, clockNs);
  }

  private void session(Entry.Session session) {
    runner.advanceTime(session.timeNs());
    boolean revised = fields.follows(Rule.OPEN_AT_MARKET_TIME);
    // A strategy that is deployed during the day hears of the open hours after it.
    runner
        .cursor()
        .causedBy(Order.Cause.COMMAND, revised ? runner.knownMarketNs() : session.timeNs());
    if (!session.splits().isEmpty()) {
      long[] before = ledger.rebookings.holdings();
      session.splits().forEach(this::catchUpWith);
      ledger.rebookings.noteAll(runner, Rebooked.Kind.SPLIT, before, List.of());
    }
    if (fields.raise(Field.DAY, Sequences.day(session.feedSequence()))) {
      ledger.beginDay();
    }
    if (session.open()) {
      ledger.positions.early.clear();
    } else if (fields.get(Field.MARKET_OPEN) != 0) {
      noteClose();
    }
    fields.set(Field.MARKET_OPEN, session.open() ? 1 : 0);
    if (revised && session.open()) {
      fields.set(Field.OPENED_NS, session.timeNs());
    }
    carryOverOpen(session);
    tellNews();
  }

  /** A replica that has seen no close under these rules takes their start for one. */
  private void noteClose() {
    if (fields.follows(Rule.ONE_START_OF_DAY)) {
      fields.set(Field.CLOSED_BELOW_ID, fields.firstIdAt(runner.cursor().position));
    }
  }

  /** The command that made a split may have been cut short before it changed this strategy. */
  private void catchUpWith(int symbolId, Lineage.Split split) {
    int symbol = ledger.subscription.symbol(symbolId);
    if (symbol >= 0) {
      OwedSplit.of(symbol, ledger.subscription.split(symbol), split, fields.get(Field.DAY))
          .ifPresent(owed -> owed.catchUp(runner, ledger));
    }
  }

  /**
   * A strategy that was restored within its day goes on in it. One from an earlier day hears of the
   * close.
   */
  private void carryOverOpen(Entry.Session session) {
    long heardNs = fields.get(Field.RESTORED_OPEN_NS);
    if (heardNs != 0) {
      fields.set(Field.RESTORED_OPEN_NS, 0);
      fields.set(
          Field.TOLD_OPEN,
          session.timeNs() <= heardNs ? fields.get(Field.DAY) : DAY_OF_ANOTHER_CLUSTER);
    }
  }

  /**
   * Tells the strategy the reports that it has missed. Then it hears how the market and the feed
   * stand, if it believes otherwise.
   */
  void tellNews() {
    runner.catchingUp = tellMissedReports();
    runner.mayHaveMissedNews = runner.catchingUp;
    if (runner.catchingUp) {
      hasChores = true;
      return;
    }
    tellUnheardTicks();
    tellSession();
    if (ledger.manual.hasUntoldTrades()
        && runner.run(Callback.POSITIONS_CHANGED, 0L)
        && !runner.isFaulted()) {
      ledger.manual.onTradesTold();
    }
    long silent = fields.get(Field.FEED_SILENT);
    if (silent != fields.get(Field.TOLD_SILENT) && !runner.isFaulted() && !runner.isWaiting()) {
      runner.run(silent != 0 ? Callback.FEED_SILENT : Callback.FEED_BACK, 0L);
      if (!runner.isFaulted()) {
        fields.set(Field.TOLD_SILENT, silent);
      }
    }
  }

  /**
   * Delivers missed reports, and returns whether some are left. They wait while a hedge for them
   * would be denied: for lack of order IDs in this entry, by the order rate, or during a pause or a
   * halt.
   */
  private boolean tellMissedReports() {
    MissedReports missed = ledger.missed;
    long lastId = fields.firstIdAt(runner.cursor().position) + REQUESTS_IN_CATCHING_UP - 1;
    while (!runner.isFaulted() && !runner.isWaiting() && hasMissedReports()) {
      if (fields.get(Field.LAST_SAVED_ID) >= lastId
          || ledger.restraints.isPaused()
          || !desk.hasRateFor(REQUESTS_IN_CATCHING_UP)) {
        return true;
      }
      OrderEvent event = missed.oldest();
      ReplayCursor cursor = runner.cursor();
      Order.Cause ofEntry = cursor.cause;
      cursor.cause = fields.follows(Rule.CATCHING_UP_IS_TOLD) ? Order.Cause.REPORT : ofEntry;
      runner.call(missed.oldestCallback(), event);
      cursor.cause = ofEntry;
      missed.onOldestTold(runner.isFaulted());
      if (runner.isFaulted() && missed.isOldestStubborn()) {
        fields.setFault(
            "a further resume skips this event (%s %s %s), and an upgrade gets it again: %s"
                .formatted(
                    event.side(),
                    event.quantity(),
                    ledger.subscription.symbolName(event.symbol()),
                    fields.fault()));
      }
    }
    return false;
  }

  /**
   * A tick may not overtake missed reports. The first that is dropped is told at once, as a gap.
   */
  void onUnheardTick() {
    if (fields.follows(Rule.CATCHING_UP_IS_TOLD)) {
      long unheard = fields.get(Field.UNHEARD_TICKS);
      fields.set(Field.UNHEARD_TICKS, Math.max(unheard, 0) + 1);
      if (unheard <= 0) {
        runner.call(Callback.FEED_GAP, 1 - unheard);
      }
    }
  }

  /** Counts ticks that the strategy cannot hear of yet. One that has yet to start misses none. */
  void noteUnheard(long count) {
    long unheard = fields.get(Field.UNHEARD_TICKS);
    boolean starts =
        runner.isWaiting() && unheard == 0 && fields.get(Field.PRICES_BY_NS) > UNTIL_THAWED;
    if (!starts && fields.follows(Rule.UNHEARD_TICKS_ARE_A_GAP)) {
      fields.set(Field.UNHEARD_TICKS, unheard > 0 ? unheard + count : unheard - count);
    }
  }

  private void tellUnheardTicks() {
    long unheard = fields.get(Field.UNHEARD_TICKS);
    if (unheard != 0 && !runner.isFaulted() && !runner.isWaiting()) {
      fields.set(Field.UNHEARD_TICKS, 0);
      if (unheard != 1) {
        runner.call(Callback.FEED_GAP, unheard < 0 ? -unheard : unheard - 1);
      }
    }
  }

  private boolean hasMissedReports() {
    if (fields.follows(Rule.SPLITS_CONVERT_ALL)) {
      ledger.missed.skipEmptyTrades();
    }
    return !ledger.missed.isEmpty();
  }

  /** Tells the strategy of an open or a close only once, though the log may repeat an open. */
  private void tellSession() {
    long open = fields.get(Field.MARKET_OPEN) != 0 ? fields.get(Field.DAY) : 0;
    while (!runner.isFaulted() && !runner.isWaiting() && open != fields.get(Field.TOLD_OPEN)) {
      // One that was faulted through a night hears of the close first.
      boolean closes = fields.get(Field.TOLD_OPEN) != 0;
      runner.run(closes ? Callback.CLOSE : Callback.OPEN, 0L);
      if (!runner.isFaulted()) {
        fields.set(Field.TOLD_OPEN, closes ? 0 : open);
      }
    }
  }
}
