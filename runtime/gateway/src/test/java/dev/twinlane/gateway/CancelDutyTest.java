package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No order that must end goes on resting, and none that has ended stays in the books. */
class CancelDutyTest extends ScriptedOrder {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedCancelGoesAgainEverMoreSlowlyThroughTheLossOfASite(boolean byTheClose) {
    accept();
    rig.command(
        byTheClose ? new GatewayControl.Close(1) : new GatewayControl.Recall("*", CancelScope.ALL));
    rig.await(() -> last().type().equals("F"));
    long startNs = rig.timeNs();
    for (int turn = 0; turn < 6; turn++) {
      FakeFixMessage cancel = last();
      refuse(cancel, "39=0|102=99|");
      assertThatItIsCancelled(id);
      if (turn == 4) {
        rig.world.runFor(6 * SECOND);
        rig.node(Site.SOUTH).crash();
        rig.node(Site.NORTH).crash();
        rig.node(Site.NORTH).restart();
      }
      rig.await(() -> !last().get(11).equals(cancel.get(11)));
    }
    assertThat(rig.timeNs() - startNs).isGreaterThan(20 * SECOND);
    report(last().get(11), "150=4|39=4|14=0|151=0|");
    rig.await(() -> story.contains("CANCELLED NEW, leaves 0"));
    assertThat(rig.status(Site.NORTH).uncancelled()).isEmpty();
  }

  @Test
  void cancelsFollowAThrottleThatNoSettingNames() {
    accept();
    for (int i = 1; i < 200; i++) {
      report(rig.place(Order.Kind.NEW, "", 100), "150=0|39=0|14=0|151=100|");
    }
    rig.command(new GatewayControl.Close(1));
    List<FakeFixMessage> heard = rig.market().consumed;
    int answered = 200;
    for (int step = 0, taken = 0; step < 1500; step++, rig.world.runFor(10 * MS)) {
      for (taken = step % 100 == 0 ? 0 : taken; answered < heard.size(); answered++) {
        FakeFixMessage cancel = heard.get(answered);
        boolean takes = taken++ < 20;
        String body =
            takes
                ? about(cancel.get(11), "150=4|39=4|14=0|151=0|")
                : "45=" + cancel.number() + "|372=F|380=8|";
        rig.venue.call(venue -> venue.session(cancel.get(49)).send(takes ? "8" : "j", body));
      }
    }
    assertThat(rig.status(Site.NORTH).settled()).isTrue();
    assertThat(answered - 200).as("the cancels").isLessThan(600);
  }

  @Test
  void aFilledOrderThatAReplaceOpensAgainIsCancelled() {
    accept();
    String replace = rig.place(Order.Kind.REPLACE, id, 300);
    report("17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    report(replace, "41=" + id + "|150=5|39=1|14=100|151=200|");
    assertThat(story).endsWith("FILL 100, leaves 0", "ACCEPTED REPLACE, leaves 0");
    assertThatItIsCancelled(replace);
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=0|39=0|", "150=A|39=A|", "150=I|39=0|"})
  void anOrderThatTurnsUpLongAfterItWasSettledIsCancelled(String type) {
    rig.world.runFor(3 * SECOND);
    rig.command(new GatewayControl.Settle(id, false));
    forgetEndedOrders();
    report(type + "14=0|151=100|");
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"39=0|151=100|", "39=8|151=0|"})
  void theRefusalOfASecondCopyLeavesTheOrderToBeCancelled(String state) {
    accept();
    report("150=8|103=6|14=0|" + state);
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100");
    rig.command(new GatewayControl.Close(1));
    rig.world.runFor(20 * MS);
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"39=4|", "39=8|103=5|"})
  void anOrderThatWasDroppedWithItsConnectionLeavesTheBooks(String status) {
    accept();
    rig.venue.call(venue -> venue.session(login).disconnect());
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("17=0|150=I|14=0|151=0|" + status);
    if (last().type().equals("F")) {
      refuse(last(), "39=8|102=1|");
    }
    rig.await(() -> story.contains("CANCELLED NEW, leaves 0"));
  }

  @Test
  void aRejectionThatMayOnlyRefuseAQuestionLeavesNothingResting() {
    accept();
    rig.venue.call(venue -> venue.session(login).disconnect());
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("150=8|39=8|103=99|14=0|151=0|");
    assertThatItIsCancelled(id);
  }

  @Test
  void aStrategysCancelEndsAnOrderThatTheVenueHasForgotten() {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    refuse(last(), "39=8|102=1|");
    rig.await(() -> story.size() == 3);
    assertThat(story).endsWith("REJECTED CANCEL, leaves 100", "CANCELLED NEW, leaves 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "150=0|39=0|14=0|151=100|",
        "150=I|39=0|14=0|151=100|",
        "17=E1|150=F|39=1|32=30|31=99|14=30|151=70|"
      })
  void anOrderThatTurnsUpJustAfterItsCancelMissedItIsCancelledAgain(String news) {
    report("150=A|39=A|14=0|151=100|");
    rig.await(() -> !story.isEmpty());
    String missed = rig.place(Order.Kind.CANCEL, id, 0);
    refuse(last(), "39=8|102=1|");
    report(news);
    rig.world.runFor(3 * SECOND);
    assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
    assertThat(last().get(11)).isNotEqualTo(missed);
    assertThatItIsCancelled(id);
  }

  @Test
  void aReplaceThatFindsTheOrderDoesNotUndoTheCancelThatMissedIt() {
    accept();
    rig.command(new GatewayControl.Close(1));
    rig.await(() -> last().type().equals("F"));
    refuse(last(), "39=8|102=1|");
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "150=5|39=0|14=0|151=50|");
    assertThatItIsCancelled(replace);
  }

  @Test
  void aCancelOfAPartLeavesTheRestInTheBooks() {
    accept();
    report("17=E1|150=4|39=0|14=0|151=60|");
    report("97=Y|17=E1|150=4|39=0|14=0|151=60|");
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100", "RESTATED NEW, leaves 60");
    report(rig.place(Order.Kind.CANCEL, id, 0), "17=E2|150=4|39=0|14=0|151=10|");
    assertThatItIsCancelled(id);
  }

  @Test
  void aPendingOrderThatWasAskedAfterMayStillBeRejected() {
    report("150=A|39=A|14=0|151=100|");
    rig.await(() -> !story.isEmpty());
    rig.venue.call(venue -> venue.session(login).disconnect());
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("150=I|39=A|14=0|151=100|");
    report("150=8|39=8|103=0|14=0|151=0|");
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @Test
  void anOrderWhoseCancelIsRefusedAfterItWasSettledIsCancelled() {
    accept();
    String settled = rig.place(Order.Kind.CANCEL, id, 0);
    rig.world.runFor(3 * SECOND);
    rig.command(new GatewayControl.Settle(settled, true));
    refuse(last(), "39=0|102=99|");
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=I|39=8|", "150=8|39=8|103=5|"})
  void anOrderEndsIfItsCancelIsRefusedAsRejectedWithNoReason(String answer) {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    for (int round = 1; round <= 2; round++) {
      assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
      int cancels = round;
      rig.await(() -> rig.session(login).heard("F").size() == cancels);
      refuse(last(), "37=NONE|39=8|434=1|");
      rig.await(() -> rig.session(login).heard("H").size() == cancels);
      report(answer + "14=0|151=0|");
      rig.world.runFor(2 * SECOND);
    }
    assertThat(story).endsWith("REJECTED CANCEL, leaves 100", "CANCELLED NEW, leaves 0");
    assertThat(rig.session(login).heard("F")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "5", "6", "7", "9", "A", "D", "E"})
  void itDoesNotIfTheVenueMeantOnlyTheCancel(String status) {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    for (int round = 1; round <= 3; round++) {
      int cancels = round;
      refuse(last(), "37=V1|39=8|434=1|");
      rig.await(() -> rig.session(login).heard("H").size() == cancels);
      rig.world.runFor(500 * MS);
      report("150=I|39=" + status + "|14=0|151=100|");
      assertThat(rig.session(login).heard("F")).as("after a pause").hasSize(cancels);
      rig.await(() -> rig.session(login).heard("F").size() > cancels);
    }
    assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
    assertThatItIsCancelled(id);
  }

  @Test
  void norIfTheQuestionWasLostWithItsConnection() {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    refuse(last(), "37=V1|39=8|434=1|");
    rig.await(() -> rig.session(login).heard("H").size() == 1);
    rig.venue.call(venue -> venue.session(login).disconnect());
    rig.await(() -> rig.session(login).heard("H").size() == 2);
    report("150=I|39=0|14=0|151=100|");
    rig.await(() -> rig.session(login).heard("F").size() == 2);
    assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
    assertThatItIsCancelled(id);
  }
}
