package dev.twinlane.engine;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Prefetch;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.orders.MarketPrices;
import dev.twinlane.engine.orders.OrderDesk;
import dev.twinlane.engine.sandbox.BudgetExceeded;
import dev.twinlane.engine.sandbox.Meter;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls one strategy's code, each callback in a transaction of its own. It holds all that a tick's
 * delivery reads, so that a delivery touches few cache lines.
 */
public final class Runner {
  /** Extra steps that {@code onStart} gets for each word of state that it may have to fill. */
  private static final int START_STEPS_PER_WORD = 16;

  private final Replica replica;
  private final Strategy code;
  private final Ledger ledger;
  private final Memory memory;
  private final MarketPrices prices;
  private final OrderDesk desk;
  private final Context context;

  private ReplayCursor cursor;

  /** The replica's position when it joined the cursor. It has seen everything up to here. */
  private long joinedAt;

  /** Written to memory only by {@link #flush}, which saves a hashed write for each delivery. */
  private long timeNs;

  private final int eventSteps;

  /** Whether {@link #doChores} may have something to do. It is harmless to think so wrongly. */
  private boolean hasChores = true;

  private boolean faulted;
  private boolean givesHints = true;

  /** Why it may not send now, if it may not. */
  private Denial bar;

  private boolean hasTicket;
  private int newIntents;
  private @Nullable Throwable faultCause;

  @Nullable Stopwatch stopwatch;
  long callbacks;

  Runner(Replica replica, Deployment deployment, Ledger ledger, Strategy code, long position) {
    this.replica = replica;
    this.code = code;
    this.ledger = ledger;
    memory = ledger.memory;
    prices = ledger.prices;
    desk = new OrderDesk(this, ledger, deployment.limits());
    context = new StrategyContext(this, ledger, desk);
    cursor = new ReplayCursor(position, new Replayer.Listener() {});
    eventSteps = (int) Math.min(deployment.limits().steps(), Integer.MAX_VALUE);
    joinedAt = position;
    timeNs = ledger.standing.get(ReplicaFields.Field.TIME_NS);
    faulted = !ledger.standing.fault().isEmpty();
    bar = standingBar();
  }

  /** Has the strategy bind its handles to the memory, and returns what it threw. Writes nothing. */
  Optional<Throwable> declare(Setup setup) {
    memory.begin();
    Optional<Throwable> bug =
        prepare(
            0,
            (strategy, unused) -> {
              strategy.declare(setup);
              if (memory.uncommittedWrites() > 0) {
                throw new IllegalStateException(
                    "declare() must not write state; do that in onStart()");
              }
            });
    memory.rollBack();
    return bug;
  }

  /**
   * Runs {@code onStart} with no transaction, as it may write gigabytes. If it throws, the caller
   * discards the memory.
   */
  Optional<Throwable> start(long stateBytes) {
    return prepare(stateBytes, Strategy::onStart);
  }

  /** Runs code that cannot send, with steps enough to fill {@code stateBytes}. */
  Optional<Throwable> prepare(long stateBytes, BiConsumer<Strategy, Context> call) {
    bar = Denial.STARTING;
    cursor.meter.reset(
        Math.max(Meter.EVENT_STEPS, eventSteps) + stateBytes / Long.BYTES * START_STEPS_PER_WORD);
    try {
      call.accept(code, context);
      checkBudgets();
      return Optional.empty();
    } catch (Throwable bug) {
      return Optional.of(bug);
    } finally {
      bar = standingBar();
      desk.discardTicket();
    }
  }

  void join(ReplayCursor next) {
    if (replica.stoppedBy().isEmpty()) {
      joinedAt = position();
      cursor = next;
    }
  }

  long position() {
    return Math.max(joinedAt, cursor.position);
  }

  /** Leaves its replayer for a cursor that never moves, so that no entry is new to it. */
  void standAt(long position) {
    cursor = new ReplayCursor(position, new Replayer.Listener() {});
    joinedAt = position;
  }

  /** Applies one of the rare entries that are addressed to this replica. */
  void apply(Entry entry) {
    if (entry instanceof Entry.Grant) {
      replica.bookkeeper().grant();
    } else if (entry instanceof Entry.Change change) {
      replica.apply(change);
    } else if (entry instanceof Entry.Session session) {
      session(session);
    } else if (entry instanceof Entry.FeedGap gap) {
      feedGap(gap.to() - gap.from());
    } else if (entry instanceof Entry.Rules rules) {
      advanceTime(rules.timeNs());
      ledger.adopt(rules.version(), replica.deployment().carried());
    } else {
      haltOrLift(entry);
    }
  }

  void pause(boolean paused) {
    ledger.standing.set(ReplicaFields.Field.PAUSED, paused ? 1 : 0);
    bar = standingBar();
  }

  private void haltOrLift(Entry entry) {
    String name = replica.deployment().name();
    if (entry instanceof Entry.Halt halt && halt.covers(name)) {
      ledger.standing.set(ReplicaFields.Field.HALTED_AT, cursor.position);
      if (halt.cancelOrders()) {
        cancelOrders();
      }
    } else if (entry instanceof Entry.Lift lift
        && lift.frees(name, ledger.standing.get(ReplicaFields.Field.HALTED_AT))) {
      ledger.standing.set(ReplicaFields.Field.HALTED_AT, 0);
    }
    bar = standingBar();
  }

  /** Has the orders that are open now cancelled, from the next clock entry on. */
  void cancelOrders() {
    ledger.standing.set(ReplicaFields.Field.CANCEL_BELOW_ID, OrderIds.of(cursor.position, 0));
    hasChores = true;
  }

  void clearFault() {
    faulted = false;
    ledger.standing.setFault("");
  }

  /** Returns whether the cursor's entry is new to this replica. */
  boolean isNew() {
    return cursor.position > joinedAt;
  }

  /**
   * Asks for hints about the cursor's tick. When this runs differs between replicas, so it must
   * leave no trace, and a strategy that throws here is only not asked again.
   */
  void prefetch(Prefetch hints) {
    if (givesHints && !faulted) {
      begin();
      try {
        code.prefetch(cursor, hints);
      } catch (Throwable bug) {
        givesHints = false;
      }
      memory.rollBack();
    }
  }

  /** Delivers the cursor's tick, and returns whether the strategy got it. */
  boolean tick() {
    ReplayCursor tick = cursor;
    if (tick.position <= joinedAt) {
      return false;
    }
    prices.note(tick.symbol, tick.firstTickWord, tick.secondTickWord);
    if (faulted) {
      return false;
    }
    advanceTime(tick.causeTimeNs);
    beginCallback();
    try {
      code.onTick(context, tick);
      checkBudgets();
    } catch (Throwable bug) {
      abort("onTick", bug);
      return true;
    }
    commit();
    return true;
  }

  /** Fires the timers that are due. One that is set again waits for the next clock entry. */
  void clock() {
    long clockNs = cursor.causeTimeNs;
    advanceTime(clockNs);
    if (hasChores) {
      doChores();
    }
    Timers timers = ledger.timers;
    for (long due = timers.due(clockNs); due != 0; due &= timers.due(clockNs)) {
      int timer = timers.earliest(due);
      due &= ~Timers.bit(timer);
      timers.cancel(timer);
      run(Callback.TIMER, timer);
      if (faulted) {
        // Its timers wait for the code that fixes it.
        timers.restore(timer);
        return;
      }
    }
  }

  private void doChores() {
    tellSession();
    hasChores = desk.cancelBelow(ledger.standing.get(ReplicaFields.Field.CANCEL_BELOW_ID));
    announceIntents();
  }

  private void session(Entry.Session session) {
    advanceTime(session.timeNs());
    boolean revised = ledger.standing.followsRevisedRules();
    // A strategy that is deployed during the day hears of the open hours after it.
    cursor.causedBy(Order.Cause.COMMAND, revised ? timeNs : session.timeNs());
    if (ledger.standing.raise(ReplicaFields.Field.DAY, Sequences.day(session.feedSequence()))) {
      ledger.beginDay();
    }
    ledger.standing.set(ReplicaFields.Field.MARKET_OPEN, session.open() ? 1 : 0);
    if (revised && session.open()) {
      ledger.standing.set(ReplicaFields.Field.OPENED_NS, session.timeNs());
    }
    tellSession();
  }

  /** The open is logged again for each strategy that is deployed during the day. */
  private void tellSession() {
    long open = isMarketOpen() ? ledger.standing.get(ReplicaFields.Field.DAY) : 0;
    while (!faulted && open != ledger.standing.get(ReplicaFields.Field.TOLD_OPEN)) {
      // One that was faulted through a night hears of the close first.
      boolean closes = ledger.standing.get(ReplicaFields.Field.TOLD_OPEN) != 0;
      run(closes ? Callback.CLOSE : Callback.OPEN, 0L);
      if (!faulted) {
        ledger.standing.set(ReplicaFields.Field.TOLD_OPEN, closes ? 0 : open);
      }
    }
  }

  private void feedGap(long missedItems) {
    cursor.causedBy(Order.Cause.COMMAND, timeNs);
    run(Callback.FEED_GAP, missedItems);
  }

  public <T> void run(Callback<T> callback, T argument) {
    if (faulted) {
      return;
    }
    beginCallback();
    try {
      callback.call().on(code, context, argument);
      checkBudgets();
    } catch (Throwable bug) {
      abort(callback.name(), bug);
      return;
    }
    commit();
  }

  private void beginCallback() {
    callbacks++;
    if (stopwatch != null) {
      stopwatch.start();
    }
    begin();
  }

  private void begin() {
    cursor.meter.reset(eventSteps);
    memory.begin();
  }

  /** The strategy may have caught what a budget threw. */
  private void checkBudgets() {
    cursor.meter.check();
    Region.checkWrites(memory);
  }

  private void commit() {
    memory.commit();
    if (stopwatch != null && !stopwatch.stop()) {
      stopwatch = null;
    }
    if (hasTicket) {
      hasTicket = false;
      desk.discardTicket();
    }
    announceIntents();
  }

  private void announceIntents() {
    while (newIntents > 0) {
      ledger.intents.read(ledger.intents.size() - newIntents--, cursor.scratch);
      cursor.listener.onIntent(replica, cursor.scratch);
    }
  }

  private void abort(String callback, Throwable bug) {
    memory.rollBack();
    newIntents = 0;
    fault(callback, bug);
  }

  public void fault(String callback, Throwable bug) {
    faulted = true;
    faultCause = bug;
    ledger.standing.setFault(callback + " at position " + cursor.position + " " + describe(bug));
    cursor.listener.onStanding(replica);
  }

  /**
   * The text is hashed, so it must be the same in both replicas. The messages of exceptions that
   * the JVM throws depend on its version and on what it has compiled, and are left out.
   */
  static String describe(Throwable bug) {
    Class<?> type = bug.getClass();
    if (type == BudgetExceeded.class) {
      return "took " + bug.getMessage();
    }
    boolean deliberate =
        type == IllegalArgumentException.class || type == IllegalStateException.class;
    return "threw " + type.getName() + (deliberate ? ": " + bug.getMessage() : "");
  }

  public void advanceTime(long eventNs) {
    timeNs = Math.max(timeNs, eventNs);
  }

  void flush() {
    ledger.standing.raise(ReplicaFields.Field.TIME_NS, timeNs);
    prices.flush();
  }

  public void countIntent() {
    newIntents++;
  }

  void noteTicket() {
    hasTicket = true;
  }

  public ReplayCursor cursor() {
    return cursor;
  }

  public long timeNs() {
    return timeNs;
  }

  boolean isMarketOpen() {
    return ledger.standing.get(ReplicaFields.Field.MARKET_OPEN) != 0;
  }

  public Denial bar() {
    // The latch is set within a callback, whose writes may be rolled back.
    boolean runaway = bar == Denial.NONE && ledger.standing.get(ReplicaFields.Field.RUNAWAY) != 0;
    return runaway ? Denial.RUNAWAY : bar;
  }

  boolean isPaused() {
    return standingBar() != Denial.NONE || ledger.standing.get(ReplicaFields.Field.RUNAWAY) != 0;
  }

  private Denial standingBar() {
    if (ledger.standing.get(ReplicaFields.Field.HALTED_AT) != 0) {
      return Denial.HALTED;
    }
    return ledger.standing.get(ReplicaFields.Field.PAUSED) != 0 ? Denial.PAUSED : Denial.NONE;
  }

  Optional<Throwable> faultCause() {
    return Optional.ofNullable(faultCause);
  }
}
