package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** How orders are valued against the limits. The tests price the rig's second symbol. */
class PricingTest {
  private final Rig rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS.withNotional(50_000));

  private Denial denial(Function<Context, Receipt> request) {
    return rig.ask(context -> request.apply(context).denial());
  }

  private void quote(TickKind kind, double price) {
    rig.market(kind, 1, Prices.of(price), 100);
  }

  @Test
  void aMarketBuyIsWorthTheOfferWhicheverSideTickedLast() {
    quote(TickKind.ASK, 100);
    quote(TickKind.BID, 0.01);

    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 501).send())).isEqualTo(Denial.NOTIONAL);
    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 500).send())).isEqualTo(Denial.NONE);
  }

  @Test
  void theBandCountsFromTheQuoteThatTheOrderWouldMeet() {
    for (TickKind last : List.of(TickKind.BID, TickKind.ASK)) {
      quote(TickKind.BID, 0.50);
      quote(TickKind.ASK, 0.60);
      quote(last, last == TickKind.BID ? 0.50 : 0.60);

      assertThat(denial(c -> c.buy(1, 10, Prices.of(0.66)))).isEqualTo(Denial.NONE);
      assertThat(denial(c -> c.buy(1, 10, Prices.of(0.67)))).isEqualTo(Denial.PRICE_BAND);
      assertThat(denial(c -> c.sell(1, 10, Prices.of(0.45)))).isEqualTo(Denial.NONE);
      assertThat(denial(c -> c.sell(1, 10, Prices.of(0.44)))).isEqualTo(Denial.PRICE_BAND);
    }
  }

  @Test
  void aMarketOrderNeedsTheOtherSideOrATrade() {
    quote(TickKind.ASK, 100);
    quote(TickKind.BID, 0.01);
    rig.market(TickKind.ASK, 1, Prices.of(100), 0);
    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 1).send())).isEqualTo(Denial.NO_MARKET_PRICE);

    quote(TickKind.TRADE, 100);
    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 501).send())).isEqualTo(Denial.NOTIONAL);
  }

  @Test
  void noOrderPassesBeforeTheFirstTick() {
    assertThat(denial(c -> c.sell(1, 1, Prices.of(1)))).isEqualTo(Denial.NO_MARKET_PRICE);
    assertThat(denial(c -> c.buy(1, 1, Prices.of(5_000)))).isEqualTo(Denial.NO_MARKET_PRICE);
    quote(TickKind.BID, 100);
    assertThat(denial(c -> c.buy(1, 1, Prices.of(5_000)))).isEqualTo(Denial.PRICE_BAND);
    assertThat(denial(c -> c.buy(1, 1, Prices.of(100)))).isEqualTo(Denial.NONE);
  }

  @Test
  void withTheWidestBandALimitBuyNeedsNoPriceAndCountsAtItsOwn() {
    Rig unbanded =
        new Rig(
            Deployment.Limits.DEFAULTS,
            Guards.DEFAULTS.withNotional(50_000).withBand(Guards.MOST_BPS));

    assertThat(unbanded.<Denial>ask(c -> c.buy(1, 501, Prices.of(100)).denial()))
        .isEqualTo(Denial.NOTIONAL);
    assertThat(unbanded.<Denial>ask(c -> c.buy(1, 500, Prices.of(100)).denial()))
        .isEqualTo(Denial.NONE);
    assertThat(unbanded.<Denial>ask(c -> c.sell(1, 1, Prices.of(100)).denial()))
        .isEqualTo(Denial.NO_MARKET_PRICE);
  }
}
