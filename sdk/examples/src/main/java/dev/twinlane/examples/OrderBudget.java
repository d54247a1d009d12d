package dev.twinlane.examples;

import dev.twinlane.api.Context;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Table;

/**
 * A token bucket in log time that holds a strategy to its {@code orders_per_second}. Every intent
 * takes a token. A hedge takes one even when there is none, and later orders wait for the debt.
 */
final class OrderBudget {
  /** How much of the schedule can be saved up while there are no ticks to act on. */
  private static final long SAVINGS_NS = 10_000_000_000L;

  private static final long MAX_WAIT_NS = 1_000_000_000;

  private enum Field {
    /** Before this there is surely no token, which spares most ticks the arithmetic. */
    NOT_BEFORE_NS,
    OPENED_NS,
    SPENT
  }

  private final Schedule schedule;
  private final Table<Field> state;

  OrderBudget(Setup setup) {
    schedule = new Schedule(setup.parameters().text("orders_per_second", "1"));
    state = setup.table("budget", Field.class, 1);
  }

  /** Starts with part of a token, so that strategies with one schedule do not act in step. */
  void open(long nowNs, double headStart) {
    state.set(0, Field.NOT_BEFORE_NS, 0);
    state.set(0, Field.OPENED_NS, nowNs);
    state.setDouble(0, Field.SPENT, -headStart);
  }

  boolean hasToken(Context context) {
    return context.timeNs() >= state.get(0, Field.NOT_BEFORE_NS)
        && context.isMarketOpen()
        && count(context.timeNs());
  }

  private boolean count(long nowNs) {
    long elapsedNs = nowNs - state.get(0, Field.OPENED_NS);
    double rate = schedule.ratePerNs(elapsedNs);
    double tokens = schedule.total(elapsedNs) - state.getDouble(0, Field.SPENT);
    if (tokens < 1) {
      long waitNs = (long) Math.min((1 - tokens) / rate, MAX_WAIT_NS);
      waitUntil(nowNs + Math.min(waitNs, schedule.nextChangeNs(elapsedNs) - elapsedNs));
      return false;
    }
    spend(Math.max(0, tokens - 2 - rate * SAVINGS_NS));
    return true;
  }

  void spend(double tokens) {
    state.setDouble(0, Field.SPENT, state.getDouble(0, Field.SPENT) + tokens);
  }

  void waitUntil(long timeNs) {
    state.set(0, Field.NOT_BEFORE_NS, timeNs);
  }

  double ratePerNs(long nowNs) {
    return schedule.ratePerNs(nowNs - state.get(0, Field.OPENED_NS));
  }
}
