package strategies;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.twinlane.harness.Harness;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BuyTheDipTest {
  @AutoClose
  final Harness market = Harness.of(BuyTheDip.class).symbols("XYZ").parameter("dip", 0.5).start();

  @Test
  void buysTheDipAndSellsTheBounce() {
    market.trade("XYZ", 100.00, 10).trade("XYZ", 99.80, 10).expectNoOrders();
    market.trade("XYZ", 99.50, 10);
    market.fill(market.expectOrder("BUY 100 XYZ at 99.5"));
    market.fill(market.expectOrder("SELL 100 XYZ at 100"));

    assertEquals(0, market.position("XYZ"));
    assertEquals(50.00, market.realizedPnl("XYZ"));
  }

  @Test
  void remembersTheHighAcrossAFailover() {
    market.trade("XYZ", 100.00, 10).failover().trade("XYZ", 99.00, 10);

    market.expectOrder("BUY 100 XYZ at 99");
  }

  @Test
  void aStaleDecisionIsNotSent() {
    market.trade("XYZ", 100.00, 10).loseSite().trade("XYZ", 99.00, 10);
    market.advance(Duration.ofSeconds(1)).failover().expectNoOrders();

    assertEquals(0, market.openOrderCount());
  }
}
