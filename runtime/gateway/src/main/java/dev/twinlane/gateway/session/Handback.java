package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Spread;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Map;

/**
 * Has a site that holds more than its share of some logins give up one that has no orders. If the
 * other site cannot take it, it comes back, and is offered less and less often.
 */
final class Handback {
  /** How long the other site must have been back before it is offered a login. */
  private static final long FIRST_OFFER_NS = Connection.SECOND_NS;

  private static final long LONGEST_OFFER_GAP_NS = 60 * Connection.SECOND_NS;

  private final Site site;
  private final List<String> logins;
  private final Map<String, LoginSlot> slots;
  private int share;
  private int heldHere;
  private int heldThere;
  private long offerAtNs;
  private long offerGapNs = FIRST_OFFER_NS;

  Handback(Site site, List<String> logins, Map<String, LoginSlot> slots) {
    this.site = site;
    this.logins = logins;
    this.slots = slots;
  }

  void poll(GatewayState state, boolean otherIsAvailable, long nowNs) {
    int here = 0;
    int there = 0;
    int needed = 0;
    LoginSlot offered = null;
    for (String name : logins) {
      Login login = state.knownLogin(name);
      needed += login == null || login.isNeeded(state.feed()) ? 1 : 0;
      if (login == null || !login.holding().isOpen()) {
        continue;
      }
      if (login.holding().isAt(site)) {
        here++;
        boolean better =
            !login.hasOrders()
                && (offered == null || login.standing.isSpare() || login.isRetired());
        offered = better ? slots.get(name) : offered;
      } else {
        there++;
      }
    }
    share = Spread.shareOf(needed);
    offerGapNs = there > heldThere || !otherIsAvailable ? FIRST_OFFER_NS : offerGapNs;
    if (here <= share || !otherIsAvailable) {
      offerAtNs = nowNs + offerGapNs;
    } else if (there > heldThere) {
      offerAtNs = nowNs + LoginHolder.MOVE_GAP_NS;
    } else if (nowNs >= offerAtNs && offered != null && offered.offer(nowNs)) {
      offerGapNs = Math.min(2 * offerGapNs, LONGEST_OFFER_GAP_NS);
      offerAtNs = nowNs + offerGapNs;
    }
    heldHere = here;
    heldThere = there;
  }

  boolean hasItsShare() {
    return heldHere >= share;
  }
}
