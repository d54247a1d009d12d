package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges which logins are prompt, and which one a new order should use. It changes nothing. */
public final class LoginChoice {
  /**
   * New orders avoid a login whose holder has been silent for this long, or whose way to the venue
   * takes as long, if another is open.
   */
  public static final long LIVELY_NS = 100_000_000L;

  private final GatewayState state;

  public LoginChoice(GatewayState state) {
    this.state = state;
  }

  /** Returns how long the quickest open login's way to its venue and back seems to take, or 0. */
  public long leastDelayNs() {
    long leastNs = Long.MAX_VALUE;
    for (Login login : state.logins()) {
      if (login.holding().isOpen()) {
        leastNs = Math.min(leastNs, login.hearing.delayNs(state.timeNs()));
      }
    }
    return leastNs == Long.MAX_VALUE ? 0 : leastNs;
  }

  /** Returns whether a venue has just answered a site in good time. */
  public boolean echoesAt(Site site, int venue) {
    return state.loginsAt(venue).stream()
        .anyMatch(
            login ->
                login.holding().isAt(site)
                    && login.hearing.hasJustEchoed(state.timeNs())
                    && login.hearing.delayNs(state.timeNs()) <= LIVELY_NS);
  }

  /** Returns whether an open login is slow beside a lively one, and the venue itself is not. */
  public boolean isWorthLeaving(Login login) {
    return !isLively(login)
        && login.hearing.reportDelayNs() <= LIVELY_NS
        && state.loginsAt(login.venue()).stream()
            .anyMatch(one -> one.holding().isOpen() && !one.standing.isDropCopy && isLively(one));
  }

  private boolean isLively(Login open) {
    long holderSilentNs =
        state.timeNs() - state.tenure(open.holding().holder().orElseThrow()).heardNs();
    return Math.max(holderSilentNs, open.hearing.delayNs(state.timeNs())) <= LIVELY_NS;
  }

  /** Returns whether a site is back, and the other has orders on all of a venue's logins. */
  public boolean awaitsLogin(Site site, int venue) {
    return state.tenure(site).present()
        && state.loginsAt(venue).stream()
            .filter(login -> !login.isRetired())
            .allMatch(login -> login.holding().isAt(site.other()) && login.hasOrders());
  }

  /** Returns a login that serves a venue on while another is lost, if any does. */
  public @Nullable Login survivorOf(Login lost) {
    if (!lost.standing.isLost()) {
      return null;
    }
    Login full = null;
    for (Login login : state.loginsAt(lost.venue())) {
      if (login.isAttended(state.timeNs())
          && !login.standing.isDropCopy
          && !login.hearing.isSilent(state.timeNs())) {
        if (login.throttle.hasRoom(true)) {
          return login;
        }
        full = login;
      }
    }
    return full;
  }

  public boolean takesOrders() {
    for (int venue = 0; venue < state.venues().size(); venue++) {
      if (loginForNewOrders(venue, null, null, true) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the login for a strategy that has nothing unanswered, or null if none may be used.
   *
   * @param wanted the one to use if it is fit
   * @param site whose logins to prefer to the others
   */
  public @Nullable Login loginForNewOrders(
      int venue, @Nullable Login wanted, @Nullable Site site, boolean urgent) {
    if (state.reports().isFull()) {
      return null;
    } else if (wanted != null
        && isUsable(wanted)
        && isLively(wanted)
        && wanted.throttle.hasRoom(urgent)) {
      return wanted;
    }
    Login other = null;
    Login full = null;
    Login silent = null;
    List<Login> logins = state.loginsAt(venue);
    for (int i = 0; i < logins.size(); i++) {
      Login login = logins.get(i);
      if (!isUsable(login)) {
        continue;
      }
      if (!isLively(login)) {
        silent = silent == null ? login : silent;
      } else if (!login.throttle.hasRoom(urgent)) {
        full = login;
      } else if (site != null && login.holding().isAt(site)) {
        return login;
      } else {
        other = other == null ? login : other;
      }
    }
    return other != null ? other : full != null ? full : silent;
  }

  private boolean isUsable(Login login) {
    return login.holding().isOpen()
        && !login.hearing.isSilent(state.timeNs())
        && !login.isRetired();
  }
}
