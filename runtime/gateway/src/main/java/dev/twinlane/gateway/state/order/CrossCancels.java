package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Detour;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.report.Copies;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a lost login's doomed orders through a surviving login, where the venue allows that.
 *
 * <p>Such a cancel is no request of its order, so it holds nothing up, and the order's own login
 * cancels as usual once it is back. Its answer ends the order only if it shows that the books lack
 * nothing. It says nothing of a request in doubt. {@code lost-login.pml} checks these rules.
 */
public final class CrossCancels {
  /** An ID of the gateway's own has only one capital otherwise. */
  private static final String MARK = "XX";

  private static final int STRATEGYS_ID_LENGTH = 20;
  private static final long RETRY_NS = 500_000_000L;
  private static final int MOST_TRIES = 8;

  private final GatewayState state;
  private final Book book;
  private final Router router;

  CrossCancels(GatewayState state, Book book, Router router) {
    this.state = state;
    this.book = book;
    this.router = router;
  }

  public static boolean hasMade(String id) {
    return id.length() < STRATEGYS_ID_LENGTH && id.startsWith(MARK);
  }

  /** Returns whether an order would be cancelled this way if it were doomed. */
  static boolean reaches(LiveOrder order) {
    return order.login.detour.inUse && order.rests() && !order.venueId.isEmpty();
  }

  void onPulse() {
    for (Login login : state.logins()) {
      Detour detour = login.detour;
      boolean needed = detour.allowed && login.standing.isLost();
      if (needed && !detour.inUse) {
        detour.inUse = true;
        book.accounts().forEach(account -> noteAll(account.uncancelled));
      } else if (!needed && detour.inUse) {
        detour.end();
      }
      if (detour.inUse) {
        send(login);
      }
    }
  }

  /** Call it when an order may have become doomed, or have got its OrderID. */
  void consider(LiveOrder order) {
    if (note(order)) {
      send(order.login);
    }
  }

  private static void noteAll(OrderList orders) {
    for (LiveOrder order = orders.after(Long.MIN_VALUE);
        order != null;
        order = orders.after(order.root.id)) {
      note(order);
    }
  }

  private static boolean note(LiveOrder order) {
    if (!order.doomed || !reaches(order)) {
      return false;
    }
    Detour detour = order.login.detour;
    String name = order.ids.get(0);
    return !detour.underWay.containsKey(name)
        && !detour.done.contains(name)
        && detour.due.add(name);
  }

  /** A refused cancel keeps its place in the window, so a venue that refuses all gets few. */
  private void send(Login lost) {
    Detour detour = lost.detour;
    Login carrier;
    while ((carrier = carrierFor(lost)) != null) {
      Detour.Attempt oldest =
          detour.underWay.isEmpty() ? null : detour.underWay.values().iterator().next();
      if (oldest != null
          && state.timeNs() - oldest.sentNs() > RETRY_NS
          && !carrier.hearing.isStalled(state.timeNs())) {
        detour.underWay.remove(oldest.order());
        cancel(oldest.order(), oldest.tries(), carrier);
      } else if (!detour.due.isEmpty() && detour.underWay.size() < Login.WINDOW) {
        cancel(detour.due.pollFirst(), 0, carrier);
      } else {
        return;
      }
    }
  }

  private @Nullable Login carrierFor(Login lost) {
    Login login = state.choice().survivorOf(lost);
    return login != null
            && login.throttle.hasRoom(true)
            && !(state.feed().isOpen() && login.ownShare.isUsedUp(login.throttle.rate()))
        ? login
        : null;
  }

  private void cancel(String name, int tries, Login carrier) {
    LiveOrder order = book.find(name);
    if (order == null || !order.doomed || !reaches(order)) {
      return;
    } else if (tries == MOST_TRIES) {
      order.login.detour.done.add(name);
      return;
    }
    Order own = new Order();
    own.strategy = order.root.strategy;
    own.kind = Order.Kind.CANCEL;
    own.maxAgeNs = Order.NEVER_EXPIRES;
    String id = MARK + router.nextOwnId().substring(1);
    carrier.ownShare.onSent();
    carrier.send(number -> new Outgoing.Unawaited(number, order.request(number, id, own)));
    order.login.detour.underWay.put(name, new Detour.Attempt(name, state.timeNs(), tries + 1));
  }

  /** Hears the answer to such a cancel. Returns whether it may end its order in the books. */
  public boolean onAnswer(LiveOrder order, Execution news) {
    boolean cancelled = news.kind() == Execution.Kind.CANCELLED && news.leavesQuantity() <= 0;
    Detour detour = order.login.detour;
    if ((cancelled || news.kind() == Execution.Kind.NOTHING_TO_CHANGE)
        && detour.underWay.remove(order.ids.get(0)) != null) {
      detour.done.add(order.ids.get(0));
      send(order.login);
    }
    return Copies.endsIt(order, news);
  }
}
