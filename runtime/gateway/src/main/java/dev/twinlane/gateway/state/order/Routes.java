package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.LoginChoice;
import dev.twinlane.gateway.state.login.Spread;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** Chooses the login for the intent at the head of a track. It changes nothing. */
final class Routes {
  private final GatewayState state;
  private final Router router;
  private final StuckChanges stuck;

  Routes(GatewayState state, Router router, StuckChanges stuck) {
    this.state = state;
    this.router = router;
    this.stuck = stuck;
  }

  /** Returns the login that could take an intent now, if any. It changes nothing. */
  @Nullable Login loginFor(StrategyTrack track, Order intent, @Nullable LiveOrder order) {
    boolean bound = !track.unanswered.isEmpty();
    boolean urgent = track.queue.isUrgent();
    Login login =
        order != null ? order.login : bound ? track.login() : loginForNewOrders(track, urgent);
    // Two logins share no order of arrival.
    if (login == null || !login.holding().isOpen() || (bound && login != track.login())) {
      return null;
    }
    if ((order == null && bound && isLeaving(track, login, urgent))
        || router.isHeldBack(track, intent, login)
        || mayBeFreedByACopy(track, login)) {
      return null;
    }
    boolean heard = intent.kind == Order.Kind.CANCEL || !login.hearing.isSilent(state.timeNs());

    return heard && login.throttle.hasRoom(urgent) ? login : null;
  }

  /**
   * Returns whether a new order should wait for a track's answers, and then use another login. A
   * busy strategy always has a request unanswered, and would otherwise never leave.
   */
  private boolean isLeaving(StrategyTrack track, Login login, boolean urgent) {
    Login newest = track.loginOfNewestOrder();
    if (login.isRetired()) {
      return !stuck.staysPending(track, login);
    } else if (newest != null && newest != login) {
      // With orders on two logins it waits at each change between them, so the older must drain.
      return newest == loginForNewOrders(track, urgent)
          && !(router.watchesForStuckChanges() && stuck.staysPending(track, login));
    }
    // One that keeps replacing its orders would have to come back, and wait again each time.
    return state.timeNs() - track.replacedNs > Router.LONGEST_WAIT_NS
        && (state.choice().isWorthLeaving(login)
            || (goesHome(track, login) && loginForNewOrders(track, urgent) != login))
        && !(router.watchesForStuckChanges() && stuck.staysPending(track, login));
  }

  /** No copy could show a further request for a silent holder, which would bind the track anew. */
  private boolean mayBeFreedByACopy(StrategyTrack track, Login login) {
    return login.standing.hasDropCopy
        && !login.isAttended(state.timeNs())
        && !login.holding().isAt(track.account.site);
  }

  private boolean goesHome(StrategyTrack track, Login login) {
    return state.version() >= 5
        && state.spread().sendsHome(login, track.account.strategy, track.account.site);
  }

  /**
   * A login at the emitter's site fails only with it. But each change of login costs a round trip,
   * so a strategy stays where its orders rest, unless that holder has missed its pulses or the
   * {@link Spread} needs it elsewhere.
   */
  private @Nullable Login loginForNewOrders(StrategyTrack track, boolean urgent) {
    LoginChoice choice = state.choice();
    Site emitter = track.account.site;
    Login last = track.loginOfNewestOrder();
    Site holder = last == null ? null : router.punctualHolder(track, last);
    if (state.version() < 5) {
      return holder != null && !choice.awaitsLogin(holder.other(), track.venue)
          ? choice.loginForNewOrders(track.venue, last, null, urgent)
          : choice.loginForNewOrders(track.venue, null, emitter, urgent);
    }
    if (last != null
        && holder == null
        && !last.isRetired()
        && last.standing.isSoonBack(state.timeNs())) {
      return null; // With orders on two logins, it would wait at each change between them.
    }
    boolean stays = last != null && holder != null && !last.isRetired() && !goesHome(track, last);
    Login wanted =
        stays ? last : state.spread().homeOf(track.account.strategy, emitter, track.venue);
    return choice.loginForNewOrders(track.venue, wanted, emitter, urgent);
  }
}
