package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a venue's logins spread over the sites, and its strategies over the logins, so that a lost
 * site costs the other site's strategies nothing.
 *
 * <p>What a site holds beyond its share is <em>spare</em>. A spare login is kept free of orders, so
 * that the other site can have it back at once, and no cancel on disconnect costs anything.
 */
public final class Spread {
  /** Mixes a strategy's number, since homes often alternate with it. */
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private final GatewayState state;

  public Spread(GatewayState state) {
    this.state = state;
  }

  /** Returns how many of so many logins one site may keep. */
  public static int shareOf(int logins) {
    return (logins + 1) / 2;
  }

  /** The spare logins are those that a site has opened last, and so has taken over. */
  public void onPulse() {
    for (int venue = 0; venue < state.venues().size(); venue++) {
      List<Login> logins = state.loginsAt(venue);
      int listed = 0;
      int north = 0;
      int south = 0;
      for (Login login : logins) {
        listed += login.isRetired() ? 0 : 1;
        north += servesAt(login, Site.NORTH) ? 1 : 0;
        south += servesAt(login, Site.SOUTH) ? 1 : 0;
      }
      Site fuller = north > south ? Site.NORTH : Site.SOUTH;
      boolean uneven = Math.max(north, south) > shareOf(listed);
      for (Login login : logins) {
        login.standing.spare =
            uneven && servesAt(login, fuller) && elders(login, fuller) >= shareOf(listed);
      }
    }
  }

  private static boolean servesAt(Login login, Site site) {
    return !login.isRetired() && login.holding().isOpen() && login.holding().isAt(site);
  }

  private int elders(Login login, Site site) {
    int elders = 0;
    boolean listedBefore = true;
    for (Login other : state.loginsAt(login.venue())) {
      listedBefore &= other != login;
      boolean elder =
          other.openedNs() < login.openedNs()
              || (other.openedNs() == login.openedNs() && listedBefore);
      elders += elder && servesAt(other, site) ? 1 : 0;
    }
    return elders;
  }

  /** Returns a strategy's own login, which is at its emitter's site if one is. */
  public @Nullable Login homeOf(int strategy, Site emitter, int venue) {
    Login near = pick(strategy, emitter, true, venue);
    return near != null ? near : pick(strategy, emitter.other(), false, venue);
  }

  /** A late pulse does not count against a holder that fails only with the strategy's emitter. */
  private @Nullable Login pick(int strategy, Site site, boolean isEmitters, int venue) {
    List<Login> logins = state.loginsAt(venue);
    int count = 0;
    for (int i = 0; i < logins.size(); i++) {
      count += isHome(logins.get(i), site, isEmitters) ? 1 : 0;
    }
    int place = (int) ((Integer.toUnsignedLong(strategy * GOLDEN_RATIO) * count) >>> Integer.SIZE);
    for (int i = 0; i < logins.size(); i++) {
      if (isHome(logins.get(i), site, isEmitters) && place-- == 0) {
        return logins.get(i);
      }
    }
    return null;
  }

  private boolean isHome(Login login, Site site, boolean isEmitters) {
    return servesAt(login, site)
        && !login.standing.spare
        && (isEmitters || login.isAttended(state.timeNs()));
  }

  /**
   * Returns whether a strategy's new orders should leave a login that works, for its home. Each
   * change of login costs a round trip, so they do only if that is steady or the login is wanted.
   */
  public boolean sendsHome(Login login, int strategy, Site emitter) {
    if (login.standing.spare) {
      Site other = login.holding().isAt(Site.NORTH) ? Site.SOUTH : Site.NORTH;
      return state.tenure(other).present() && state.silentNs(other) <= Login.PULSE_GRACE_NS;
    }
    Login home =
        login.holding().isAt(emitter) ? null : pick(strategy, emitter, true, login.venue());
    return home != null && home.standing.isSteady(state.timeNs());
  }
}
