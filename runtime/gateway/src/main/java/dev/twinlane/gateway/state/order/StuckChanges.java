package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Throttle;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/**
 * Judges when a cancel or a replace that cannot be sent must stop holding up its queue. Nothing may
 * pass it, so the gateway rejects it. An order that was to end gets the gateway's own cancel, which
 * has no place in its strategy's order.
 */
final class StuckChanges {
  /** Longer than a login takes to move, and well within the usual age limit. */
  private static final long PATIENCE_NS = 200_000_000L;

  /** Bounds the search of a long queue, and of a strategy's orders at other venues. */
  private static final int MOST_SEARCHED = 64;

  /** After so many refusals, only the gateway's own cancel goes on, which backs off. */
  private static final int MOST_CANCELS = 2;

  private final GatewayState state;

  enum Obstacle {
    PENDING("an earlier request for the order is unanswered"),
    REFUSED("the venue keeps refusing to cancel the order"),
    PENDING_ELSEWHERE("an earlier request on another login is unanswered"),
    UNSIZED("it is not yet known how the venue counts an order's fills"),
    LOGIN_DOWN("the order's login is down"),
    /** Another login can cancel the order, which then rests at no price that is out of date. */
    LOGIN_LOST("the order's login is lost"),
    LOGIN_LEFT("its strategy has left the order's login");

    private final String words;

    Obstacle(String words) {
      this.words = words;
    }

    String words(boolean ends) {
      return "the gateway did not send it, since "
          + words
          + (ends ? ". It cancels the order as soon as it can" : "");
    }
  }

  StuckChanges(GatewayState state) {
    this.state = state;
  }

  static boolean isOneCancelTooMany(Order change, LiveOrder order) {
    return change.kind == Order.Kind.CANCEL
        && order.cancelsSent >= MOST_CANCELS
        && order.requests.isEmpty();
  }

  /** Returns why the change at the head of a queue is to be rejected now, if it is. */
  @Nullable Obstacle toStepAsideFor(StrategyTrack track, Order change, LiveOrder order) {
    Obstacle obstacle =
        isOneCancelTooMany(change, order)
            ? Obstacle.REFUSED
            : order.cannotBeSized(change) ? Obstacle.UNSIZED : obstacle(track, order);
    boolean mustGo = change.linked || change.maxAgeNs == Order.NEVER_EXPIRES;
    if (obstacle == null || (change.kind != Order.Kind.CANCEL && mustGo)) {
      return null;
    }
    long timeNs = state.timeNs();
    // A lost login has used up the patience of every change that is still to come for it.
    boolean lost =
        !track.reaches(order.login, timeNs) && state.choice().survivorOf(order.login) != null;
    if (lost && CrossCancels.reaches(order)) {
      return Obstacle.LOGIN_LOST;
    } else if (lost && harms(track, PATIENCE_NS)) {
      return obstacle;
    }
    long waitedNs = track.queue.waitedNs(timeNs);
    boolean due =
        switch (obstacle) {
          case PENDING -> {
            long stuckNs = Math.min(waitedNs, timeNs - order.requests.get(0).sentNs());
            yield (order.chainBroken && stuckNs > Router.LONGEST_WAIT_NS) || harms(track, stuckNs);
          }
          case REFUSED ->
              (!order.doomed && order.vanishedNs == 0)
                  || track.queue.hasNewOrders()
                  || waitedNs > PATIENCE_NS;
          case LOGIN_DOWN, LOGIN_LOST, PENDING_ELSEWHERE, UNSIZED -> harms(track, waitedNs);
          case LOGIN_LEFT ->
              (track.login() != null
                      && track.login() != order.login
                      && (waitedNs > Router.LONGEST_WAIT_NS + Throttle.WINDOW_NS
                          || !isNearItsRate(track.venue))
                      && harms(track, waitedNs))
                  || (change.kind == Order.Kind.CANCEL
                      && order.login.hearing.delayNs(timeNs) > PATIENCE_NS
                      && state.choice().isWorthLeaving(order.login));
        };
    return due || waitsForAnotherLogin(track, change, order) ? obstacle : null;
  }

  /** The gateway's own cancel could go now, so the order need not rest for that answer. */
  private boolean waitsForAnotherLogin(StrategyTrack track, Order change, LiveOrder order) {
    Login bound = track.login();
    return change.kind == Order.Kind.CANCEL
        && order.requests.isEmpty()
        && bound != null
        && bound != order.login
        && track.queue.waitedNs(state.timeNs()) > PATIENCE_NS
        && track.reaches(order.login, state.timeNs())
        && (!bound.holding().isOpen() || staysPending(track, bound));
  }

  /** Returns whether the venue takes its time over a track's request, and the way is not why. */
  boolean staysPending(StrategyTrack track, Login login) {
    LiveOrder.Request oldest = login.requests.oldestFor(track.account.strategy);
    return oldest != null
        && login.holding().isOpen()
        && oldest.sentNs() < state.timeNs() - PATIENCE_NS
        && (login.requests.hasReached(oldest) || !state.choice().isWorthLeaving(login));
  }

  /** Returns whether a rate may be why a strategy waits, and uses two logins. */
  private boolean isNearItsRate(int venue) {
    return state.loginsAt(venue).stream().anyMatch(login -> !login.throttle.isHalfFree());
  }

  private @Nullable Obstacle obstacle(StrategyTrack track, LiveOrder order) {
    if (!order.requests.isEmpty() && !order.mayChain()) {
      return Obstacle.PENDING;
    } else if (!track.reaches(order.login, state.timeNs())) {
      return Obstacle.LOGIN_DOWN;
    }
    Login newest = track.loginOfNewestOrder(MOST_SEARCHED);
    boolean left = newest != null && newest != order.login && track.reaches(newest, state.timeNs());
    if (left) {
      return Obstacle.LOGIN_LEFT;
    }
    Login bound = track.login();
    boolean held =
        bound != null
            && bound != order.login
            && (!bound.holding().isOpen() || staysPending(track, bound));
    return held ? Obstacle.PENDING_ELSEWHERE : null;
  }

  /** Returns whether the wait is long, or has used half of an intent's time, and one could go. */
  private boolean harms(StrategyTrack track, long waitedNs) {
    if (waitedNs < Math.min(PATIENCE_NS, track.queue.expiryNs() - state.timeNs())) {
      return false;
    }
    Login bound = track.login();
    Login next =
        bound != null ? bound : state.choice().loginForNewOrders(track.venue, null, null, true);
    return next != null
        && next.holding().isOpen()
        && next.throttle.hasRoom(track.queue.isUrgent())
        && (track.queue.hasNewOrders()
            || track
                .queue
                .newestFirst()
                .limit(MOST_SEARCHED)
                .map(one -> track.account.orders.get(one.intent().rootId))
                .anyMatch(order -> order != null && obstacle(track, order) == null));
  }
}
