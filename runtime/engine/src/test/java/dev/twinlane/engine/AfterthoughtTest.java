package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What a venue says later: a fill after the end, a bust or a restatement. */
class AfterthoughtTest {
  private final Rig rig = new Rig();

  @Test
  void aFillThatTheOrdersEndOvertookIsHeardAndPausesNothing() {
    rig.tick(context -> context.order(Side.BUY, 0, 100, 500).tag(7).send());
    Order order = rig.last();
    rig.report(Report.Type.ACCEPTED, order);
    rig.report(Report.Type.CANCELLED, order);
    say(rig, Report.Type.FILL, Reason.AFTER_END, order, 100, 500, 0);

    assertThat(rig.heard).endsWith("fill NEW 100 leaves=0 tag=7");
    assertThat(rig.<Boolean>ask(Context::isPaused)).isFalse();
    assertThat(books(rig)).containsExactly(100L, 500L, 0L, 50_000L, 0L);
  }

  @Property(seed = "1", tries = 40)
  void bustsLeaveTheBooksAsIfTheirFillsHadNeverBeen(@ForAll long seed) {
    Random random = new Random(seed);
    Rig busted = new Rig();
    Rig spared = new Rig();
    List<Order> doomed = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      long quantity = 10L * random.nextInt(1, 4);
      long price = random.nextInt(100, 900);
      Order order = trade(busted, side, quantity, price);
      if (random.nextInt(3) == 0) {
        doomed.add(order);
      } else {
        trade(spared, side, quantity, price);
      }
    }
    Collections.shuffle(doomed, random);
    doomed.forEach(order -> bust(busted, order));

    assertThat(books(busted)).isEqualTo(books(spared));
    assertThat(busted.heard).filteredOn(line -> line.startsWith("bust")).hasSameSizeAs(doomed);
  }

  @Test
  void aBustOfAForgottenFillStillMakesThePositionAndTheWholeProfitRight() {
    Order first = trade(rig, Side.BUY, 100, 900);
    for (int i = 0; i < 300; i++) {
      trade(rig, Side.BUY, 1, 500);
    }
    bust(rig, first);

    assertThat(books(rig)).startsWith(300L).endsWith(300 * 500L, 0L);
  }

  @Test
  void underTheFormerRulesABustAfterAChangeOfLanesLeavesTheDifferenceInTheOldBooks() {
    Rig rig =
        new Rig(
            Deployment.Limits.DEFAULTS,
            Guards.DEFAULTS.withBand(Guards.MOST_BPS),
            Rig.SYMBOL_IDS,
            LaneChange.FOLLOWED_SINCE - 1);
    trade(rig, Side.BUY, 30, 700);
    Order doomed = trade(rig, Side.BUY, 100, 500);
    int strategy = rig.replica.strategy();
    rig.apply(rig.log.entry(new LaneChange.Leave(strategy, 5, "ann")));
    rig.apply(rig.log.entry(new LaneChange.Left(strategy, 1, strategy + 1, "ann")));
    rig.change(Entry.Change.Action.REVISE, Draft::retire);
    assertThat(rig.replica.holdings().get(0).quantity()).isZero();
    bust(rig, doomed);

    Holding left = rig.replica.holdings().get(0);
    assertThat(left.quantity()).isEqualTo(-100);
    assertThat(left.realizedPnl() - left.cost())
        .as("the cash that comes back")
        .isEqualTo(100 * 500);
  }

  @Test
  void aRestatementChangesWhatWorks() {
    Order order = rig.buy(100);
    rig.report(Report.Type.ACCEPTED, order);
    say(rig, Report.Type.RESTATED, Reason.NONE, order, 0, 490, 60);

    assertThat(rig.heard).endsWith("restated NEW 100 leaves=60 tag=0");
    assertThat(books(rig)).containsExactly(0L, 0L, 0L, 0L, 60L);
    assertThat(rig.<Long>ask(context -> context.openOrder(0).price())).isEqualTo(490);
  }

  private static List<Long> books(Rig rig) {
    return rig.ask(
        c ->
            List.of(
                c.position(0),
                c.averagePrice(0),
                c.realizedPnl(0),
                c.realizedPnl(0) + c.unrealizedPnl(0, 1_000),
                c.workingQuantity(0, Side.BUY)));
  }

  private static Order trade(Rig rig, Side side, long quantity, long price) {
    rig.tick(context -> context.order(side, 0, quantity, price).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), quantity, 0);
    return rig.last();
  }

  private static void bust(Rig rig, Order order) {
    say(rig, Report.Type.BUSTED, Reason.NONE, order, order.quantity, order.price, 0);
  }

  private static void say(
      Rig rig,
      Report.Type type,
      Reason reason,
      Order order,
      long quantity,
      long price,
      long leaves) {
    UnsafeBuffer record =
        new UnsafeBuffer(rig.log.report(type, order, rig.replica.epoch(), quantity, leaves));
    Report report = new Report();
    report.read(record, Records.body(0), Report.BYTES);
    report.reason = reason;
    report.fillPrice = price;
    report.write(record, Records.body(0));
    rig.apply(record);
  }
}
