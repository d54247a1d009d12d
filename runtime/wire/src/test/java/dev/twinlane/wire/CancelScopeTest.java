package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CancelScopeTest {
  @Test
  void onlyWhatItsStrategyMustLookAfterIsAQuote() {
    assertThat(isQuote(order -> {})).isTrue();
    assertThat(isQuote(order -> order.linked = true)).isFalse();
    assertThat(isQuote(order -> order.maxAgeNs = Order.NEVER_EXPIRES)).isFalse();
    assertThat(isQuote(order -> order.auction = Order.Auction.CLOSE)).isFalse();
    assertThat(isQuote(order -> order.cause = Order.Cause.MANUAL)).isFalse();
  }

  @Test
  void belowVersion4AGatewayTakesALaterLegForAQuote() {
    Order leg = new Order();
    leg.linked = true;
    assertThat(CancelScope.QUOTES.covers(leg)).isTrue();
  }

  private static boolean isQuote(Consumer<Order> terms) {
    Order order = new Order();
    terms.accept(order);
    return CancelScope.QUOTES.takes(order, false, 0);
  }
}
