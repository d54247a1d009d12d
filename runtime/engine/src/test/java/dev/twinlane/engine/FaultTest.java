package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What becomes of a faulted strategy's orders, and of the news of them. */
class FaultTest {
  private Rig rig = new Rig();

  private static void fail(Context unused) {
    throw new IllegalStateException("a bug");
  }

  private Order rest(long quantity) {
    rig.tick(context -> context.order(Side.BUY, 0, quantity, 100).tag(7).send());
    Order order = rig.last();
    rig.report(Report.Type.ACCEPTED, order);
    rig.heard.clear();
    return order;
  }

  private void resume() {
    rig.change(Entry.Change.Action.RESUME, draft -> {});
    rig.clock(rig.log.timeNs);
  }

  @Test
  void aFaultCancelsWhatRestsAndResumingTellsWhatWasMissedBeforeTheClose() {
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 1, true)));
    Order order = rest(100);
    rig.tick(FaultTest::fail);
    rig.fill(order, 30, 70);
    rig.clock(rig.log.timeNs);
    assertThat(rig.last().kind).isEqualTo(Order.Kind.CANCEL);
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1) + 1, 2, false)));
    assertThat(rig.replica.openOrderCount()).isZero();
    assertThat(rig.heard).isEmpty();

    resume();
    resume();
    assertThat(rig.heard)
        .containsExactly(
            "fill NEW 30 leaves=70 tag=7", "cancelled CANCEL 70 leaves=0 tag=7", "close false");
  }

  @Test
  void ticksThatMissedReportsHoldBackAreToldAsAGapAndOrdersAnswerTheReports() {
    Order order = rest(100);
    rig.tick(FaultTest::fail);
    rig.fill(order, 100, 0);
    rig.afterEvent = context -> context.sell(0, 100, 100);
    rig.apply(
        rig.log.entry(
            new Entry.Change(Entry.Change.Action.PAUSE, rig.replica.deployment(), 1, "")));
    rig.change(Entry.Change.Action.UPGRADE, draft -> draft.jarHash = "mended");
    for (int i = 0; i < 5; i++) {
      rig.priceSecond(100);
    }
    assertThat(rig.heard).containsExactly("gap 1");
    assertThat(rig.replica.missedReports()).isOne();

    resume();

    assertThat(rig.heard).containsExactly("gap 1", "fill NEW 100 leaves=0 tag=7", "gap 4");
    assertThat(rig.last().cause).isEqualTo(Order.Cause.REPORT);
  }

  @Test
  void aReportThatCausesAFaultIsSkippedOnlyByAResumeAfterAWarning() {
    Order order = rest(100);
    rig.afterEvent = FaultTest::fail;
    rig.fill(order, 100, 0);
    resume();
    assertThat(rig.replica.fault()).startsWith("a further resume skips this event (BUY 100 ");
    resume();
    assertThat(rig.replica.fault()).isEmpty();
    assertThat(rig.heard).hasSize(2);
  }

  @Test
  void aFillThatFaultedTwiceIsHedgedByMendedCodeOnceThePauseEnds() {
    Order order = rest(100);
    rig.afterEvent = FaultTest::fail;
    rig.fill(order, 100, 0);
    resume();
    rig.afterEvent = context -> context.sell(0, 100, 100);
    rig.apply(
        rig.log.entry(
            new Entry.Change(Entry.Change.Action.PAUSE, rig.replica.deployment(), 1, "")));
    rig.change(Entry.Change.Action.UPGRADE, draft -> draft.jarHash = "mended");
    rig.clock(rig.log.timeNs);
    resume();
    assertThat(rig.outbox()).singleElement().matches(hedge -> hedge.side == Side.SELL);
  }

  @Test
  void everyMissedFillCanBeHedgedThoughOneEntryHasNoRoomForAll() {
    Order order = rest(300);
    rig.tick(FaultTest::fail);
    for (int left = 299; left >= 0; left--) {
      rig.fill(order, 1, left);
    }
    List<Boolean> saved = new ArrayList<>();
    rig.afterEvent = context -> saved.add(context.sell(0, 1, 100).isSaved());
    resume();
    List<Integer> hedgedAtTick = new ArrayList<>();
    while (hedgedAtTick.isEmpty()) {
      rig.tick(context -> hedgedAtTick.add(saved.size()));
    }
    assertThat(saved).hasSize(300).containsOnly(true);
    assertThat(hedgedAtTick).containsExactly(300);
  }

  @Test
  void aMissedFillIsHedgedAndJudgedAtThePricesThatCameDuringTheFault() {
    rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS);
    Order order = rest(100);
    rig.tick(FaultTest::fail);
    rig.fill(order, 100, 0);
    rig.market(TickKind.TRADE, 0, 1000, 300);
    List<Denial> verdicts = new ArrayList<>();
    rig.afterEvent =
        context -> {
          verdicts.add(context.sell(0, 100, 100).denial());
          verdicts.add(context.sell(0, 100, context.lastPrice(0)).denial());
        };
    resume();
    assertThat(verdicts).containsExactly(Denial.PRICE_BAND, Denial.NONE);
    assertThat(rig.last().price).isEqualTo(1000);
  }

  @Test
  void missedFillsAreToldNoFasterThanTheirHedgesMayBeSent() {
    rig = new Rig(Deployment.Limits.DEFAULTS, new Guards(1_000_000, Guards.MOST_BPS, 10, 10));
    Order order = rest(50);
    rig.tick(FaultTest::fail);
    for (int left = 49; left >= 0; left--) {
      rig.fill(order, 1, left);
    }
    List<Denial> verdicts = new ArrayList<>();
    rig.afterEvent = context -> verdicts.add(context.sell(0, 1, 100).denial());
    resume();
    for (int i = 0; i < 600; i++) {
      rig.clock(rig.log.timeNs += 10_000_000);
    }
    assertThat(verdicts).hasSize(50).containsOnly(Denial.NONE);
  }

  @Test
  void fillsBeyondTheRoomForThemAreJoinedAndNoShareIsLost() {
    rig = new Rig(new Deployment.Limits(500_000_000, 1000, 1000, 4, 4));
    Order order = rest(100);
    rig.tick(FaultTest::fail);
    for (int left = 99; left >= 0; left--) {
      rig.fill(order, 1, left);
    }
    resume();
    assertThat(rig.heard).last().asString().endsWith("leaves=0 tag=7");
    assertThat(rig.heard.stream().mapToLong(text -> Long.parseLong(text.split(" ", -1)[2])).sum())
        .isEqualTo(100);
  }

  @Test
  void aFaultUnderEarlierRulesCancelsOnlyOnceTheseAreAdopted() {
    rig =
        new Rig(
            Deployment.Limits.DEFAULTS,
            Guards.DEFAULTS.withBand(Guards.MOST_BPS),
            Rig.SYMBOL_IDS,
            2);
    rest(100);
    rig.tick(FaultTest::fail);
    rig.clock(rig.log.timeNs);
    assertThat(rig.outbox()).isEmpty();
    rig.apply(rig.log.entry(new Entry.Rules(3, 0)));
    rig.clock(rig.log.timeNs);
    assertThat(rig.outbox()).singleElement().matches(order -> order.kind == Order.Kind.CANCEL);
  }
}
