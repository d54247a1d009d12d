package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CrowdedGatewayTest extends StateStories {
  CrowdedGatewayTest() {
    super(Versions.OWN.newest());
  }

  @Test
  void aFullBookTakesOnlyHedgesAndChanges() {
    submit(1, 1);
    accept(1);
    state.login("A").liveOrders = Router.MOST_ORDERS;
    Order quote = intent(Order.Kind.NEW, 2, 2);
    quote.maxAgeNs = SECOND;

    log(new Input.Submit(1, OrderBytes.of(quote)));
    log(new Input.Submit(1, OrderBytes.of(intent(Order.Kind.NEW, 3, 3))));
    log(cancel(4, 1));

    assertThat(requests())
        .extracting(Outgoing.Request::id)
        .containsExactly(text(1), text(3), text(4));
    assertThat(reports()).endsWith(Report.Type.REJECTED);
    assertThat(state.reports().report(state.reports().next() - 1))
        .asString()
        .contains("its limit of 600000 open orders");
  }

  @Test
  void anEchoBehindAFloodOfReportsIsNoReasonToGiveALoginUp() {
    Login login = state.login("A");
    for (int step = 0; step < 30; step++) {
      for (int i = 0; i < 300; i++) {
        long next = login.nextIncoming();
        log(new Input.Received(A, next, next + 1, 0, Optional.empty()));
      }
      pulseAfter(SECOND / 10);
      assertThat(login.hearing.isWorthGivingUp(state.timeNs())).isFalse();
    }
    assertThat(login.hearing.isSilent(state.timeNs())).isTrue();

    pulseAfter(SECOND);
    assertThat(login.hearing.isWorthGivingUp(state.timeNs())).as("once nothing comes").isTrue();
  }

  private void pulseAfter(long durationNs) {
    state.moveTo(state.position(), state.timeNs() + durationNs);
    log(new Input.Pulse(0, state.timeNs()));
  }
}
