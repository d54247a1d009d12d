package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Busts, corrections, restatements and repeats. */
class TradesTest {
  private final Rig rig = Rig.scripted("A");
  private final List<String> story = rig.lane.story;
  private final String id = rig.resting();

  private void report(String fields) {
    String side = rig.market().consumed.get(0).get(54);
    rig.send("A", "8", fields + "11=" + id + "|55=AAA|54=" + side + "|");
  }

  private long filled() {
    return Math.abs(rig.lane.filled.getOrDefault(id, 0L));
  }

  private FakeFixMessage last() {
    return rig.market().consumed.get(rig.market().consumed.size() - 1);
  }

  /** Finishes more orders than the gateway remembers. */
  private void forgetTheOrder() {
    rig.market().answering = true;
    rig.market().rejectRatio = 1;
    for (int i = 0; i < 1030; i++) {
      rig.save(Order.Kind.NEW, "", 1);
    }
    rig.await(() -> rig.lane.strategy(0).outbox.isEmpty());
    rig.market().answering = false;
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=H|", "20=1|150=1|"})
  void aBustWithNoQuantityTakesBackItsFillOnceAndTheOrderTradesOn(String type) {
    report("17=E1|150=F|32=30|31=99|14=30|151=70|");
    report("17=E2|19=E1|" + type + "14=0|151=100|");
    report("97=Y|17=E1|150=F|32=30|31=99|14=30|151=70|");
    report("17=E3|150=F|32=20|31=98|14=20|151=80|");
    report("97=Y|17=E2|19=E1|" + type + "14=0|151=100|");

    assertThat(story)
        .endsWith(
            "FILL 30, leaves 70",
            "BUSTED 30, leaves 70",
            "RESTATED NEW, leaves 100",
            "FILL 20, leaves 80");
    assertThat(rig.lane.reports.get(2).fillPrice).isEqualTo(990_000);
    assertThat(rig.lane.reports.get(2).details.refersTo()).isEqualTo("E1");
  }

  /** Leaves 55 resting of an order that was replaced to 10, and returns the gateway's answer. */
  private FakeFixMessage crossAReplaceWithABust() {
    report("17=E1|150=F|32=45|31=99|14=45|151=55|");
    String replace = rig.place(Order.Kind.REPLACE, id, 10);
    report("17=E2|19=E1|150=H|14=0|151=55|");
    rig.send("A", "8", "11=" + replace + "|41=" + id + "|150=5|14=0|151=55|");
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 55");
    assertThat(last().text()).contains("35=G|", "|41=" + replace, "|38=10|", "|44=100.01|");
    return last();
  }

  @Test
  void aReplaceThatABustHasCrossedIsTrimmedToWhatWasAsked() {
    String trim = crossAReplaceWithABust().get(11);
    rig.send("A", "8", "11=" + trim + "|150=5|14=0|151=10|");
    rig.send("A", "8", "11=" + trim + "|17=E3|150=F|32=4|31=99|14=4|151=6|");
    assertThat(story).endsWith("RESTATED NEW, leaves 10", "FILL 4, leaves 6");
    assertThat(last().get(11)).isEqualTo(trim);

    rig.place(Order.Kind.CANCEL, id, 0);
    assertThat(last().get(41)).isEqualTo(trim);
  }

  @ParameterizedTest
  @CsvSource({"9,|39=0|", "8,|150=5|14=0|151=55|"})
  void anOrderThatCannotBeTrimmedIsCancelledAndNotAgainAtOnce(String type, String answer) {
    rig.send("A", type, "11=" + crossAReplaceWithABust().get(11) + answer);
    FakeFixMessage cancel = last();
    assertThat(cancel.type()).isEqualTo("F");
    rig.send("A", "9", "11=" + cancel.get(11) + "|39=0|");
    assertThat(last()).isSameAs(cancel);
  }

  @Test
  void aCorrectionReplacesItsFillUnderEitherIdThroughATakeover() {
    report("17=E1|150=F|32=100|31=99|14=100|151=0|");
    report("17=E2|19=E1|150=G|32=90|31=98|14=90|151=0|");
    rig.node(Site.SOUTH).crash();
    rig.world.runFor(3 * SECOND);
    report("97=Y|17=E2|19=E1|150=G|32=90|31=98|14=90|151=0|");
    assertThat(filled()).isEqualTo(90);
    report("17=E3|19=E1|150=H|14=0|151=0|");

    assertThat(rig.session("A").heard("A")).hasSize(2);
    assertThat(story)
        .endsWith(
            "FILL 100, leaves 0",
            "BUSTED 100, leaves 0",
            "FILL 90, leaves 0",
            "BUSTED 90, leaves 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEndedOrderThatABustRevivesIsCancelledAndItsFillsCount(boolean forgotten) {
    report("17=E1|150=F|32=100|31=99|14=100|151=0|");
    if (forgotten) {
      forgetTheOrder();
    }
    report("17=E2|19=E1|150=H|14=0|151=100|");
    assertThat(last().text()).contains("35=F|", "|41=" + id + "|");
    report("17=E3|150=F|32=10|31=99|14=10|151=90|");
    rig.send("A", "8", "11=" + last().get(11) + "|41=" + id + "|150=4|14=10|151=0|");

    assertThat(story).endsWith("BUSTED 100, leaves 0", "FILL 10, leaves 0");
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
  }

  @Test
  void aFillOfAForgottenOrderCountsUnlessItIsARepeat() {
    report("17=E1|150=F|32=30|31=99|14=30|151=70|");
    rig.command(new GatewayControl.Settle(id, false));
    forgetTheOrder();
    report("97=Y|17=E1|150=F|32=30|31=99|14=30|151=70|");
    report("17=E2|150=F|32=70|31=99|14=100|151=0|");

    assertThat(filled()).isEqualTo(100);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void aFillThatTheStateHasForgottenIsFoundOnEitherSitesDisk() {
    rig.venue.call(
        venue -> {
          for (int i = 1; i <= 22_000; i++) {
            venue
                .session("A")
                .send("8", "11=%s|17=E%d|150=F|32=1|31=99|14=%d|151=1|".formatted(id, i, i));
          }
        });
    rig.await(() -> filled() == 22_000);
    rig.node(Site.SOUTH).crash();
    report("17=B1|19=E1|150=H|14=21999|151=1|");
    report("97=Y|17=B1|19=E1|150=H|14=21999|151=1|");
    report("17=C1|19=E2|150=G|32=5|31=99|14=22003|151=1|");
    report("17=E0|150=F|32=1|31=99|14=22004|151=0|");
    rig.world.runFor(5 * SECOND);
    assertThat(filled()).isEqualTo(22_004);

    rig.node(Site.NORTH).archive().wipe();
    report("17=B2|19=NEVER|150=H|14=22004|151=0|");
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    rig.world.runFor(125 * SECOND);
    assertThat(rig.login("A").problem()).contains("\"NEVER\"", "unknown here");
  }

  @Test
  void aBustOfAFillThatWasNeverReportedStopsTheLogin() {
    report("17=E2|19=E1|150=H|32=30|31=99|14=0|151=100|");

    assertThat(filled()).isZero();
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.STOPPED);
  }

  @Test
  void aRestatementSetsWhatRestsOnceAndAnUnknownTypeOfReportCanEndTheOrder() {
    report("17=R1|150=D|44=99.5|14=0|151=60|");
    report("17=E1|150=F|32=10|31=99|14=10|151=50|");
    report("97=Y|17=R1|150=D|44=99.5|14=0|151=60|");
    report("17=R2|150=Z|39=1|14=10|151=50|");
    report("17=R3|150=Z|39=4|378=18|14=10|151=0|");

    assertThat(story)
        .endsWith("RESTATED NEW, leaves 60", "FILL 10, leaves 50", "CANCELLED NEW, leaves 0");
    assertThat(rig.lane.reports.get(1).fillPrice).isEqualTo(995_000);
    assertThat(rig.lane.reports.get(3).reason).isEqualTo(Reason.SELF_TRADE);
  }

  @Test
  void anOrderThatStaysPendingCountsAsAcceptedUntilItIsRejected() {
    String held = rig.place(Order.Kind.NEW, "", 50);
    rig.send("A", "8", "11=" + held + "|150=A|14=0|151=50|");
    rig.world.runFor(3 * SECOND);
    rig.send("A", "8", "11=" + held + "|150=8|14=0|151=0|58=no locate|");

    assertThat(story).endsWith("ACCEPTED NEW, leaves 50", "CANCELLED NEW, leaves 0");
    assertThat(rig.lane.reports.get(2).details.reason()).isEqualTo("no locate");
  }
}
