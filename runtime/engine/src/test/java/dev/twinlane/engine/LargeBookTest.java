package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Deployment.Limits;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeBookTest {
  private static final Limits USUAL = Limits.DEFAULTS.withRoomFor(Limits.USUAL_OPEN_ORDERS);
  private static final Guards ANY =
      Guards.DEFAULTS.withBand(Guards.MOST_BPS).withRates(Guards.MOST_A_SECOND, 1000);

  private static void buy(Rig rig, int count) {
    rig.tick(context -> IntStream.range(0, count).forEach(i -> context.buy(0, 1, 5)));
  }

  private static List<Order> acceptAll(Rig rig) {
    List<Order> sent = rig.outbox();
    sent.forEach(order -> rig.report(Report.Type.ACCEPTED, order));
    return sent;
  }

  private static List<Long> open(Rig rig) {
    return rig.ask(
        context ->
            IntStream.range(0, context.openOrderCount())
                .mapToObj(i -> context.openOrder(i).orderId())
                .toList());
  }

  @Test
  void tenThousandRestAndTwoThousandAreCancelledAndPlacedAnewOnOneTick() {
    Rig rig = new Rig(USUAL, ANY);
    for (int i = 0; i < 5; i++) {
      buy(rig, 2000);
      acceptAll(rig);
    }
    List<Long> moved = open(rig).subList(4000, 6000);
    rig.tick(
        context ->
            moved.forEach(
                id -> {
                  context.cancel(id);
                  context.buy(0, 1, 4);
                }));
    long cause = rig.log.position;

    assertThat(acceptAll(rig)).hasSize(4000).allMatch(sent -> OrderIds.position(sent.id) == cause);
    assertThat(open(rig)).hasSize(10_000).isSorted().doesNotContain(moved.get(0), moved.get(1999));

    rig.tick(context -> context.position(-1));
    for (int clock = 1; clock <= 3; clock++) {
      rig.clock(clock * 5_000_000L);
      assertThat(acceptAll(rig)).isNotEmpty().allMatch(sent -> sent.kind == Order.Kind.CANCEL);
    }
    assertThat(rig.replica.ledger().orders.size()).isZero();
  }

  @Test
  void theRoomGrowsWithOrdersRestingUnansweredAndLinked() {
    Rig rig = new Rig(new Limits(1_000_000, 100, 100_000, 32, 32), ANY);
    rig.priceSecond(5);
    // These move the rings' heads, so that later rows wrap around.
    buy(rig, 24);
    rig.outbox().forEach(order -> rig.report(Report.Type.REJECTED, order));
    buy(rig, 10);
    acceptAll(rig).subList(0, 4).forEach(order -> rig.fill(order, 1, 0));
    rig.tick(context -> context.order(Side.BUY, 0, 2, 5).linkedWith(Side.SELL, 1, 2, 5).send());
    buy(rig, 100);
    List<Long> before = open(rig);
    var groups = rig.replica.ledger().groups().list();
    assertThat(before).hasSize(24);

    rig.change(Entry.Change.Action.REVISE, draft -> draft.limits = draft.limits.withRoomFor(5000));

    assertThat(open(rig)).isEqualTo(before);
    assertThat(rig.replica.ledger().groups().list()).hasSize(1).isEqualTo(groups);
    buy(rig, 1500);
    assertThat(acceptAll(rig)).hasSize(1518);
    assertThat(open(rig)).hasSize(1524).startsWith(before.toArray(Long[]::new));
  }

  @Test
  void earlierRulesKeepTheirIdsAndLaterOnesAreHigher() {
    Rig rig = new Rig(Limits.DEFAULTS, ANY, Rig.SYMBOL_IDS, 2);
    Denial last =
        rig.ask(
            context -> {
              IntStream.range(0, 256).forEach(i -> context.buy(0, 1, 5));
              return context.buy(0, 1, 5).denial();
            });
    long cause = rig.log.position;
    assertThat(last).isEqualTo(Denial.EVENT_FULL);
    assertThat(rig.last().id).isEqualTo(cause * 256 + 255);

    rig.apply(rig.log.entry(new Entry.Rules(3, 0)));

    assertThat(rig.buy(1).id).isEqualTo(OrderIds.of(rig.log.position, 0));
    assertThat(rig.replica.outbox().causes(0, Long.MAX_VALUE))
        .containsExactly(cause, rig.log.position);
  }
}
