package dev.twinlane.engine;

import dev.twinlane.wire.Order;
import dev.twinlane.wire.RationEntry;
import dev.twinlane.wire.RationEntry.Ration;
import java.util.concurrent.TimeUnit;

/**
 * Holds a replica to the logged {@link Ration}. A tick within it is delivered at once. Others are
 * held, and at each clock entry the symbols take turns to be brought up to date, as far as the
 * ration allows. So the strategy's work no longer depends on the feed's rate.
 */
public final class TickRation {
  /** So much of a ration can be saved up, so that a burst within it costs no tick. */
  private static final long SAVED_NS = 100_000_000;

  private enum Field {
    TICKS_PER_SECOND,
    /** The log time by which the ticks delivered so far are paid for. */
    PAID_NS,
    /** 1 while any tick is held. */
    HOLDING,
    NEXT_SYMBOL,
    HELD,
    SKIPPED,
    RELEASED,
    LAST_HELD_NS
  }

  static final int WORDS = Field.values().length;

  private static final Callback<TickRation> SKIPPED =
      new Callback<>(
          "onTicksSkipped",
          (code, context, ration) -> code.onTicksSkipped(context, ration.symbol, ration.missed));

  /**
   * What a replica has been spared.
   *
   * @param ticksPerSecond its ration, or {@link Ration#EVERY_TICK}
   * @param skipped how many ticks it has missed since it was deployed
   * @param lastHeldNs the log time at which a tick last had to wait, or 0
   */
  public record Summary(long ticksPerSecond, long skipped, long lastHeldNs) {
    public static final Summary NONE = new Summary(Ration.EVERY_TICK, 0, 0);
  }

  private final Runner runner;
  private final Ledger ledger;
  private final Region words;
  private final HeldTicks held;

  /**
   * Shows a held tick. It is of the usual class, so that a strategy's compiled code stays valid.
   */
  private final ReplayCursor shown = new ReplayCursor(0, new Replayer.Listener() {});

  private boolean declared;
  private int symbol;
  private long missed;

  /** No part of the state. */
  private boolean standbyLate;

  TickRation(Runner runner, Ledger ledger) {
    this.runner = runner;
    this.ledger = ledger;
    words = ledger.ration;
    held = ledger.heldTicks;
  }

  /** Returns whether its code has asked that ticks be skipped, whether or not they can be yet. */
  public boolean isDeclared() {
    return declared;
  }

  void setDeclared(boolean declared) {
    this.declared = declared;
  }

  /**
   * Returns whether its code lets ticks be skipped. Code that never started has declared that only
   * in a replica that resumed from a snapshot.
   */
  public boolean isAccepted() {
    return declared
        && ledger.fields.get(ReplicaFields.Field.STARTED) != 0
        && ledger.fields.follows(Rule.TICKS_RATIONED);
  }

  public long ticksPerSecond() {
    return get(Field.TICKS_PER_SECOND);
  }

  /** Returns how many ticks were ever not delivered at once. */
  public long heldTicks() {
    return get(Field.HELD);
  }

  /** Returns how many of those had their turn later. */
  public long releasedTicks() {
    return get(Field.RELEASED);
  }

  public long skippedTicks() {
    return get(Field.SKIPPED);
  }

  public long lastHeldNs() {
    return get(Field.LAST_HELD_NS);
  }

  public Summary summary() {
    return !runner.rationed && lastHeldNs() == 0
        ? Summary.NONE
        : new Summary(ticksPerSecond(), skippedTicks(), lastHeldNs());
  }

  /** Returns whether it has read a {@link RationEntry.StandbyLate} since the last call. */
  public boolean takeStandbyLate() {
    boolean was = standbyLate;
    standbyLate = false;
    return was;
  }

  void apply(RationEntry entry) {
    if (!(entry instanceof Ration ration)) {
      standbyLate = true;
    } else if (ration.epoch() == ledger.fields.get(ReplicaFields.Field.EPOCH) && isAccepted()) {
      change(ration.ticksPerSecond());
    }
  }

  private void change(long ticksPerSecond) {
    if (ticksPerSecond == Ration.EVERY_TICK) {
      releaseAll();
    }
    set(Field.TICKS_PER_SECOND, ticksPerSecond);
    set(Field.PAID_NS, Math.min(get(Field.PAID_NS), runner.timeNs()));
    runner.rationed = ticksPerSecond != Ration.EVERY_TICK;
  }

  /** Lets no tick pass until the ration changes. */
  void useUp() {
    set(Field.PAID_NS, Long.MAX_VALUE);
  }

  /** Returns whether the cursor's tick must wait, and then keeps it. */
  boolean holds(ReplayCursor tick) {
    if (endIfUnwanted()) {
      return false;
    }
    long nowNs = Math.max(runner.timeNs(), tick.timeNs());
    if (!isHolding() && get(Field.PAID_NS) <= nowNs) {
      pay(nowNs);
      return false;
    }
    held.put(tick);
    words.update(Field.HOLDING.ordinal(), 1);
    add(Field.HELD, 1);
    return true;
  }

  boolean isHolding() {
    return runner.rationed && get(Field.HOLDING) != 0;
  }

  void onClock() {
    if (!endIfUnwanted()) {
      release(runner.timeNs());
    }
  }

  /** Delivers all that is held, before news of the market that must not overtake a tick. */
  void releaseAll() {
    if (isHolding()) {
      long paidNs = get(Field.PAID_NS);
      set(Field.PAID_NS, 0);
      release(Long.MAX_VALUE);
      set(Field.PAID_NS, paidNs);
    }
  }

  /** A change cannot send orders, so new code that wants every tick gets the held ones later. */
  private boolean endIfUnwanted() {
    if (!declared) {
      change(Ration.EVERY_TICK);
    }
    return !declared;
  }

  private void release(long paidByNs) {
    ReplayCursor cursor = runner.cursor();
    Order.Cause cause = cursor.cause;
    long causeNs = cursor.causeTimeNs;
    if (isHolding()) {
      set(Field.LAST_HELD_NS, runner.timeNs());
      symbol = held.nextSymbol((int) get(Field.NEXT_SYMBOL));
      while (symbol >= 0 && get(Field.PAID_NS) <= paidByNs && !words.isDamaged()) {
        giveTurn();
        set(Field.NEXT_SYMBOL, symbol + 1L);
        symbol = held.nextSymbol(symbol + 1);
      }
      set(Field.HOLDING, symbol < 0 ? 0 : 1);
    }
    cursor.causedBy(cause, causeNs);
  }

  /** These prices are still the latest, so what they cause is only as old as the feed's time. */
  private void giveTurn() {
    missed = held.beginTurn(symbol);
    add(Field.SKIPPED, missed);
    boolean wanted = ledger.subscription.isSubscribed(symbol);
    runner.cursor().causedBy(Order.Cause.TICK, runner.knownMarketNs());
    boolean tellsGaps = ledger.fields.follows(Rule.HELD_TICKS_ARE_A_GAP);
    if (wanted && missed > 0 && !runner.run(SKIPPED, this) && tellsGaps) {
      runner.onUnheard(missed);
    }
    while (held.take(symbol, shown)) {
      pay(runner.timeNs());
      add(Field.RELEASED, 1);
      if (wanted && !runner.run(Callback.TICK, runner.shown(shown)) && tellsGaps) {
        runner.onUnheard(1);
      }
    }
  }

  private void pay(long nowNs) {
    long gapNs = TimeUnit.SECONDS.toNanos(1) / ticksPerSecond();
    set(Field.PAID_NS, Math.max(get(Field.PAID_NS), nowNs - SAVED_NS) + gapNs);
  }

  private long get(Field field) {
    return words.get(field.ordinal());
  }

  private void set(Field field, long value) {
    words.set(field.ordinal(), value);
  }

  private void add(Field field, long more) {
    set(field, get(field) + more);
  }
}
