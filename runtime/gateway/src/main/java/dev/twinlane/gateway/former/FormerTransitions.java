package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** The steps of an order at cluster version 3. See {@link FormerReading}. */
final class FormerTransitions extends Transitions {
  FormerTransitions(GatewayState state, Book book, Effects effects) {
    super(state, book, effects);
  }

  @Override
  public void onHeard(LiveOrder order, Execution news, LiveOrder.@Nullable Request named) {
    String venueId = news.details().venueOrderId();
    boolean taken = news.kind() == Execution.Kind.ACCEPTED || news.kind() == Execution.Kind.FILL;
    order.venueId = taken && !venueId.isEmpty() ? venueId : order.venueId;
    if (named != null) {
      order.login.onConsumed(named.number());
    }
  }

  @Override
  protected void onShownToLive(LiveOrder order, Order accepted, long venueLeaves) {}

  @Override
  public void presumeEnded(LiveOrder order) {}

  @Override
  public void onSettledByHand(LiveOrder order, String id) {}

  @Override
  protected void cancelLater(LiveOrder order) {
    order.leaveAlone();
  }
}
