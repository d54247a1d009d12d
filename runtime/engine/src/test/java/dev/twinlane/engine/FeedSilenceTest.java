package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedSilenceTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final Rig rig = new Rig();

  private void fallSilent() {
    rig.apply(rig.log.entry(new FeedSilence(rig.log.timeNs)));
    rig.clock(rig.log.timeNs + SECOND_NS);
  }

  @Test
  void aStrategyHearsOfASilenceAndOfItsEndOnceEach() {
    fallSilent();
    fallSilent();
    assertThat(rig.ask(Context::isFeedSilent)).isTrue();
    rig.apply(rig.log.entry(FeedSilence.OVER));
    assertThat(rig.ask(Context::isFeedSilent)).isFalse();
    assertThat(rig.heard).containsExactly("silent", "back");
  }

  @Test
  void onlyCancelsHedgesAndClosingOrdersPassInASilence() {
    Order bought = rig.buy(100);
    rig.report(Report.Type.ACCEPTED, bought);
    rig.fill(bought, 60, 40);
    fallSilent();
    assertThat(
            rig.<List<Denial>>ask(
                context ->
                    List.of(
                        context.buy(0, 1, 100).denial(),
                        context.sell(0, 61, 100).denial(),
                        context.sell(0, 60, 100).denial(),
                        context.order(Side.BUY, 0, 5, 100).mustSend().send().denial(),
                        context.cancel(bought.id).denial())))
        .containsExactly(
            Denial.FEED_SILENT, Denial.FEED_SILENT, Denial.NONE, Denial.NONE, Denial.NONE);
  }

  @Test
  void rareBreachesDoNotAddUpToARunawayInALongSilence() {
    rig.onTimer =
        (context, timer) -> {
          context.buy(0, 0, 100);
          context.setTimer(0, 0);
        };
    rig.tick(context -> context.setTimer(0, 0));
    fallSilent();
    for (int tenths = 1; tenths < 1200; tenths++) {
      rig.clock(rig.log.timeNs + SECOND_NS + tenths * SECOND_NS / 10);
    }
    assertThat(rig.replica.denials().count()).isEqualTo(1200);
    assertThat(rig.replica.denials().runaway()).isFalse();
  }

  @Test
  void aTimerCanAskHowOldEachPriceIs() {
    List<Long> seen = new ArrayList<>();
    rig.onTimer =
        (context, timer) ->
            seen.addAll(
                List.of(context.lastPrice(0), context.priceAgeNs(0), context.priceAgeNs(1)));
    rig.tick(context -> context.setTimer(0, 0));
    fallSilent();
    assertThat(seen).containsExactly(100L, SECOND_NS, Long.MAX_VALUE);
  }

  @Test
  void aSnapshotKeepsTheSilenceAndTheTimesOfPrices() {
    rig.priceSecond(70);
    fallSilent();
    Replica twin = TestLog.resumeCopy(rig.replica, new Strategy() {});
    assertThat(twin.runner().isFeedSilent()).isTrue();
    assertThat(twin.ledger().prices.pricedNs(1)).isEqualTo(rig.log.timeNs);
    assertThat(twin.runner().knownMarketNs()).isEqualTo(rig.log.timeNs);
  }
}
