package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each report is booked, is shown to be a repeat, or stops its login. */
class CheckedReportsTest extends ScriptedOrder {
  private static final String FIRST = "37=V1|17=E1|150=F|39=1|32=30|31=99|14=30|151=70|";
  private static final String SECOND = "37=V1|17=E2|150=F|39=1|32=20|31=99|14=50|151=50|";

  @BeforeEach
  void theOrderRests() {
    accept();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aFillCountsThoughTheVenueCountsAnewAfterAReplace(int totalInTheAnswer) {
    report(FIRST);
    String replace = rig.place(Order.Kind.REPLACE, id, 70);
    report(replace, "150=5|39=0|151=70|14=" + totalInTheAnswer + "|");
    for (int copy = 0; copy < 2; copy++) {
      report(replace, "17=E2|150=F|39=1|32=20|31=99|14=20|151=50|");
    }
    assertThat(filled(id)).isEqualTo(50);
    assertThatTheLoginsGoOn();
  }

  @Test
  void aCancelBearsTheOrderIdOfARestatement() {
    report(FIRST);
    report("37=V2|17=R1|150=D|39=1|14=30|151=50|");
    rig.place(Order.Kind.CANCEL, id, 0);
    assertThat(last().get(37)).isEqualTo("V2");
  }

  @Test
  void aNewFillThatFitsNoTotalStopsTheLogin() {
    report(FIRST);
    report(FIRST.replace("E1", "E2"));
    awaitStop("E2");
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void fillsMayOvertakeEachOtherAndTheCancel() {
    report(SECOND);
    report("150=4|39=4|14=60|151=0|");
    report(FIRST);
    report("17=E3|150=F|39=1|32=10|31=99|14=60|151=40|");
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(60);
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "150=5|39=2|14=60|",
        "150=D|39=2|14=60|",
        "150=H|19=E1|14=10|",
        "150=I|39=2|14=100|"
      })
  void anyTotalShowsASkippedFillAndOneRestartIsEnough(String fields) {
    report(FIRST);
    report(rig.place(Order.Kind.REPLACE, id, 20), fields + "151=0|");
    awaitStop("a fill is missing");
    rig.command(new GatewayControl.Restart(login, 0, 0));
    assertThatTheLoginsGoOn();
  }

  @Test
  void theLegsOfASpreadArePassedOver() {
    String leg = "11=" + id + "|442=2|150=F|39=2|32=200|31=70|14=200|151=0|54=2|";
    rig.send(login, "8", leg + "17=L1|55=BBB|");
    report("442=3|" + FIRST);
    rig.send(login, "8", leg + "17=L2|55=UNLISTED|");
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 30, leaves 70");
    report("442=2|" + SECOND);
    assertThat(filled(id)).as("with a fill against another's spread").isEqualTo(50);
    assertThatTheLoginsGoOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {"55=BBB|54=1|", "55=UNLISTED|54=1|", "55=AAA|54=2|"})
  void aFillOfAnotherSymbolOrSideStopsTheLogin(String terms) {
    rig.send(login, "8", FIRST + "11=" + id + "|" + terms);
    awaitStop("another symbol or side");
    assertThat(filled(id)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBustTakesItsOwnOrdersFillThoughTheIdIsUsedAgain(boolean forgotten) {
    report("37=V1|17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    if (forgotten) {
      forgetEndedOrders();
    }
    String today;
    do {
      today = rig.place(Order.Kind.NEW, "", 100);
    } while (!last().get(54).equals("1"));
    report(today, "37=V1|17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    report("37=V1|17=B1|19=E1|150=H|39=4|32=100|14=0|151=0|");
    assertThat(List.of(filled(id), filled(today))).containsExactly(0L, 100L);
  }

  @Test
  void aTradeOfAForgottenOrderCanBeBookedAnew() {
    String replace = rig.place(Order.Kind.REPLACE, id, 100);
    report(replace, "150=5|39=0|14=0|151=100|");
    report(replace, FIRST);
    report(replace, "150=4|39=4|14=30|151=0|");
    forgetEndedOrders();
    report(replace, "37=V1|17=E2|150=F|39=4|32=20|31=99|14=50|151=0|");
    report(replace, "37=V1|17=B1|19=E1|150=H|39=4|32=30|14=20|151=0|");
    assertThat(filled(id) + filled(replace)).isEqualTo(20);
    assertThatTheLoginsGoOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {"forgotten", "busted", "other login"})
  void anOrdersWholeStoryMayBeToldAgain(String how) {
    List<String> reports =
        List.of("150=0|39=0|14=0|151=100|", FIRST, SECOND, "150=4|39=4|14=50|151=0|");
    reports.forEach(this::report);
    if (how.equals("busted")) {
      report("17=B1|19=E1|150=H|39=4|14=20|151=0|");
    } else {
      forgetEndedOrders();
    }
    int told = story.size();
    boolean other = how.equals("other login");
    reports.forEach(
        one -> rig.send(other ? otherLogin : login, "8", about(id, other ? one : "97=Y|" + one)));
    assertThatTheLoginsGoOn();
    assertThat(story).hasSize(told);
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
  }

  @Test
  void aFillIsPricedByItsOrdersSymbolThoughAnotherHasItsTickerNow() {
    Instrument renamed = Instrument.named("AAA").with(Lineage.NONE.at(1)).renamed("OLD");
    Instrument heir = new Instrument("AAA", 1, 1, new Pricing(1, 6, false), Lineage.NONE.at(2));
    rig.command(new GatewayControl.Relist(0, renamed));
    assertThat(rig.command(new GatewayControl.Relist(2, heir)))
        .isInstanceOf(GatewayControl.Status.class);
    rig.world.runFor(20 * Rig.MS);
    report(FIRST);
    assertThat(rig.lane.reports.get(1).fillPrice).isEqualTo(990_000);
  }

  @Test
  void legsWithoutTheSpreadsOwnFillAreNotLostInSilence() {
    rig.send(login, "8", FIRST + "11=" + id + "|442=2|55=BBB|54=2|");
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("150=I|39=1|14=30|151=70|");
    awaitStop("a fill is missing");
  }

  @Test
  void aBustMayBearNoIdButThatOfTheClosesCancel() {
    report(FIRST);
    rig.command(new GatewayControl.Close(1));
    rig.await(() -> last().type().equals("F"));
    String cancel = last().get(11);
    report(cancel, "37=V2|150=4|39=4|14=30|151=0|");
    rig.command(new GatewayControl.Open(2));
    forgetEndedOrders();
    report(cancel, "37=V2|17=B1|19=E1|150=H|39=4|14=0|151=0|");
    assertThat(story).endsWith("BUSTED 30, leaves 0");
  }

  @Test
  void aLateFillUnderTheIdOfAReplaceIsBookedToItsForgottenOrder() {
    String replace = rig.place(Order.Kind.REPLACE, id, 100);
    report(replace, "150=5|39=0|14=0|151=100|");
    report(replace, "150=4|39=4|14=0|151=0|");
    forgetEndedOrders();
    report(replace, "37=V1|17=E1|150=F|39=4|32=30|31=99|14=30|151=0|");
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void aSymbolWithASuffixIsNotAnotherSymbol() {
    rig.send(login, "8", FIRST + "11=" + id + "|55=BBB|65=A|54=1|");
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void theStatusOfAReplacedIdEndsNothing() {
    report(rig.place(Order.Kind.REPLACE, id, 50), "150=5|39=0|14=0|151=50|");
    report("150=I|39=4|14=0|151=0|");
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 50");
  }

  @Test
  void aBustOfAnotherQuantityStopsTheLogin() {
    report(FIRST);
    report("17=B1|19=E1|150=H|39=1|32=10|14=20|151=70|");
    awaitStop("a quantity of 10");
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void anEndUnderTheIdOfAReplaceAnswersIt() {
    report(rig.place(Order.Kind.REPLACE, id, 50), "150=4|39=4|14=0|151=0|");
    assertThat(story).endsWith("REJECTED REPLACE, leaves 100", "CANCELLED NEW, leaves 0");
  }

  @Test
  void anEndUnderTheOrdersIdAnswersItsPendingCancel() {
    report(rig.place(Order.Kind.CANCEL, id, 0), "150=6|39=6|14=0|151=100|");
    report("150=4|39=4|14=0|151=0|");
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100", "ACCEPTED CANCEL, leaves 0");
  }

  @Test
  void aChangeOfAnOrderThatHasEndedNeedsNoAnswerButItsStatus() {
    String cancel = rig.place(Order.Kind.CANCEL, id, 0);
    report("150=4|39=4|14=0|151=0|");
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report(cancel, "150=I|39=8|103=5|14=0|151=0|");
    assertThat(story).endsWith("CANCELLED NEW, leaves 0", "REJECTED CANCEL, leaves 0");
  }

  @Test
  void aFillUnderTheIdOfAReplaceAnswersItIfNothingElseDoes() {
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "17=E1|150=F|39=1|32=30|31=99|14=30|151=20|");
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(story).endsWith("FILL 30, leaves 20", "ACCEPTED REPLACE, leaves 20");
  }

  @Test
  void anOrderMayBeRejectedAfterItsReplace() {
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "41=" + id + "|150=5|39=0|14=0|151=50|");
    report(replace, "41=" + id + "|150=8|39=8|14=0|151=0|");
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 50", "CANCELLED NEW, leaves 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void oneReportMayFillAPartAndCancelTheRest(int leaves) {
    report("17=E1|150=F|39=4|32=30|31=99|14=30|151=" + leaves + "|");
    assertThat(story).endsWith("FILL 30, leaves 70", "CANCELLED NEW, leaves 0");
  }

  @Test
  void aLateFillUnderTheIdOfTheClosesCancelFindsItsOrderAfterARestart() {
    rig.command(new GatewayControl.Close(1));
    rig.await(() -> last().type().equals("F"));
    String cancel = last().get(11);
    report(cancel, "150=4|39=4|14=0|151=0|");
    rig.command(new GatewayControl.Open(2));
    forgetEndedOrders();
    rig.world.runFor(11 * Rig.SECOND);
    for (Site site : Site.values()) {
      rig.restart(site, OrderSettings.STANDARD);
    }
    rig.awaitLogins();
    for (int copy = 0; copy < 2; copy++) {
      report(cancel, "37=V1|17=E1|150=F|39=4|32=30|31=99|14=30|151=0|");
    }
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void aLateFillOfAForgottenOrderBearsItsTag() {
    Order tagged = rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES);
    tagged.tag = 77;
    rig.world.runFor(50 * Rig.MS);
    report(FakeLane.text(tagged), "150=4|39=4|14=0|151=0|");
    forgetEndedOrders();
    report(FakeLane.text(tagged), "17=E1|150=F|39=4|32=30|31=99|14=30|151=0|");
    assertThat(story).endsWith("FILL 30, leaves 0");
    assertThat(rig.lane.reports.get(story.size() - 1).order.tag).isEqualTo(77);
  }

  @Test
  void aLateFillIsBookedThoughNoDiskHasItsOrder() {
    report("150=4|39=4|14=0|151=0|");
    forgetEndedOrders();
    rig.world.runFor(11 * Rig.SECOND);
    for (Site site : Site.values()) {
      rig.node(site).crash();
      rig.node(site).archive().wipe();
      rig.node(site).restart();
      rig.world.runFor(2 * Rig.SECOND);
    }
    rig.awaitLogins();
    report("17=E1|150=F|39=4|32=30|31=99|14=30|151=0|");
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void aLateAnswerAboutAForgottenOrderRaisesNoAlarm() {
    report("150=4|39=4|14=0|151=0|");
    forgetEndedOrders();
    report("150=I|39=4|14=0|151=0|");
    assertThat(rig.node(Site.NORTH).alarms()).noneMatch(alarm -> alarm.contains(id));
  }

  @ParameterizedTest
  @ValueSource(strings = {"17=B1|19=E1|150=H|39=0|14=0|151=100|", "150=I|39=1|14=30|151=70|"})
  void aReportThatBearsAnEarlierEventsTimeHoldsNoBooksBack(String fields) {
    report(FIRST);
    report(fields + "60=" + FixValues.timestampText(rig.timeNs() - 60 * Rig.SECOND) + "|");
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(rig.timeNs() - rig.lane.reportedUpToNs).isLessThan(Rig.SECOND);
  }

  @Test
  void aVenueThatCountsAnewIsAskedOnlyForWhatIsToRest() {
    report(FIRST);
    report(rig.place(Order.Kind.REPLACE, id, 70), "150=5|39=0|14=0|151=100|");
    assertThat(last().get(38)).as("the trim").isEqualTo("70");
    String trim = last().get(11);
    report(trim, "150=5|39=0|14=0|151=70|");
    report(trim, "17=E2|150=F|39=1|32=20|31=99|14=20|151=50|");
    rig.world.runFor(3 * Rig.SECOND);
    report(trim, "17=C1|19=E2|150=G|39=1|32=20|31=98|14=20|151=50|");
    rig.place(Order.Kind.REPLACE, id, 50);
    assertThat(last().get(38)).isEqualTo("50");
    assertThat(filled(id)).isEqualTo(50);
  }

  @Test
  void whatIsDecidedOnYesterdaysFillBelongsToToday() {
    rig.session(login).refusal = "down";
    rig.venue.call(venue -> venue.session(login).disconnect());
    report(FIRST);
    rig.world.runFor(Rig.SECOND);
    rig.command(new GatewayControl.Close(1));
    rig.command(new GatewayControl.Open(2));
    rig.session(login).refusal = "";
    rig.await(() -> filled(id) == 30);
    assertThat(rig.lane.reports.get(1).timeNs)
        .isGreaterThanOrEqualTo(rig.status(Site.NORTH).openTimeNs());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"17=C1|19=E1|150=G|32=10|31=99|14=10|151=90|", "17=R1|150=D|14=30|151=90|"})
  void copiesOnAnotherLoginMayOvertakeWhatLiesBetweenTwoFills(String between) {
    long total = between.contains("150=G") ? 100 : 120;
    String lastFill = "17=E2|150=F|39=2|32=90|31=99|151=0|14=" + total + "|";
    rig.session(login).refusal = "down";
    rig.venue.call(venue -> venue.session(login).disconnect());
    List.of(FIRST, between, lastFill).forEach(this::report);
    List.of(FIRST, lastFill).forEach(fill -> rig.send(otherLogin, "8", about(id, fill)));
    rig.session(login).refusal = "";
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(total);
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatOvertakesABustChangesNoOtherOrdersReplace(boolean bustHasCome) {
    String other = rig.place(Order.Kind.NEW, "", 100);
    report(other, "17=E9|150=F|39=1|32=70|31=99|14=70|151=30|");
    report(FIRST);
    report(rig.place(Order.Kind.REPLACE, id, 70), "150=5|39=0|14=0|151=100|");
    String bust = "17=B1|19=E1|150=H|39=0|14=0|151=100|";
    if (bustHasCome) {
      report(bust);
      rig.world.runFor(3 * Rig.SECOND);
    }
    rig.save(Order.Kind.REPLACE, other, 30);
    rig.world.runFor(100 * Rig.MS);
    if (!bustHasCome) {
      report(bust);
    }
    assertThat(last().text()).contains("|41=" + other + "|", "|38=100|");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noSecondReplaceIsTooLargeAtAVenueThatCountsAnew(boolean anotherFillIsCorrected) {
    String other = rig.place(Order.Kind.NEW, "", 100);
    report(other, "17=E9|150=F|39=1|32=70|31=99|14=70|151=30|");
    report(FIRST);
    report(rig.place(Order.Kind.REPLACE, id, 70), "150=5|39=0|14=0|151=100|");
    report(last().get(11), "150=5|39=0|14=0|151=70|");
    if (anotherFillIsCorrected) {
      report(other, "17=C1|19=E9|150=G|39=1|32=70|31=98|14=70|151=30|");
    }
    rig.save(Order.Kind.REPLACE, other, 30);
    rig.world.runFor(3 * Rig.SECOND);
    rig.grant(0, Site.SOUTH);
    rig.await(() -> last().get(41).equals(other));
    assertThat(last().get(38)).isEqualTo("30");
  }

  @Test
  void norIsTheFirstIfTheSettingsSaySo() {
    Rig told = atAVenueThatCountsAnew();
    String order = told.resting();
    told.send("A", "8", "11=" + order + "|" + FIRST);
    String replace = told.place(Order.Kind.REPLACE, order, 20);
    told.send("A", "8", "11=" + replace + "|150=5|39=0|14=0|151=20|");
    told.send("A", "8", "11=" + replace + "|17=E2|150=F|39=2|32=20|31=99|14=20|151=0|");
    assertThat(told.session("A").heard("G")).map(one -> one.get(38)).containsExactly("20");
    assertThat(told.lane.story).endsWith("ACCEPTED REPLACE, leaves 20", "FILL 20, leaves 0");
  }

  @Test
  @ExpectedToFail(
      value = "TJ7: only a setting can tell before the first replace that a venue counts anew",
      withExceptions = KnownBug.class)
  void norIsTheFirstWithoutThem() {
    report(FIRST);
    rig.place(Order.Kind.REPLACE, id, 20);
    KnownBug.costs("shares too many", (int) last().whole(38) - 20, 30);
  }

  @Test
  void anOrderThatIsRejectedWhileItIsAskedAfterEnds() {
    rig.venue.call(venue -> venue.session(login).disconnect());
    rig.await(() -> !rig.session(login).heard("H").isEmpty());
    report("17=E1|150=8|39=8|14=0|151=0|");
    refuse(last(), "39=8|102=1|");
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptanceAtAnotherPriceRestatesTheOrder(boolean replaces) {
    String request = rig.place(replaces ? Order.Kind.REPLACE : Order.Kind.NEW, id, 50);
    report(request, (replaces ? "150=5" : "150=0") + "|39=0|14=0|151=50|44=77.5|");
    assertThat(story).endsWith("RESTATED NEW, leaves 50");
    assertThat(rig.lane.reports.get(2).fillPrice).isEqualTo(775_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatComesOnALaterConnection(boolean ofAnotherDialect) {
    OrderSettings broker =
        new OrderSettings(
            "example-broker", "", Map.of("lender", "LEND"), List.of(), 0, List.of(), List.of());
    Rig other = Rig.scripted(ofAnotherDialect ? broker : OrderSettings.STANDARD, "A");
    if (ofAnotherDialect) {
      String first = other.place(Order.Kind.NEW, "", 100);
      String price = other.market().consumed.get(0).get(44);
      other.send("A", "8", "11=%s|55=AAA|150=0|39=0|14=0|151=100|44=%s|".formatted(first, price));
    }
    String order = other.place(Order.Kind.NEW, "", 50);
    other.venue.call(venue -> venue.session("A").disconnect());
    other.send("A", "8", "11=" + order + "|55=AAA|150=0|39=0|14=0|151=50|44=77.5|");
    other.world.runFor(Rig.SECOND);
    assertThat(other.lane.story).endsWith("ACCEPTED NEW, leaves 50", "RESTATED NEW, leaves 50");
  }

  @Test
  void aReplaceThatWasSettledAsAcceptedMayBeRefusedAfterAll() {
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    rig.world.runFor(3 * Rig.SECOND);
    rig.command(new GatewayControl.Settle(replace, true));
    refuse(last(), "39=0|102=2|");
    assertThatItIsCancelled(id);
  }

  @Test
  void aLateFillMayBearTheIdOfTheReplaceThatEndedItsOrder() {
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "150=4|39=4|14=0|151=0|");
    report(replace, "37=V1|17=E1|150=F|39=4|32=30|31=99|14=30|151=0|");
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
  }

  @Test
  void aBustExplainsTheAnswerThatOvertookItThoughItsOrderHasTradedSince() {
    String other = rig.place(Order.Kind.NEW, "", 100);
    report(other, "17=E9|150=F|39=1|32=70|31=99|14=70|151=30|");
    report(FIRST);
    String replace = rig.place(Order.Kind.REPLACE, id, 70);
    report(replace, "150=5|39=0|14=0|151=100|");
    report(replace, "17=E2|150=F|39=1|32=10|31=99|14=10|151=90|");
    report(replace, "17=B1|19=E1|150=H|39=1|14=10|151=90|");
    rig.world.runFor(3 * Rig.SECOND);
    rig.place(Order.Kind.REPLACE, other, 30);
    assertThat(last().get(38)).isEqualTo("100");
  }

  @Test
  void aFillOnTheNewTermsMayOvertakeTheAnswerToItsReplace() {
    report(FIRST);
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "17=E2|150=F|39=1|32=10|31=99|14=40|151=40|");
    report(replace, "150=5|39=1|14=30|151=50|");
    assertThat(story).endsWith("FILL 10, leaves 40", "ACCEPTED REPLACE, leaves 40");
  }

  @Test
  void aVenueThatIsKnownToCountAnewMayReplaceTheOrderItself() {
    Rig told = atAVenueThatCountsAnew();
    String order = told.resting();
    told.send("A", "8", "11=" + order + "|" + FIRST);
    String replace = told.place(Order.Kind.REPLACE, order, 60);
    told.send("A", "8", "11=" + replace + "|150=5|39=0|14=0|151=60|");
    told.send("A", "8", "11=" + replace + "|17=R1|150=5|39=0|14=0|151=35|");
    told.await(() -> !told.session("A").heard("H").isEmpty());
    told.send("A", "8", "11=" + replace + "|150=I|39=0|14=0|151=35|");
    assertThat(told.lane.story).endsWith("RESTATED NEW, leaves 35");
  }

  private static Rig atAVenueThatCountsAnew() {
    String dialect = OrderSettings.STANDARD.dialect();
    return Rig.scripted(
        new OrderSettings(dialect, "", Map.of(), List.of(), 0, List.of(), List.of(), true), "A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBooksAreNoNewerThanTheLastWordOnALoginThatHasTraded(boolean afterTheClose) {
    report("17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    if (afterTheClose) {
      rig.command(new GatewayControl.Close(1));
    }
    rig.world.runFor(2 * Rig.SECOND);
    assertThat(rig.timeNs() - rig.lane.reportedUpToNs).isLessThan(Rig.SECOND);
    rig.session(login).refusal = "down";
    rig.venue.call(venue -> venue.session(login).disconnect());
    long bustedNs = rig.timeNs();
    report("17=B1|19=E1|150=H|39=4|14=0|151=0|");
    rig.world.runFor(2 * Rig.SECOND);
    assertThat(rig.lane.reportedUpToNs).isLessThanOrEqualTo(bustedNs);

    rig.session(login).refusal = "";
    rig.await(() -> rig.lane.reportedUpToNs > bustedNs + Rig.SECOND);
    assertThat(filled(id)).isZero();
  }

  @Test
  void norThanTheLastWordOnALoginThatTradedYesterday() {
    report("17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    rig.command(new GatewayControl.Close(1));
    rig.world.runFor(2 * Rig.SECOND);
    rig.command(new GatewayControl.Open(2));
    rig.world.runFor(2 * Rig.SECOND);
    rig.session(login).refusal = "down";
    rig.venue.call(venue -> venue.session(login).disconnect());
    long bustedNs = rig.timeNs();
    report("17=B1|19=E1|150=H|39=4|14=0|151=0|");
    rig.world.runFor(2 * Rig.SECOND);

    assertThat(filled(id)).isEqualTo(100);
    assertThat(rig.lane.reportedUpToNs).isLessThanOrEqualTo(bustedNs);
  }

  @Test
  void theyAreCurrentOnceTheVenueHasLoggedOutForTheNight() {
    report("17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    rig.command(new GatewayControl.Close(1));
    rig.session(login).refusal = "closed";
    rig.send(login, "5", "58=good night|");
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(rig.timeNs() - rig.lane.reportedUpToNs).isLessThan(Rig.SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 200})
  void anAcceptanceOfAnotherQuantityRestatesTheOrderAndAnExcessIsTrimmed(long quantity) {
    report(rig.place(Order.Kind.NEW, "", 100), "150=0|39=0|14=0|151=" + quantity + "|");
    assertThat(story).endsWith("RESTATED NEW, leaves " + quantity);
    assertThat(rig.session(login).heard("G"))
        .map(trim -> trim.get(38))
        .isEqualTo(quantity > 100 ? List.of("100") : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderThatIsCalculatedHasEnded(boolean onlyARefusalSaysSo) {
    report(FIRST);
    if (onlyARefusalSaysSo) {
      rig.place(Order.Kind.CANCEL, id, 0);
      refuse(last(), "39=B|102=0|");
    } else {
      report("150=B|39=B|14=30|151=0|");
    }
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }
}
