package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Detour;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.report.Copies;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a lost login's doomed orders through a surviving login, where the venue allows that.
 *
 * <p>Such a cancel is no request of its order, so it holds nothing up, and the order's own login
 * cancels as usual once it is back. Its ID finds the order, though. Its confirmation ends the order
 * once the books lack nothing, and says nothing of a request in doubt. {@code lost-login.pml}
 * checks these rules.
 */
public final class CrossCancels {
  /** The cluster version from which such a cancel's ID and its confirmation are kept. */
  public static final int CHAINED_FROM = 6;

  /** An ID of the gateway's own has only one capital otherwise. */
  private static final String MARK = "XX";

  private static final int STRATEGYS_ID_LENGTH = 20;
  private static final long RETRY_NS = 500_000_000L;
  private static final int MOST_TRIES = 8;
  private static final int REPEATS_AT_ONCE = 16;

  /** After a round of tries has failed, the next begins so much later. */
  private static final long PAUSE_NS = 8_000_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Router router;
  private final Transitions transitions;

  CrossCancels(GatewayState state, Book book, Router router, Transitions transitions) {
    this.transitions = transitions;
    this.state = state;
    this.book = book;
    this.router = router;
  }

  private boolean isChained() {
    return state.version() >= CHAINED_FROM;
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
        if (isChained()) {
          login.requests.from(0).forEach(inDoubt -> note(inDoubt.order()));
        }
      } else if (!needed && detour.inUse) {
        detour.end();
      }
      endPauses(login);
      if (detour.inUse) {
        send(login);
      }
    }
  }

  /** A repeat yields to the cancels of the surviving login's own orders. */
  private boolean hasRoomForRepeats(Login carrier) {
    return !isChained() || carrier.ownRequestsDue.isEmpty();
  }

  private void endPauses(Login login) {
    Detour detour = login.detour;
    Login carrier = detour.inUse ? carrierFor(login) : null;
    boolean isIdle = carrier != null && hasRoomForRepeats(carrier) && carrier.throttle.isHalfFree();
    if (detour.inUse && !isIdle) {
      return;
    }
    LiveOrder order;
    while ((order = book.agenda.due(Agenda.Task.CROSS_AGAIN, login, state.timeNs())) != null
        && detour.due.size() + detour.underWay.size() < REPEATS_AT_ONCE) {
      book.agenda.remove(Agenda.Task.CROSS_AGAIN, order);
      detour.done.remove(order.ids.get(0));
      note(order);
    }
  }

  /** Call it when an order may have become doomed, or have got its OrderID. */
  void consider(LiveOrder order) {
    if (note(order)) {
      send(order.login);
    }
  }

  private void noteAll(OrderList orders) {
    for (LiveOrder order = orders.after(Long.MIN_VALUE);
        order != null;
        order = orders.after(order.root.id)) {
      note(order);
    }
  }

  private boolean note(LiveOrder order) {
    if (!reaches(order) || order.crossCancelledNs != 0) {
      return false;
    } else if (isChained()
        && order.requests.stream().anyMatch(request -> request.kind() == Order.Kind.CANCEL)) {
      // Its strategy's cancel may never have left the lost site.
      order.doomed = true;
      book.touch(order);
    }
    if (!order.doomed) {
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
          && hasRoomForRepeats(carrier)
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
    if (order == null || !order.doomed || !reaches(order) || order.crossCancelledNs != 0) {
      return;
    } else if (tries == MOST_TRIES) {
      stopTrying(order, true);
      return;
    }
    Order own = new Order();
    own.strategy = order.root.strategy;
    own.kind = Order.Kind.CANCEL;
    own.maxAgeNs = Order.NEVER_EXPIRES;
    String id = MARK + router.nextOwnId().substring(1);
    List<String> possible = isChained() ? order.possibleIds() : List.of(order.lastId());
    String originalId = possible.get(tries % possible.size());
    if (isChained()) {
      book.addCrossId(order, id);
    }
    carrier.ownShare.onSent();
    carrier.send(
        number -> new Outgoing.Unawaited(number, order.request(number, id, own, originalId)));
    order.login.detour.underWay.put(name, new Detour.Attempt(name, state.timeNs(), tries + 1));
  }

  private void stopTrying(LiveOrder order, boolean mayRest) {
    order.login.detour.done.add(order.ids.get(0));
    if (mayRest && isChained() && order.rests()) {
      book.agenda.put(Agenda.Task.CROSS_AGAIN, order, state.timeNs() + PAUSE_NS);
    }
  }

  /**
   * Hears the answer to such a cancel. Returns whether it may end its order in the books now. If it
   * {@code confirms} the cancel and may not, it is kept.
   */
  public boolean onAnswer(LiveOrder order, Execution news, boolean confirms) {
    boolean endsIt = confirms && Copies.endsIt(order, news);
    if (confirms && !endsIt && isChained() && order.rests()) {
      order.crossCancelledNs = news.timeNs();
      order.crossCancelledTotal = news.filledQuantity();
    }
    Detour.Attempt attempt = order.login.detour.underWay.get(order.ids.get(0));
    if (attempt != null && (confirms || news.kind() == Execution.Kind.NOTHING_TO_CHANGE)) {
      // Some venues call an ID cancelled once a replace has taken its place.
      boolean ended =
          news.facts().status() == Execution.Status.ENDED && order.possibleIds().size() == 1;
      onOutcome(order, attempt, !confirms && !ended);
    }
    return endsIt;
  }

  /** A venue that calls an order unknown may have it under another ID. */
  private void onOutcome(LiveOrder order, Detour.Attempt attempt, boolean mayRest) {
    boolean hasAnotherId = mayRest && isChained() && attempt.tries() < order.possibleIds().size();
    Login carrier = hasAnotherId ? carrierFor(order.login) : null;
    if (hasAnotherId && carrier == null) {
      return;
    }
    order.login.detour.underWay.remove(attempt.order());
    if (carrier != null) {
      cancel(attempt.order(), attempt.tries(), carrier);
    } else {
      stopTrying(order, mayRest);
    }
    send(order.login);
  }

  /**
   * Ends an order whose cancel is confirmed, if the books have caught up with that confirmation.
   * Returns whether it has. Its own login tells the end in its place while it replays.
   */
  boolean endIfConfirmed(LiveOrder order) {
    if (order.crossCancelledNs == 0) {
      return false;
    }
    Holding holding = order.login.holding();
    boolean isBack = holding.isOpen() && !order.login.standing.isLost();
    boolean ends =
        order.rests()
            && (isBack || (!order.recounted && (holding.isOpen() || holding.isFree())))
            && order.requests.stream().allMatch(request -> request.kind() == Order.Kind.CANCEL)
            && order.filledQuantity == order.crossCancelledTotal;
    if (ends) {
      transitions.cancel(order, state.now("it was cancelled through another login"));
    }
    if (!order.rests()) {
      book.touch(order);
      order.crossCancelledNs = 0;
      order.crossCancelledTotal = 0;
    }
    return ends;
  }
}
