package dev.twinlane.gateway.state.order;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntHashSet;

/**
 * Deals with the requests that a takeover has shown the venue never to have taken.
 *
 * <p>After a quick takeover a strategy's get new numbers at once, in their order, and stay
 * unanswered as far as any emitter knows. That saves the four commits of a new epoch. If anything
 * may have changed its emitter's mind about one, all of them go back to that emitter.
 */
public final class DeadRequests {
  private static final long QUICK_NS = 400_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Router router;

  DeadRequests(GatewayState state, Book book, Router router) {
    this.state = state;
    this.book = book;
    this.router = router;
  }

  public void onOpened(Login login, List<AwaitedRequest> dead) {
    int rate = login.throttle.rate();
    if (state.version() < 5
        || (rate > 0 && (dead.size() > rate / 4 || !login.throttle.isHalfFree()))) {
      router.giveBack(dead);
      return;
    }
    IntHashSet goingBack = new IntHashSet();
    dead.stream()
        .filter(one -> !mayGoAgain(one))
        .forEach(one -> goingBack.add(one.order().root.strategy));
    List<AwaitedRequest> again = new ArrayList<>();
    List<AwaitedRequest> back = new ArrayList<>();
    dead.forEach(one -> (goingBack.contains(one.order().root.strategy) ? back : again).add(one));
    // A change refers to its order's last request, so none of the dead may be left.
    again.forEach(one -> book.stopAwaiting(one.order(), one.request()));
    again.forEach(one -> numberAgain(one.order(), one.request()));
    router.giveBack(back);
    again.forEach(one -> router.onSettled(one.order()));
  }

  private boolean mayGoAgain(AwaitedRequest dead) {
    LiveOrder order = dead.order();
    LiveOrder.Request request = dead.request();
    Order intent = request.intent();
    long timeNs = state.timeNs();
    return !request.isOwn()
        && timeNs - request.sentNs() < QUICK_NS
        && request.sentNs() > order.login.standing.haltedNs
        && !order.doomed
        && !order.chainBroken
        && !order.cannotBeSized(intent)
        && (intent.kind != Order.Kind.NEW || order.rests())
        && (intent.linked
            || !Order.tooOldToSend(
                timeNs - intent.causeTimeNs + order.login.writeDelayNs(), intent.maxAgeNs))
        && Objection.to(
                state, book.trackOf(order), intent, intent.kind == Order.Kind.NEW ? null : order)
            == null;
  }

  private void numberAgain(LiveOrder order, LiveOrder.Request request) {
    if (order.rests()) {
      router.send(order, request.id(), request.intent(), request.epoch());
      return;
    }
    StrategyTrack.Refusal refusal =
        new StrategyTrack.Refusal(
            request.intentId(),
            OrderBytes.of(request.intent()),
            request.epoch(),
            Reason.NONE,
            "its order has ended");
    book.trackOf(order).refusals.put(refusal.id(), refusal);
  }
}
