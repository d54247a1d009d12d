package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How intents become FIX messages, and the venue's messages reports. */
class OrdersTest {
  private final Rig rig = Rig.scripted("A");
  private final FakeFixSession venue = rig.session("A");
  private final List<String> story = rig.lane.story;

  private void report(String id, String fields) {
    rig.send("A", "8", "11=" + id + "|" + fields);
  }

  private void fill(String id, int quantity, int filled, int leaves) {
    report(
        id,
        "17=E%d|150=F|32=%d|31=99.9999|14=%d|151=%d|".formatted(filled, quantity, filled, leaves));
  }

  private FakeFixMessage last() {
    return rig.market().consumed.get(rig.market().consumed.size() - 1);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false, 1000100, 54=2|, 40=2|44=100.01|59=0|",
    "true, false, false, 0, 54=2|, 40=1|59=3|",
    "true, true, true, 1, 54=5|, 40=2|44=0.0001|59=4|"
  })
  void anOrderCarriesItsTerms(
      boolean immediate, boolean whole, boolean shortSale, long price, String side, String terms) {
    Order order = rig.lane.save(0, Order.Kind.NEW, 0, 70, rig.timeNs(), Order.NEVER_EXPIRES);
    order.side = Side.SELL;
    order.symbol = 1;
    order.price = price;
    order.immediate = immediate;
    order.fillOrKill = whole;
    order.shortSale = shortSale;
    rig.world.runFor(20 * MS);
    assertThat(last().text())
        .contains("|11=" + FakeLane.text(order) + "|55=BBB|" + side, "|38=70|")
        .endsWith(terms);
  }

  @Test
  void aFillWithNoAcceptanceComesBehindOne() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    report(id, "150=A|14=0|151=100|");
    assertThat(story).isEmpty();
    fill(id, 30, 30, 70);
    report(id, "150=0|14=0|151=100|");
    report(id, "150=C|14=30|151=0|58=expired|");
    assertThat(story)
        .containsExactly(
            "ACCEPTED NEW, leaves 100", "FILL 30, leaves 70", "CANCELLED NEW, leaves 0");
    assertThat(rig.lane.reports.get(1).fillPrice).isEqualTo(999_999);
    assertThat(rig.lane.reports)
        .extracting(report -> report.details.executionId() + report.details.reason())
        .containsExactly("", "E30", "expired");
  }

  @Test
  void aFillUnderEitherIdFindsTheOrderAndOnlyTheAnswerMovesTheChain() {
    String id = rig.resting();
    fill(id, 10, 10, 90);
    String refused = rig.place(Order.Kind.REPLACE, id, 50);
    assertThat(last().text()).contains("|37=V1|", "|41=" + id + "|", "|38=60|");
    fill(refused, 5, 15, 85);
    rig.send("A", "9", "11=" + refused + "|41=" + id + "|");

    String taken = rig.place(Order.Kind.REPLACE, id, 50);
    assertThat(last().get(41)).isEqualTo(id);
    String cancel = rig.save(Order.Kind.CANCEL, id, 0);
    fill(id, 5, 20, 80);
    assertThat(last().get(11)).as("the cancel waits for the answer").isEqualTo(taken);
    report(taken, "41=" + id + "|150=5|14=20|151=45|");
    assertThat(last().text()).contains("35=F|", "|41=" + taken + "|", "|38=65|");
    report(cancel, "41=" + taken + "|150=4|14=20|151=0|");
    assertThat(story)
        .endsWith(
            "FILL 5, leaves 85",
            "REJECTED REPLACE, leaves 85",
            "FILL 5, leaves 80",
            "ACCEPTED REPLACE, leaves 45",
            "ACCEPTED CANCEL, leaves 0");
  }

  @Test
  void aReplaceThatFillsHaveOvertakenEndsTheOrder() {
    String id = rig.resting();
    String change = rig.place(Order.Kind.REPLACE, id, 10);
    fill(id, 40, 40, 60);
    report(change, "41=" + id + "|150=5|14=40|151=0|");
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 10", "CANCELLED NEW, leaves 0");
  }

  @Test
  void aRepeatedFillIsBookedOnceButItsFinalStatusCounts() {
    String id = rig.resting();
    fill(id, 30, 30, 70);
    fill(id, 30, 30, 70);
    fill(id, 30, 30, 0);
    fill(id, 30, 30, 0);
    assertThat(story)
        .containsExactly(
            "ACCEPTED NEW, leaves 100", "FILL 30, leaves 70", "CANCELLED NEW, leaves 0");
  }

  @Test
  void aFillOfAnUnknownOrderStopsTheLogin() {
    fill("BY-PHONE", 30, 30, 0);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.STOPPED);
    assertThat(rig.login("A").problem()).contains("BY-PHONE");
  }

  @Test
  void timesInWholeSecondsMakeNoTickOrReportLookOld() {
    Stream.of("A", "DATA1", "DATA2").forEach(login -> rig.session(login).wholeSeconds = true);
    rig.market().quoteRatio = 1;
    for (int i = 0; i < 4; i++) {
      rig.world.runFor(300 * MS);
      rig.resting();
      Report accepted = rig.lane.reports.get(i);
      assertThat(rig.timeNs() - accepted.timeNs).isBetween(0L, 50 * MS);
      assertThat(rig.timeNs() - rig.lane.lastTicksNs).isBetween(0L, 50 * MS);
    }
  }

  @Test
  void aBusinessRejectMayNameARequestByItsIdAlone() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.send("A", "j", "372=H|379=" + id + "|380=3|");
    assertThat(story).isEmpty();
    rig.send("A", "j", "372=D|379=" + id + "|380=0|58=throttled|");
    assertThat(story).containsExactly("REJECTED NEW, leaves 0");
  }

  @Test
  void theGatewaysOwnRejectionWaitsForEarlierAnswers() {
    String done = rig.resting();
    fill(done, 100, 100, 0);
    String next = rig.place(Order.Kind.NEW, "", 100);
    rig.save(Order.Kind.CANCEL, done, 0);
    rig.world.runFor(100 * MS);
    assertThat(story).hasSize(2);
    rig.send("A", "j", "45=" + last().number() + "|379=" + next + "|58=throttled|");
    assertThat(story).endsWith("REJECTED NEW, leaves 0", "REJECTED CANCEL, leaves 0");
    assertThat(venue.heard("F")).isEmpty();
  }

  @Test
  void anOrderOfUnknownFateIsNeverSentAgainAndStaysInTheOutboxUntilItIsSettled() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.command(new GatewayControl.Settle(id, false)))
        .isInstanceOf(GatewayControl.Refused.class);
    rig.node(Site.SOUTH).crash();
    rig.grant(0, Site.NORTH);
    rig.grant(1, Site.NORTH);
    rig.await(() -> !venue.heard("H").isEmpty());
    report(id, "150=I|39=8|14=0|151=0|58=unknown order|");
    report(id, "150=8|39=8|103=5|14=0|151=0|");
    rig.world.runFor(3 * SECOND);
    assertThat(rig.status(Site.NORTH).overdue())
        .extracting(GatewayControl.Overdue::clientOrderId)
        .containsExactly(id);
    assertThat(rig.lane.strategy(0).outbox).hasSize(1);
    assertThat(rig.lane.strategy(0).isFenced()).isTrue();
    assertThat(rig.lane.strategy(1).isFenced()).isTrue();

    rig.command(new GatewayControl.Settle(id, false));
    rig.await(() -> rig.lane.strategy(0).outbox.isEmpty());
    assertThat(story).containsExactly("REJECTED NEW, leaves 0");
    assertThat(venue.heard("D")).hasSize(1);
    assertThat(venue.heard("H")).hasSize(1);
  }

  @Test
  void aStatusThatShowsTheOrderRestingAnswersIt() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.await(() -> !venue.heard("H").isEmpty());
    report(id, "150=I|39=0|14=0|151=100|");
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100");
  }

  @Test
  void anOrderThatNeverArrivedGoesBackToItsEmitter() {
    rig.world.network().cut("south.log", Rig.VENUE);
    String id = rig.save(Order.Kind.NEW, "", 100);
    rig.await(() -> rig.lane.strategy(0).released);
    rig.world.network().healAll();
    rig.grant(0, Site.NORTH);
    rig.world.runFor(SECOND);
    assertThat(rig.market().consumed).extracting(order -> order.get(11)).containsExactly(id);
  }

  @Test
  void anOrderThatAgesBetweenItsNumberAndItsWriteIsWithdrawn() {
    rig.grant(0, Site.NORTH);
    rig.await(() -> rig.lane.strategy(0).isFenced());
    rig.node(Site.SOUTH).pauseFor(90 * MS);
    Order order = rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), 80 * MS);
    String next = rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.lane.outcomes).containsEntry(FakeLane.text(order), Report.Type.CANCELLED_UNSENT);
    assertThat(venue.heard("D")).extracting(message -> message.get(11)).containsExactly(next);
    assertThat(venue.heard("A")).hasSize(1);
  }

  @Test
  void onlyCancelsAreWrittenToAVenueThatHasBeenSilentForASecond() {
    String id = rig.resting();
    rig.world.network().cutOneWay(Rig.VENUE, "south.log");
    rig.world.network().cutOneWay(Rig.VENUE, "north.log");
    rig.await(() -> rig.login("A").stage() == LoginStage.SILENT);
    // The status says so after half of that second.
    rig.world.runFor(500 * MS);
    rig.save(Order.Kind.CANCEL, id, 0);
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(100 * MS);
    assertThat(rig.market().consumed).extracting(FakeFixMessage::type).containsExactly("D", "F");
    rig.world.network().healAll();
    rig.await(() -> rig.market().consumed.size() == 3);
  }

  @Test
  void theLegsOfALateOrderShareItsFate() {
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs() - SECOND, 100 * MS);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES).linked = true;
    String next = rig.place(Order.Kind.NEW, "", 100);
    assertThat(venue.heard("D")).extracting(message -> message.get(11)).containsExactly(next);
  }

  @Test
  void aHaltTakesBackWhatIsQueued() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.save(Order.Kind.REPLACE, id, 200);
    rig.world.runFor(20 * MS);
    Objects.requireNonNull(rig.workers.get(Site.SOUTH)).call(worker -> worker.halt(0));
    rig.world.runFor(20 * MS);
    report(id, "150=0|14=0|151=100|");
    assertThat(rig.lane.strategy(0).released).isTrue();
    assertThat(rig.market().consumed).hasSize(1);
  }

  @Test
  void pullingQuotesLeavesHedgesAndTheEpoch() {
    rig.resting();
    String quote = FakeLane.text(rig.lane.save(0, Order.Kind.NEW, 0, 70, rig.timeNs(), SECOND));
    rig.world.runFor(20 * MS);
    report(quote, "150=0|14=0|151=70|");
    Objects.requireNonNull(rig.workers.get(Site.NORTH))
        .call(worker -> worker.cancel(0, CancelScope.QUOTES));
    rig.world.runFor(20 * MS);

    assertThat(rig.market().consumed).hasSize(3);
    assertThat(last().get(41)).isEqualTo(quote);
    assertThat(rig.lane.strategy(0).released).isFalse();
  }

  @Test
  void cancellingAllReachesAnOrderThatIsStillUnanswered() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    Objects.requireNonNull(rig.workers.get(Site.NORTH)).call(worker -> worker.cancelAll(0));
    rig.world.runFor(20 * MS);
    report(id, "150=0|14=0|151=100|");
    assertThat(last().get(11)).startsWith("X").hasSizeLessThan(id.length());
    report(last().get(11), "41=" + id + "|150=4|14=0|151=0|");
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100", "CANCELLED NEW, leaves 0");
  }

  @ParameterizedTest
  @CsvSource({"0, NONE, 2", "3, AFTER_END, 3"})
  void aFillCountsThoughAnUnknownOrderRejectOvertookIt(int seconds, Reason reason, int reports) {
    String id = rig.resting();
    Objects.requireNonNull(rig.workers.get(Site.NORTH)).call(worker -> worker.cancelAll(0));
    rig.world.runFor(20 * MS);
    rig.send("A", "9", "11=" + last().get(11) + "|41=" + id + "|39=8|102=1|");
    rig.world.runFor(seconds * SECOND);
    fill(id, 100, 100, 0);
    rig.world.runFor(3 * SECOND);

    assertThat(story).hasSize(reports).endsWith("FILL 100, leaves 0");
    assertThat(rig.lane.reports.get(reports - 1).reason).isEqualTo(reason);
  }

  @Test
  void reportsAreCompleteOnlyAsFarAsALoginWithOrdersIsRead() {
    String id = rig.resting();
    rig.world.network().cutOneWay(Rig.VENUE, "south.log");
    rig.world.network().cutOneWay(Rig.VENUE, "north.log");
    rig.world.runFor(10 * MS);
    rig.world.after(2 * SECOND, () -> rig.world.network().heal(Rig.VENUE, "north.log"));
    long filledNs = rig.timeNs();
    fill(id, 100, 100, 0);
    rig.await(() -> story.size() == 2);
    assertThat(rig.timeNs() - filledNs).isGreaterThan(2 * SECOND);
    assertThat(rig.lane.reports.get(1).timeNs - filledNs)
        .as("a hedge's age counts from the fill")
        .isBetween(-MS, MS);
  }

  @Test
  void bothStreamsGoOnToTheNextDay() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.command(new GatewayControl.Open(2))).isInstanceOf(GatewayControl.Refused.class);
    rig.command(new GatewayControl.Close(1));
    rig.await(() -> rig.status(Site.NORTH).settled());
    long yesterdayNs = rig.timeNs() - MS;
    rig.command(new GatewayControl.Open(2));
    rig.lane.save(0, Order.Kind.NEW, 0, 100, yesterdayNs, Order.NEVER_EXPIRES);
    rig.await(() -> story.size() == 3 && Sequences.number(rig.lane.nextTick) > 1);
    assertThat(story)
        .containsExactly(
            "ACCEPTED NEW, leaves 100", "CANCELLED NEW, leaves 0", "REJECTED NEW, leaves 0");
    assertThat(rig.lane.reports.get(2).sequence).isEqualTo(Sequences.first(2));
    assertThat(rig.lane.feedNews)
        .map(news -> ((StreamMessage.Session) news).open())
        .containsExactly(true, false, true);
  }

  @Test
  void lostMarketDataIsAGapAndThenAFreshSnapshot() {
    rig.await(() -> rig.lane.ticks == 4);
    rig.node(Site.NORTH).crashSilently();
    rig.await(() -> rig.lane.ticks == 8);
    assertThat(rig.lane.feedNews).endsWith(new StreamMessage.Gap(5, 6));
    assertThat(rig.session("DATA2").connected()).isTrue();
  }
}
