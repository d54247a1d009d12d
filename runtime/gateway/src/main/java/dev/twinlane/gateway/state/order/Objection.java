package dev.twinlane.gateway.state.order;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** Why the gateway itself rejects an intent. */
record Objection(Reason reason, String words) {
  /** Returns why the gateway itself rejects an intent, if it does. It changes nothing. */
  static @Nullable Objection to(
      GatewayState state, StrategyTrack track, Order intent, @Nullable LiveOrder order) {
    Account account = track.account;
    if (intent.causeTimeNs < state.feed().dayEndedNs(track.venue)) {
      return new Objection(Reason.NONE, "the gateway found its day over");
    } else if ((intent.kind == Order.Kind.NEW) != (order == null)) {
      return new Objection(Reason.NONE, "the gateway knows no such resting order");
    } else if (track.venue >= state.venues().size()) {
      return new Objection(Reason.NONE, "the gateway has no venue for its symbol");
    } else if (!account.hasProfile(track.venue, intent.profile)) {
      String words = "the venue's settings give " + account.name + " no profile " + intent.profile;
      return new Objection(Reason.NONE, words);
    } else if (intent.auction == Order.Auction.CLOSE && !state.feed().isOpenAt(track.venue)) {
      return new Objection(Reason.AUCTION_OVER, "the market has closed");
    } else if (intent.kind == Order.Kind.NEW
        && !intent.immediate
        && state.timeNs() < state.feed().shutUntilNs(track.venue)) {
      Reason reason = intent.auction == Order.Auction.CLOSE ? Reason.AUCTION_OVER : Reason.NONE;
      return new Objection(reason, "its venue has closed");
    } else if (intent.kind == Order.Kind.NEW && isBookFull(state, intent)) {
      return new Objection(
          Reason.NONE, "the gateway holds its limit of " + Router.MOST_ORDERS + " open orders");
    }
    return null;
  }

  private static boolean isBookFull(GatewayState state, Order intent) {
    boolean mustGo = intent.linked || intent.maxAgeNs == Order.NEVER_EXPIRES;
    return state.openOrders() >= Router.MOST_ORDERS + (mustGo ? Router.RESERVED_ORDERS : 0)
        && state.version() >= 5;
  }
}
