package dev.twinlane.engine;

import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static dev.twinlane.wire.Report.Type.CANCELLED;
import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static dev.twinlane.wire.Report.Type.FENCED;
import static dev.twinlane.wire.Report.Type.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  private final Rig rig = new Rig();

  @Test
  void marketAndImmediateOrdersReachTheOutboxAsSuch() {
    Rig rig = new Rig();
    rig.priceSecond(70);
    rig.tick(
        context -> {
          context.marketOrder(Side.BUY, 0, 5).linkedWith(Side.SELL, 1, 5, 70).send();
          context.order(Side.SELL, 0, 5, 90).immediateOrCancel().send();
          context.buy(0, 5, 80);
        });

    assertThat(rig.outbox())
        .extracting(order -> order.price + " " + order.immediate + " " + order.isMarket())
        .containsExactly("0 true true", "70 false false", "90 true false", "80 false false");
    assertThat(
            rig.<Denial>ask(
                context -> context.order(Side.BUY, 0, 5, 0).immediateOrCancel().send().denial()))
        .isEqualTo(Denial.PRICE);
  }

  @Test
  void profitIsRealizedAtAverageCostThroughAChangeOfSide() {
    Rig rig = new Rig();
    long[][] trades = {{100, 1_000}, {300, 1_200}, {-100, 1_300}, {-500, 1_100}};
    for (long[] trade : trades) {
      rig.tick(
          context ->
              context
                  .order(trade[0] > 0 ? Side.BUY : Side.SELL, 0, Math.abs(trade[0]), trade[1])
                  .send());
      rig.report(Report.Type.ACCEPTED, rig.last());
      rig.fill(rig.last(), Math.abs(trade[0]), 0);
    }

    // 400 bought at 1,150 on average: 100 sold 150 above that, and 300 sold 50 below.
    assertThat(
            rig.<List<Long>>ask(
                c ->
                    List.of(
                        c.position(0),
                        c.averagePrice(0),
                        c.realizedPnl(0),
                        c.unrealizedPnl(0, 1_000))))
        .containsExactly(-200L, 1_100L, 0L, 20_000L);
    assertThat(rig.replica.holdings().get(0).pnl(1_200)).isEqualTo(-20_000);
  }

  @Test
  void anIntentTakesItsIdAndTimeFromItsCause() {
    rig.tick(
        context -> {
          context.buy(1, 10, 500);
          context.cancel(context.order(Side.SELL, 0, 20, 600).mustSend().send().orderId());
        });
    long first = OrderIds.of(rig.log.position, 0);
    assertThat(rig.outbox()).usingRecursiveFieldByFieldElementComparator().isEqualTo(rig.intents);
    assertThat(rig.intents).extracting(o -> o.id - first).containsExactly(0L, 1L, 2L);
    assertThat(rig.intents).extracting(o -> o.rootId - first).containsExactly(0L, 1L, 1L);
    assertThat(rig.intents).extracting(o -> o.symbol).containsExactly(20, 70, 70);
    assertThat(rig.intents)
        .extracting(o -> o.maxAgeNs)
        .containsExactly(500_000_000L, Order.NEVER_EXPIRES, Order.NEVER_EXPIRES);
    assertThat(rig.intents)
        .allMatch(o -> o.cause == Order.Cause.TICK && o.causeTimeNs == rig.log.timeNs);

    rig.afterEvent = context -> context.sell(0, 1, 1);
    rig.report(ACCEPTED, rig.intents.get(0));
    assertThat(rig.last().id).isEqualTo(OrderIds.of(rig.log.position, 0));
    assertThat(rig.last().cause).isEqualTo(Order.Cause.REPORT);
    assertThat(rig.last().causeTimeNs).isEqualTo(rig.log.timeNs);
  }

  @Test
  void aReplaceThatAFillHasCrossedLeavesWhatTheVenueSays() {
    Order root = rig.buy(100);
    rig.report(ACCEPTED, root);
    rig.tick(context -> context.replace(root.id, 50, 510));
    rig.fill(root, 30, 70);
    rig.apply(rig.log.report(ACCEPTED, rig.last(), rig.replica.epoch(), 0, 20));

    assertThat(working()).isEqualTo(20);
    assertThat(rig.heard).endsWith("accepted REPLACE 50 leaves=20 tag=0");
  }

  @Test
  void aShortSaleMarksOneLegAndFillOrKillAll() {
    rig.priceSecond(500);
    rig.tick(
        context ->
            context
                .order(Side.SELL, 0, 1, 100)
                .shortSale()
                .linkedWith(Side.SELL, 1, 1, 500)
                .fillOrKill()
                .send());
    rig.tick(context -> context.sell(0, 1, 100));

    assertThat(rig.outbox())
        .extracting(order -> order.shortSale)
        .containsExactly(true, false, false);
    assertThat(rig.outbox())
        .extracting(order -> order.fillOrKill && order.immediate)
        .containsExactly(true, true, false);
    rig.tick(context -> context.order(Side.BUY, 0, 1, 100).shortSale().send());
    assertThat(rig.replica.fault()).contains("only a sale can be short");
  }

  @Test
  void anOrderForTheOpenNeedsNoPriceAndItsTermsReachTheOutboxAlone() {
    rig.tick(
        context -> {
          long id =
              context.order(Side.SELL, 1, 5, 70).atOpen().profile(63).tag(-9).send().orderId();
          context.replace(id, 6, 71);
          context.marketOrder(Side.BUY, 0, 5).atClose().send();
          context.order(Side.BUY, 0, 5, 90).postOnly().send();
        });

    assertThat(rig.outbox())
        .extracting(
            o -> "%s %b %b %d %d".formatted(o.auction, o.isMarket(), o.postOnly, o.profile, o.tag))
        .containsExactly(
            "OPEN false false 63 -9",
            "NONE false false 0 0",
            "CLOSE true false 0 0",
            "NONE false true 0 0");
    assertThat(rig.outbox()).noneMatch(order -> order.immediate);
    rig.tick(context -> context.marketOrder(Side.BUY, 0, 1).postOnly().send());
    assertThat(rig.replica.fault()).contains("only a limit order for the day can be post-only");
  }

  @Test
  void anOrderIsFilledReplacedAndCancelled() {
    rig.tick(context -> context.order(Side.BUY, 0, 100, 500).tag(7).send());
    Order root = rig.last();
    rig.report(ACCEPTED, root);
    rig.tick(context -> context.replace(root.id, 50, 510));
    assertThat(working()).isEqualTo(150);
    Order replace = rig.last();
    rig.fill(root, 30, 70);
    rig.report(ACCEPTED, replace);
    assertThat(working()).isEqualTo(50);
    assertThat(rig.<Long>ask(context -> context.openOrder(0).price())).isEqualTo(510);
    rig.tick(context -> context.cancel(root.id));
    rig.report(REJECTED, rig.last());
    rig.tick(context -> context.cancel(root.id));
    rig.report(ACCEPTED, rig.last());

    assertThat(rig.heard)
        .containsExactly(
            "accepted NEW 100 leaves=100 tag=7",
            "fill NEW 30 leaves=70 tag=7",
            "accepted REPLACE 50 leaves=50 tag=7",
            "rejected CANCEL 50 leaves=50 tag=7",
            "cancelled CANCEL 50 leaves=0 tag=7");
    assertThat(working()).isZero();
    assertThat(rig.replica.openOrderCount()).isZero();
    assertThat(rig.replica.positions()).isEqualTo(Map.of(70, 30L, 20, 0L));
    assertThat(rig.replica.outbox().lastTakenId()).isEqualTo(rig.last().id);
    assertThat(rig.replica.contradiction()).isEmpty();
  }

  @Test
  void anAmendmentMayOutliveItsOrder() {
    Order root = rig.buy(100);
    rig.tick(context -> context.replace(root.id, 40, 500));
    rig.report(ACCEPTED, root);
    rig.report(CANCELLED, root);
    rig.report(REJECTED, rig.last());
    assertThat(rig.heard)
        .endsWith("cancelled NEW 100 leaves=0 tag=0", "rejected REPLACE 40 leaves=0 tag=0");
    assertThat(working()).isZero();
    assertThat(rig.replica.contradiction()).isEmpty();
  }

  @Test
  void outcomesMayComeInAnyOrder() {
    Random random = new Random(1);
    Rig small = new Rig(new Deployment.Limits(1, 100, 10_000, 16, 16));
    List<Order> expected = new ArrayList<>();
    for (int step = 0; step < 2_000; step++) {
      if (expected.size() < 12 && random.nextInt(5) < 3) {
        expected.add(small.buy(1 + random.nextInt(100)));
      } else if (!expected.isEmpty()) {
        Order order = expected.remove(random.nextInt(expected.size()));
        small.report(random.nextBoolean() ? REJECTED : CANCELLED_UNSENT, order);
      }
      assertThat(small.outbox().stream().map(o -> o.id + o.quantity).toList())
          .isEqualTo(expected.stream().map(o -> o.id + o.quantity).toList());
    }
    assertThat(small.replica.contradiction()).isEmpty();
  }

  @Test
  void cancelledUnsentCountsOnceAndOnlyInTheCurrentEpoch() {
    long old = rig.grant();
    Order order = rig.buy(10);
    long current = rig.grant();
    rig.report(CANCELLED_UNSENT, order, old);
    rig.report(CANCELLED_UNSENT, order, current + 100);
    assertThat(rig.outbox()).hasSize(1);
    rig.report(CANCELLED_UNSENT, order, current);
    rig.report(CANCELLED_UNSENT, order, current);
    assertThat(rig.outcomes).containsExactly("CANCELLED_UNSENT " + order.id);
    assertThat(rig.heard).containsExactly("unsent NEW 10 leaves=0 tag=0");
    assertThat(rig.replica.outbox().lastTakenId()).isZero();
    assertThat(rig.replica.contradiction()).isEmpty();
  }

  @Test
  void exchangeReportsCountWhateverTheirEpoch() {
    long old = rig.grant();
    Order order = rig.buy(10);
    long current = rig.grant();
    rig.report(FENCED, order, old);
    rig.report(ACCEPTED, order, old);
    assertThat(rig.outbox()).isEmpty();
    assertThat(rig.replica.fencedEpoch()).isEqualTo(old);
    rig.report(FENCED, order, current);
    rig.report(FENCED, order, old);
    assertThat(rig.replica.epoch()).isEqualTo(current);
    assertThat(rig.replica.fencedEpoch()).isEqualTo(current);
    assertThat(rig.standingChanges).isEqualTo(4);
  }

  @Test
  void cancellingTheFirstLegRemovesItsWholeGroupBeforeTheStrategyHears() {
    rig.priceSecond(100);
    sendGroup();
    sendGroup();
    List<Integer> openOrdersSeen = new ArrayList<>();
    rig.afterEvent = context -> openOrdersSeen.add(context.openOrderCount());
    rig.report(CANCELLED_UNSENT, rig.intents.get(0));
    assertThat(rig.outcomes).hasSize(3);
    assertThat(openOrdersSeen).containsExactly(3, 3, 3);
    assertThat(rig.outbox()).extracting(o -> o.linked).containsExactly(false, true, true);
  }

  @Test
  void onceTheExchangeTakesTheFirstLegTheRestNeverExpire() {
    rig.priceSecond(100);
    for (Report.Type outcome : List.of(ACCEPTED, REJECTED)) {
      sendGroup();
      int first = rig.outbox().size() - 3;
      rig.report(outcome, rig.outbox().get(first));
    }
    sendGroup();
    assertThat(rig.outbox().subList(0, 4))
        .allMatch(o -> !o.linked && o.maxAgeNs == Order.NEVER_EXPIRES);
    assertThat(rig.outbox().subList(4, 7)).allMatch(o -> o.maxAgeNs == 500_000_000);
  }

  @Test
  void aReportFromALaterEpochIsAContradiction() {
    rig.report(FENCED, rig.buy(1), rig.grant() + 5);
    assertThat(rig.replica.contradiction()).contains("FENCED", "but the last grant is 3");
  }

  @Test
  void anOutcomeWithOtherTermsIsAContradiction() {
    Order order = rig.buy(1);
    order.price++;
    rig.report(ACCEPTED, order);
    assertThat(rig.replica.contradiction()).contains("other terms");
    assertThat(rig.standingChanges).isEqualTo(1);
  }

  @Test
  void h8AcceptingWhatWasCancelledUnsentIsAContradictionAndItsFillIsBooked() {
    Order order = rig.buy(10);
    rig.report(CANCELLED_UNSENT, order);
    rig.report(ACCEPTED, order);
    rig.fill(order, 10, 0);
    assertThat(rig.replica.contradiction()).contains("not in the outbox");
    assertThat(rig.replica.positions()).containsEntry(70, 10L);
    assertThat(TestLog.resumeCopy(rig.replica, new Strategy() {}).contradiction())
        .isEqualTo(rig.replica.contradiction());
  }

  @Test
  void h18AFillCountsOnceThoughAStatusMentionsItAndTheLogIsDeliveredAgain() {
    Order order = rig.buy(100);
    rig.apply(rig.log.report(ACCEPTED, order, 0, 40, 60));
    rig.fill(order, 40, 60);
    Replica resumed = TestLog.resumeCopy(rig.replica, new Strategy() {});
    rig.fill(order, 60, 0);
    Replica behind =
        Replica.start(TestLog.deployment(9, Deployment.Limits.DEFAULTS), 1, new Strategy() {});
    Replayer again = new Replayer(List.of(resumed, behind), new Replayer.Listener() {});
    for (int round = 0; round < 2; round++) {
      rig.log.records.forEach(record -> again.apply(new UnsafeBuffer(record), 0));
    }
    assertThat(resumed.positions()).containsEntry(70, 100L);
    assertThat(resumed.hash()).isEqualTo(rig.replica.hash());
  }

  private void sendGroup() {
    rig.tick(
        c ->
            c.order(Side.BUY, 0, 1, 5)
                .linkedWith(Side.SELL, 1, 2, 6)
                .linkedWith(Side.SELL, 0, 3, 7)
                .send());
  }

  private long working() {
    return rig.ask(context -> context.workingQuantity(0, Side.BUY));
  }
}
