package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class HarnessContractsTest {
  private static final Instant OPEN = Instant.parse("2024-01-02T14:30:00Z");

  /** Buys what trades, at its price, and sells all a minute before the close. */
  public static final class Follower implements Strategy {
    @Override
    public void onOpen(Context context) {
      if (context.sessionCloseNs(0) != 0) {
        context.setTimer(0, context.sessionCloseNs(0) - 60_000_000_000L);
      }
    }

    @Override
    public void onTrade(Context context, Tick tick) {
      context.log(context.buy(0, tick.size(), tick.price()).denial().name());
    }

    @Override
    public void onFill(Context context, OrderEvent fill) {
      context.log("at {}", fill.price());
    }

    @Override
    public void onTimer(Context context, int timer) {
      context.marketOrder(Side.SELL, 0, context.position(0)).atClose().send();
    }
  }

  @Test
  void aSpreadIsTradedAtAndBelowZeroAndClosedByTheCalendar() {
    try (Harness market =
        Harness.of(Follower.class)
            .symbol("ZN", 0.0078125, 1)
            .multiplier("ZN", 1000)
            .negativePrices("ZN")
            .time(OPEN)
            .closesAt(OPEN.plusSeconds(600))
            .start()) {
      market.fill(market.trade("ZN", -0.0078125, 2).expectOrder("BUY 2 ZN at -0.0078125"));
      market.trade("ZN", 0, 1).expectOrder("BUY 1 ZN at 0");
      market.failover().advance(Duration.ofSeconds(539)).expectNoOrders();
      market.fill(
          market.advance(Duration.ofSeconds(1)).expectOrder("SELL 2 ZN at market ON CLOSE"), 2, 0);

      assertThat(market.log()).containsExactly("at 0");
      assertThat(market.realizedPnl("ZN")).isEqualTo(15.625);
    }
  }

  @Test
  void theMultiplierCountsInAGroupsLimits() {
    try (Harness market = Harness.of(Follower.class).multiplier("ES", 50).start()) {
      market.group().maxGross(500_000);
      market.trade("ES", 4900, 3).trade("ES", 4900, 2);
      assertThat(market.log()).containsExactly("GROUP_GROSS", "NONE");
    }
  }
}
