package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An order ends in the books only on proof. Until then a halt waits for it, and cancels it. */
class ProvenEndsTest extends ScriptedOrder {
  private static final String FILL = "17=E1|150=F|39=1|32=30|31=99|14=30|151=70|";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "150=G|39=B|32=30|31=98|14=30|151=70|",
        "150=H|39=B|14=0|151=70|",
        "150=H|39=4|14=0|151=70|",
        "150=H|39=0|14=0|151=0|"
      })
  void aBustWhoseWordsDisagreeLeavesItOpen(String bust) {
    accept();
    report(FILL);
    report("17=B1|19=E1|" + bust);
    assertThatTheLoginsGoOn();
    assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
    assertThat(rig.session(login).heard("H")).as("questions").hasSize(1);
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
    rig.world.runFor(20 * MS);
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @CsvSource({
    "37=V1|39=8|434=1|, ''",
    "37=V1|39=8|434=1|, j",
    "37=V1|39=8|434=1|, 8",
    "37=V1|39=8|102=0|, ''",
    "37=V1|39=8|102=0|, j",
    "37=NONE|39=8|434=1|, ''",
    "37=NONE|39=8|434=1|, j"
  })
  void aRefusedOrUnansweredQuestionProvesNothing(String refusal, String answer) {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    for (int round = 1; round <= 3; round++) {
      int cancels = round;
      refuse(last(), refusal);
      assertThat(rig.status(Site.NORTH).uncancelled()).as("for a halt to wait for").hasSize(1);
      rig.await(() -> rig.session(login).heard("H").size() == cancels);
      switch (answer) {
        case "j" ->
            rig.send(
                login,
                "j",
                "45=" + rig.session(login).heard("H").get(cancels - 1).number() + "|372=H|380=3|");
        case "8" -> report("150=8|39=8|103=99|14=0|151=0|");
        default -> {}
      }
      rig.await(() -> rig.session(login).heard("F").size() > cancels);
    }
    assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 30", "true, 0", "true, 30"})
  void aReplaceThatIsConfirmedWithNothingLeftStaysOpen(boolean fix42, int filled) {
    Rig other = Rig.scripted(Rig.speaking(fix42 ? FixVersion.FIX_4_2 : FixVersion.FIX_4_4), "A");
    String order = other.resting();
    if (filled > 0) {
      other.send("A", "8", "11=" + order + "|" + FILL);
    }
    String replace = other.place(Order.Kind.REPLACE, order, 20);
    other.send("A", "8", "11=%s|150=5|39=5|14=%d|151=0|".formatted(replace, filled));
    assertThat(other.lane.story).endsWith("ACCEPTED REPLACE, leaves 20");
    other.await(() -> !other.session("A").heard("H").isEmpty());
    other.command(new GatewayControl.Recall("*", CancelScope.ALL));
    other.await(() -> !other.session("A").heard("F").isEmpty());
    assertThat(other.status(Site.NORTH).uncancelled()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"37=NONE|39=8|102=0|", "37=V1|39=8|102=0|", "37=V1|39=8|434=1|"})
  void doubtfulSignsDoNotAddUpToAProof(String refusal) {
    accept();
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
    rig.await(() -> last().type().equals("F"));
    for (int round = 1; round <= 3; round++) {
      int cancels = round;
      refuse(last(), refusal);
      rig.await(() -> rig.session(login).heard("H").size() == cancels);
      report("37=NONE|150=I|39=8|14=0|151=0|");
      rig.await(() -> rig.session(login).heard("F").size() > cancels);
    }
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100");
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRejectionMeantTheOrderIfAllElseGetsAnAnswerOfItsOwn(boolean crossesAQuestion) {
    accept();
    if (crossesAQuestion) {
      rig.venue.call(venue -> venue.session(login).disconnect());
      rig.await(() -> !rig.session(login).heard("H").isEmpty());
    } else {
      rig.place(Order.Kind.CANCEL, id, 0);
    }
    report("150=8|39=8|14=0|151=0|");
    refuse(last(), "37=V1|39=8|102=0|");
    if (crossesAQuestion) {
      rig.await(() -> rig.session(login).heard("H").size() == 2);
      report("150=I|39=8|14=0|151=0|");
    }
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @Test
  void norDoesALateCopyOfAFillUndoThatRejection() {
    accept();
    report(FILL);
    rig.place(Order.Kind.CANCEL, id, 0);
    report("150=8|39=8|14=30|151=0|");
    rig.send(otherLogin, "8", about(id, FILL));
    refuse(last(), "37=V1|39=8|102=0|");
    refuse(last(), "37=V1|39=8|102=0|");
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("150=I|39=8|14=30|151=0|");
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @Test
  @ExpectedToFail(
      value = "KN4: a venue that keeps calling a live order unknown is believed",
      withExceptions = KnownBug.class)
  void aLiveOrderOutlastsAVenueThatFindsItByNeitherCancelNorQuestion() {
    accept();
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
    for (int round = 1; round <= 2; round++) {
      int cancels = round;
      rig.await(() -> rig.session(login).heard("F").size() == cancels);
      refuse(last(), "37=NONE|39=8|434=1|");
      rig.await(() -> rig.session(login).heard("H").size() == cancels);
      report("37=NONE|150=I|39=8|14=0|151=0|");
    }
    assertThatTheLoginsGoOn();
    KnownBug.costs("live orders that have ended", 1 - rig.status(Site.NORTH).restingOrders(), 1);
  }

  @Test
  void theSecondCopyOfARefusalCancelsNothing() {
    accept();
    String refused = rig.place(Order.Kind.REPLACE, id, 50);
    String refusal = about(refused, "41=" + id + "|150=8|39=8|14=0|151=0|");
    rig.send(login, "8", refusal);
    String replace = rig.place(Order.Kind.REPLACE, id, 60);
    rig.send(otherLogin, "8", refusal);
    report(replace, "150=5|39=0|14=0|151=60|");
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 60");
    assertThat(rig.session(login).heard("F")).isEmpty();
  }

  @Test
  void anOperatorMayEndAnOrderWhoseCancelTheVenueIgnores() {
    accept();
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(rig.command(new GatewayControl.Settle(id, false)))
        .isInstanceOf(GatewayControl.Status.class);
    rig.await(() -> story.contains("CANCELLED NEW, leaves 0"));
    assertThat(rig.status(Site.NORTH).uncancelled()).isEmpty();
    assertThat(rig.status(Site.NORTH).overdue()).isEmpty();
  }

  @Test
  void anOperatorMayEndAnOrderWhoseEndTheVenueNeverProves() {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    refuse(last(), "37=NONE|39=8|434=1|");
    rig.await(() -> rig.session(login).heard("F").size() == 2);
    refuse(last(), "37=NONE|39=8|434=1|");
    rig.command(new GatewayControl.Settle(id, false));
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("REJECTED CANCEL, leaves 100", "CANCELLED NEW, leaves 0");
    assertThat(rig.status(Site.NORTH).uncancelled()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=0|151=0|", "150=0|151=100|", "150=A|151=0|"})
  void theStatusRejectedRefusesANewOrder(String answer) {
    report(answer + "39=8|14=0|");
    assertThatTheLoginsGoOn();
    assertThat(story).containsExactly("REJECTED NEW, leaves 0");
  }

  @ParameterizedTest
  @CsvSource({"REPLACE, 150=5|151=0|", "CANCEL, 150=6|151=100|", "CANCEL, 150=4|151=100|"})
  void onAChangeItMayRefuseOnlyThat(Order.Kind change, String answer) {
    accept();
    String request = rig.place(change, id, 50);
    report(request, answer + "39=8|14=0|");
    rig.await(() -> last().type().equals("F") && !last().get(11).equals(request));
    assertThat(story).endsWith("REJECTED " + change + ", leaves 100");
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"150=8|151=0|", "150=6|151=100|", "150=4|151=100|"})
  void norDoesItProveAnEndIfItComesUnderTheOrdersId(String answer) {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    report(answer + "39=8|14=0|");
    assertThatTheLoginsGoOn();
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100");
    assertThatItIsCancelled(id);

    refuse(last(), "39=8|102=1|");
    rig.await(() -> story.contains("CANCELLED NEW, leaves 0"));
  }

  @Test
  void aRefusalCallsNoOrderGoneByAStatusThatItHasHadWhileItRested() {
    accept();
    report("17=E1|150=F|39=B|32=30|31=99|14=30|151=70|");
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
    rig.await(() -> last().type().equals("F"));
    refuse(last(), "39=B|102=2|");
    rig.await(() -> rig.session(login).heard("F").size() == 2);
    assertThatItIsCancelled(id);
  }

  @ParameterizedTest
  @CsvSource({"4, 39=0|151=50|, 1", "4, 39=4|151=0|, 0", "3, 39=0|151=50|, 1"})
  void theCancelOfAReplacedIdLeavesItToAQuestion(String end, String answer, int resting) {
    accept();
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "150=5|39=0|14=0|151=50|");
    report("150=" + end + "|39=" + end + "|14=0|151=0|");
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report(replace, "150=I|14=0|" + answer);
    assertThatTheLoginsGoOn();
    assertThat(rig.status(Site.NORTH).restingOrders()).isEqualTo(resting);
    assertThat(rig.session(login).heard("F")).isEmpty();
  }

  @Test
  void anOrderThatARefusalWithNoStatusCallsUnknownIsAskedAfter() {
    accept();
    rig.place(Order.Kind.CANCEL, id, 0);
    refuse(last(), "102=1|");
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("150=I|39=0|14=0|151=100|");
    rig.await(() -> rig.session(login).heard("F").size() == 2);
    assertThatItIsCancelled(id);
  }

  @Test
  void anAcceptanceThatLeavesNothingIsAskedAfter() {
    report("150=0|39=0|14=0|151=0|");
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("150=I|39=4|14=0|151=0|");
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @Test
  void anOrderThatADialectHasWrittenForTheDayEndsWithIt() {
    Rig other =
        Rig.scripted(
            new OrderSettings(
                "example-broker", "", Map.of("lender", "LEND"), List.of(), 0, List.of(), List.of()),
            "A");
    other.send("A", "8", "11=" + other.resting() + "|150=3|39=3|14=0|151=100|");
    assertThat(other.lane.story).endsWith("CANCELLED NEW, leaves 0");
    assertThat(other.session("A").heard("F")).isEmpty();
  }
}
