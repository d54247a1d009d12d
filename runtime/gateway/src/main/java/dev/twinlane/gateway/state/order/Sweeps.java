package dev.twinlane.gateway.state.order;

import dev.twinlane.wire.CancelScope;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the orders that a halt or a close has ended. From version 5 it looks at only so many
 * between two pulses, and goes on at the next, so that a large book stops nothing.
 */
public final class Sweeps {
  static final int BETWEEN_PULSES = 512;

  private final Book book;
  private final ArrayDeque<Sweep> unfinished = new ArrayDeque<>();
  private int seenSincePulse;

  record Saved(List<Sweep> unfinished, int seenSincePulse) {
    static final Saved EMPTY = new Saved(List.of(), 0);
  }

  Sweeps(Book book) {
    this.book = book;
  }

  void load(Saved saved) {
    saved.unfinished.forEach(sweep -> book.account(sweep.strategy()).sweeps++);
    unfinished.addAll(saved.unfinished);
    seenSincePulse = saved.seenSincePulse;
  }

  Saved saved() {
    return new Saved(List.copyOf(unfinished), seenSincePulse);
  }

  void begin(Account account, Sweep.Cause cause, Router router, boolean inSteps) {
    boolean concernsIt =
        cause
            .close()
            .map(close -> account.hasOrdersAt(close.venue()))
            .orElse(!account.orders.isEmpty());
    if (concernsIt && cause.scope() != CancelScope.NONE) {
      account.sweeps++;
      Sweep rest =
          walk(
              new Sweep(cause, account.strategy, Long.MIN_VALUE, account.orders.newestId()),
              router,
              inSteps);
      if (rest != null) {
        unfinished.add(rest);
      }
    }
  }

  void onPulse(Router router) {
    seenSincePulse = 0;
    goOn(router, true);
  }

  /** Ends all at once, before something changes what their causes mean. */
  public void finish(Router router) {
    goOn(router, false);
  }

  private void goOn(Router router, boolean inSteps) {
    while (!unfinished.isEmpty()) {
      Sweep rest = walk(unfinished.remove(), router, inSteps);
      if (rest != null) {
        unfinished.addFirst(rest);
        return;
      }
    }
  }

  /** Returns what is left of a sweep, if anything is. */
  private @Nullable Sweep walk(Sweep sweep, Router router, boolean inSteps) {
    Account account = book.account(sweep.strategy());
    long afterId = sweep.afterId();
    LiveOrder order;
    while ((order = account.orders.after(afterId)) != null && order.root.id <= sweep.upToId()) {
      if (inSteps && seenSincePulse == BETWEEN_PULSES) {
        return new Sweep(sweep.cause(), sweep.strategy(), afterId, sweep.upToId());
      }
      seenSincePulse += inSteps ? 1 : 0;
      afterId = order.root.id;
      if (router.isEndedBy(sweep.cause(), account, order)) {
        router.doom(order);
      }
    }
    account.sweeps--;
    return null;
  }
}
