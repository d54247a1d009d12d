package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.VenueSymbols;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes an unlogged intent's terms from the venue's news, when no emitter has declared them. */
final class StandIns {
  private static final Set<Execution.Kind> REFUSALS =
      Set.of(
          Execution.Kind.REJECTED,
          Execution.Kind.CHANGE_REJECTED,
          Execution.Kind.MESSAGE_REJECTED,
          Execution.Kind.NOTHING_TO_CHANGE);

  private StandIns() {}

  /**
   * Returns whether the venue shows that it has another request under a declared intent's ID.
   *
   * @param changed the order that the news refers to, if the books have one
   */
  static boolean belies(Execution news, @Nullable LiveOrder changed, Order declared) {
    if (news.symbol() >= 0 && (news.symbol() != declared.symbol || news.side() != declared.side)) {
      return true;
    } else if (changed != null) {
      return !news.originalId().isEmpty() && changed.root.id != declared.rootId;
    }
    return news.kind() == Execution.Kind.ACCEPTED
        && news.originalId().isEmpty()
        && declared.kind == Order.Kind.CANCEL;
  }

  /** Returns an intent with no price, or null if the news does not say what may trade. */
  static @Nullable Order of(
      OrderIds.Parts id, Execution news, @Nullable LiveOrder changed, int venue) {
    Order intent = new Order();
    if (changed != null) {
      intent.copyFrom(changed.root);
      intent.linked = false;
      intent.kind =
          news.kind() == Execution.Kind.CANCELLED ? Order.Kind.CANCEL : Order.Kind.REPLACE;
    } else if (news.symbol() >= 0 || REFUSALS.contains(news.kind())) {
      intent.strategy = id.strategy();
      intent.rootId = id.id();
      intent.symbol = news.symbol() >= 0 ? news.symbol() : VenueSymbols.first(venue);
      intent.side = news.side();
    } else {
      return null;
    }
    long filled = changed == null ? news.filledQuantity() : 0;
    intent.id = id.id();
    intent.quantity = Math.max(1, filled + Math.max(0, news.leavesQuantity()));
    intent.price = 0;
    intent.causeTimeNs = news.timeNs();
    intent.maxAgeNs = Order.NEVER_EXPIRES;
    return intent;
  }
}
