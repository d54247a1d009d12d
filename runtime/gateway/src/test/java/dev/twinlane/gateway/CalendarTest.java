package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CalendarTest {
  private static final List<DayOfWeek> ALL_DAYS = List.of(DayOfWeek.values());
  private static final Instant START = Instant.ofEpochSecond(0, new Rig(1, "A").timeNs());

  private static TradingCalendar newYork(String open, String close) {
    return new TradingCalendar(
        ZoneId.of("America/New_York"),
        ALL_DAYS.subList(0, 5),
        LocalTime.parse(open),
        LocalTime.parse(close),
        List.of(LocalDate.parse("2027-11-25")),
        List.of(
            new TradingCalendar.EarlyClose(
                LocalDate.parse("2027-11-26"), LocalTime.parse("13:00"))),
        LocalDate.parse("2027-12-30"),
        TradingCalendar.NONE.logins());
  }

  @ParameterizedTest
  @CsvSource({
    "in winter, 09:30, 16:00, 2027-03-12T14:30:00Z, true, 2027-03-12T21:00:00Z",
    "into summer time, 09:30, 16:00, 2027-03-12T21:00:00Z, false, 2027-03-15T13:30:00Z",
    "a holiday, 09:30, 16:00, 2027-11-25T15:00:00Z, false, 2027-11-26T14:30:00Z",
    "an early close, 09:30, 16:00, 2027-11-26T15:00:00Z, true, 2027-11-26T18:00:00Z",
    "past the last date, 09:30, 16:00, 2027-12-31T15:00:00Z, false, 2262-04-11T23:47:16.854775807Z",
    "Sunday evening, 18:00, 17:00, 2027-11-07T23:00:00Z, true, 2027-11-08T22:00:00Z",
    "Friday evening, 18:00, 17:00, 2027-11-05T23:00:00Z, false, 2027-11-07T23:00:00Z",
    "with no pause, 17:00, 17:00, 2027-01-05T22:00:00Z, true, 2027-01-06T22:00:00Z"
  })
  void itKnowsWhetherTheVenueTradesAndUntilWhen(
      String what, String open, String close, Instant now, boolean trades, Instant until) {
    TradingCalendar.Phase phase = newYork(open, close).phaseAt(now.getEpochSecond() * SECOND);
    assertThat(phase.inSession()).as(what).isEqualTo(trades);
    assertThat(Instant.ofEpochSecond(0, phase.endsNs())).isEqualTo(until);
  }

  private static TradingCalendar hours(int openSecond, int closeSecond) {
    return hours(openSecond, closeSecond, 20);
  }

  private static TradingCalendar hours(int openSecond, int closeSecond, int resetSecond) {
    LocalTime start = LocalTime.ofInstant(START, ZoneOffset.UTC);
    return new TradingCalendar(
        ZoneOffset.UTC,
        ALL_DAYS,
        start.plusSeconds(openSecond),
        start.plusSeconds(closeSecond),
        List.of(),
        List.of(),
        LocalDate.ofInstant(START, ZoneOffset.UTC).plusDays(40),
        new TradingCalendar.Logins(
            2 * SECOND, 2 * SECOND, start.plusSeconds(resetSecond), ALL_DAYS));
  }

  /**
   * Logs on after 2 s, trades from 4 to 7 s, logs out at 9 s, and has its numbers reset at 20 s.
   */
  private static Rig daily(boolean resetFlag) {
    Rig rig =
        new Rig(
            1,
            OrderSettings.STANDARD,
            new SessionRules(
                0,
                List.of(new SessionRules.Field(8013, "Y")),
                List.of(new SessionRules.Field(50, "DESK")),
                hours(4, 7),
                resetFlag),
            "A");
    rig.market().fillRatio = 0;
    rig.market().quoteRatio = 0;
    return rig;
  }

  private static void runTo(Rig rig, long second) {
    rig.world.runFor(second * SECOND - rig.world.nowNs());
  }

  private static void trade(Rig rig, int day) {
    rig.await(() -> rig.status(Site.NORTH).day() == day);
    rig.grant(0, Site.NORTH);
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.await(() -> rig.lane.outcomes.containsKey(id));
  }

  /** The venue resets, and the gateway starts again at the first second of the next day. */
  private static void skipTheNight(Rig rig, Site... returning) {
    List.of(Site.values()).forEach(site -> rig.node(site).crash());
    rig.world.nodes().forEach(node -> node.jumpWallClock(86_400_000 - rig.world.nowNs() / MS));
    rig.session("A").reset();
    List.of(returning).forEach(site -> rig.node(site).restart());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void daysTurnAndNumbersStartAnewWithNoOperator(boolean resetFlag) {
    Rig rig = daily(resetFlag);
    runTo(rig, 1);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.IDLE);
    runTo(rig, 3);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(rig.status(Site.NORTH).open()).isFalse();
    trade(rig, 1);
    runTo(rig, 10);
    assertThat(rig.status(Site.NORTH).settled()).isTrue();
    assertThat(rig.session("A").heard("5")).hasSize(1);
    assertThat(rig.session("DATA1").heard("5")).hasSize(1);
    skipTheNight(rig, Site.values());
    trade(rig, 2);
    rig.node(Site.SOUTH).crash();
    rig.world.runFor(SECOND);
    trade(rig, 2);
    assertThat(rig.session("A").heard("A"))
        .allMatch(logon -> logon.text().contains("|50=DESK|98=0|") && logon.get(8013).equals("Y"))
        .extracting(logon -> Math.min(3, logon.number()) + logon.get(141))
        .isEqualTo(resetFlag ? List.of("1Y", "1Y", "3") : List.of("2", "2", "3"));
  }

  @Test
  void aSiteThatStartsAloneLearnsTheDayFromTheVenue() {
    Rig rig = daily(false);
    trade(rig, 1);
    runTo(rig, 10);
    skipTheNight(rig, Site.NORTH);
    trade(rig, 2);
    assertThat(rig.session("A").heard("A")).last().extracting(FakeFixMessage::number).isEqualTo(2L);
  }

  /** Saves a must-send order, and gives the venue time to hear it and any cancel. */
  private static void send(Rig rig, Order.Auction auction, long causeNs) {
    rig.lane.save(0, Order.Kind.NEW, 0, 100, causeNs, Order.NEVER_EXPIRES).auction = auction;
    rig.world.runFor(300 * MS);
  }

  @Test
  void onlyAnOrderForTheComingAuctionRestsBeforeTheOpenAndItEndsWithThatDay() {
    Rig rig = daily(false);
    rig.awaitLogins();
    rig.grant(0, Site.NORTH);
    send(rig, Order.Auction.NONE, rig.timeNs());
    send(rig, Order.Auction.OPEN, rig.timeNs() - 86_400 * SECOND);
    assertThat(rig.session("A").heard("D")).hasSize(2);
    assertThat(rig.market().restingOrders()).isZero();

    send(rig, Order.Auction.OPEN, rig.timeNs());
    assertThat(rig.status(Site.NORTH).open()).isFalse();
    assertThat(rig.market().restingOrders()).isOne();
    runTo(rig, 6);
    assertThat(rig.market().restingOrders()).isOne();

    runTo(rig, 8);
    assertThat(rig.market().restingOrders()).isZero();
    send(rig, Order.Auction.OPEN, rig.timeNs());
    assertThat(rig.session("A").heard("D")).hasSize(4);
    assertThat(rig.market().restingOrders()).as("before the reset").isZero();
  }

  private static TradingCalendar loggingOnEarly(TradingCalendar usual, int seconds) {
    return new TradingCalendar(
        usual.zone(),
        usual.days(),
        usual.open(),
        usual.close(),
        List.of(),
        List.of(),
        usual.until(),
        new TradingCalendar.Logins(seconds * SECOND, SECOND, usual.logins().reset(), ALL_DAYS));
  }

  private static Rig withAnOrderForALaterVenuesOpening() {
    FixSettings earlier =
        VenuesTest.FAR_VENUE.with(
            new SessionRules(0, List.of(), List.of(), hours(2, 9, 900), false));
    TradingCalendar later = loggingOnEarly(hours(30, 40, 900), 25);
    Rig rig =
        new Rig(
            1,
            OrderSettings.STANDARD,
            new SessionRules(0, List.of(), List.of(), later, false),
            List.of(earlier),
            "A");
    rig.market().fillRatio = 0;
    rig.market().quoteRatio = 0;
    runTo(rig, 7);
    rig.grant(0, Site.NORTH);
    send(rig, Order.Auction.OPEN, rig.timeNs());
    return rig;
  }

  @Test
  void anOperatorsCloseEndsAnOrderForAnOpeningAuction() {
    Rig rig = withAnOrderForALaterVenuesOpening();
    assertThat(rig.market().restingOrders()).isOne();
    rig.command(new GatewayControl.Close(1));
    rig.world.runFor(SECOND);
    assertThat(rig.market().restingOrders()).isZero();
  }

  @Test
  void anOrderForAnOpeningAuctionOutlastsAnotherVenuesCloseAndARestart() {
    Rig rig = withAnOrderForALaterVenuesOpening();
    runTo(rig, 16);
    assertThat(rig.status(Site.NORTH).open()).isFalse();
    assertThat(rig.market().restingOrders()).isOne();

    List.of(Site.values()).forEach(site -> rig.node(site).crash());
    List.of(Site.values()).forEach(site -> rig.node(site).restart());
    runTo(rig, 32);
    assertThat(rig.market().restingOrders()).isOne();
  }

  @Test
  void aResetThatMayHideReportsWaitsForAnOperator() {
    Rig rig = daily(false);
    trade(rig, 1);
    FakeFixSession venue = rig.session("A");
    venue.refusal = "down";
    rig.venue.call(agent -> venue.disconnect());
    runTo(rig, 20);
    venue.refusal = "";
    venue.reset();
    rig.await(() -> rig.login("A").stage() == LoginStage.STOPPED);
    assertThat(rig.login("A").problem()).contains("1 orders were unfinished");
    rig.command(new GatewayControl.Restart("A", 0, 0));
    rig.await(() -> rig.status(Site.NORTH).settled());
  }

  @Test
  void oneDaySpansTheSessionsOfTwoVenuesAndEachKeepsItsOwnHours() {
    FixSettings later =
        VenuesTest.FAR_VENUE.with(new SessionRules(0, List.of(), List.of(), hours(6, 12), false));
    SessionRules earlier = new SessionRules(0, List.of(), List.of(), hours(2, 7), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, earlier, List.of(later), "A");
    runTo(rig, 3);
    assertThat(rig.status(Site.NORTH).open()).isTrue();
    assertThat(rig.login("A@far").stage()).isEqualTo(GatewayControl.LoginStage.IDLE);
    runTo(rig, 11);
    assertThat(rig.login("A").stage()).isEqualTo(GatewayControl.LoginStage.IDLE);
    assertThat(rig.login("DATA1@far").stage()).isEqualTo(GatewayControl.LoginStage.OPEN);
    runTo(rig, 13);
    assertThat(rig.status(Site.NORTH).open()).isFalse();
    assertThat(rig.status(Site.NORTH).day()).isEqualTo(1);
  }

  @Test
  void aVenuesOrdersEndAtItsOwnClose() {
    FixSettings later =
        VenuesTest.FAR_VENUE.with(new SessionRules(0, List.of(), List.of(), hours(2, 9), false));
    SessionRules earlier = new SessionRules(0, List.of(), List.of(), hours(2, 5), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, earlier, List.of(later), "A");
    var far = rig.others.get(0).agent().market;
    rig.market().fillRatio = 0;
    far.fillRatio = 0;
    trade(rig, 1);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), SECOND).symbol = later.firstSymbol();
    runTo(rig, 7);
    assertThat(rig.market().restingOrders()).isZero();
    assertThat(far.restingOrders()).isOne();
    assertThat(rig.login("DATA1").stage()).isEqualTo(LoginStage.IDLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionsAroundTheClockTurnTheDayAfterTheAuctionUnlessAnOperatorHasClosedIt(boolean closed) {
    FixSettings always =
        VenuesTest.FAR_VENUE.with(
            new SessionRules(0, List.of(), List.of(), hours(5, 4, 900), false));
    SessionRules brief = new SessionRules(0, List.of(), List.of(), hours(2, 8, 900), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, brief, List.of(always), "A");
    rig.others.get(0).agent().market.quoteRatio = 0;
    runTo(rig, 6);
    if (closed) {
      rig.command(new GatewayControl.Close(1));
    }
    runTo(rig, 60);
    assertThat(rig.status(Site.NORTH).day()).isOne();
    runTo(rig, 70);
    assertThat(rig.status(Site.NORTH).day()).isEqualTo(closed ? 1 : 2);
    assertThat(rig.status(Site.NORTH).open()).isEqualTo(!closed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSessionThatFollowsAtOnceWaitsAWhileForTheLastOnesCancels(boolean confirmed) {
    SessionRules rules = new SessionRules(0, List.of(), List.of(), hours(5, 5, 900), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, rules, "A");
    rig.market().fillRatio = 0;
    trade(rig, 1);
    rig.market().holds = 1;
    runTo(rig, 7);
    assertThat(rig.status(Site.NORTH).open()).isFalse();
    rig.market().holds = confirmed ? 0 : 1;
    runTo(rig, confirmed ? 8 : 16);
    assertThat(rig.status(Site.NORTH).day()).isEqualTo(2);
  }

  @Test
  void anOrderOutlastsTheTurnOfTheDayWhileItsVenueIsInSession() {
    FixSettings brief =
        VenuesTest.FAR_VENUE.with(
            new SessionRules(0, List.of(), List.of(), hours(2, 8, 900), false));
    SessionRules always = new SessionRules(0, List.of(), List.of(), hours(5, 4, 900), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, always, List.of(brief), "A");
    rig.market().fillRatio = 0;
    rig.market().quoteRatio = 0;
    runTo(rig, 6);
    trade(rig, 1);
    runTo(rig, 67);
    long decidedNs = rig.timeNs();
    runTo(rig, 70);
    assertThat(rig.market().restingOrders()).isOne();
    assertThat(rig.status(Site.NORTH).day()).isEqualTo(2);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, decidedNs, Order.NEVER_EXPIRES);
    rig.await(() -> rig.market().restingOrders() == 2);
    rig.command(new GatewayControl.Close(2));
    rig.await(() -> rig.market().restingOrders() == 0);
  }

  @Test
  void aHedgeThatMissedItsVenuesSessionIsNotKeptForTheNext() {
    FixSettings later =
        VenuesTest.FAR_VENUE.with(
            new SessionRules(0, List.of(), List.of(), hours(2, 200, 900), false));
    SessionRules earlier = new SessionRules(0, List.of(), List.of(), hours(2, 5, 900), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, earlier, List.of(later), "A");
    rig.others.get(0).agent().market.quoteRatio = 0;
    trade(rig, 1);
    long decidedNs = rig.timeNs();
    runTo(rig, 10);
    Order hedge = rig.lane.save(0, Order.Kind.NEW, 0, 100, decidedNs, Order.NEVER_EXPIRES);
    runTo(rig, 70);
    assertThat(rig.lane.outcomes).containsEntry(FakeLane.text(hedge), Report.Type.REJECTED);
  }

  @Test
  void aVenueMayResetAtAnyTimeAfterTheLogout() {
    SessionRules rules = new SessionRules(0, List.of(), List.of(), hours(4, 7, 60), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, rules, "A");
    trade(rig, 1);
    runTo(rig, 15);
    rig.session("A").reset();
    runTo(rig, 75);
    rig.command(new GatewayControl.Open(2));
    trade(rig, 2);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void aHedgeIsNotKeptForTheNextSessionThoughTheGatewayMissedTheClose() {
    SessionRules rules = new SessionRules(0, List.of(), List.of(), hours(12, 7, 900), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, rules, "A");
    rig.market().fillRatio = 0;
    trade(rig, 1);
    long decidedNs = rig.timeNs();
    List.of(Site.values()).forEach(site -> rig.node(site).crash());
    rig.market().holds = 1;
    runTo(rig, 14);
    Order hedge = rig.lane.save(0, Order.Kind.NEW, 0, 100, decidedNs, Order.NEVER_EXPIRES);
    List.of(Site.values()).forEach(site -> rig.node(site).restart());
    rig.awaitLogins();
    rig.grant(0, Site.NORTH);
    runTo(rig, 20);
    assertThat(rig.lane.outcomes).containsEntry(FakeLane.text(hedge), Report.Type.REJECTED);
    assertThat(rig.session("A").heard("D")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(Order.Auction.class)
  void noOrderOfTheNightRestsAtTheReset(Order.Auction auction) {
    TradingCalendar early = loggingOnEarly(hours(40, 7, 40), 60);
    Rig rig =
        new Rig(
            1,
            OrderSettings.STANDARD,
            new SessionRules(0, List.of(), List.of(), early, false),
            "A");
    rig.market().fillRatio = 0;
    rig.market().quoteRatio = 0;
    trade(rig, 1);
    rig.world.network().delay("south.log", Rig.VENUE, 80 * MS, 0);
    while (rig.world.nowNs() < 35 * SECOND) {
      rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), SECOND).auction = auction;
      rig.world.runFor(100 * MS);
    }
    assertThat(rig.session("A").connected()).isFalse();
    assertThat(rig.login("A").hasOrders()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "TC6: a bust after the Logout is lost if the venue is away during the last call",
      withExceptions = KnownBug.class)
  void aMissedLastCallLosesNoBustInSilence() {
    Rig rig = withABustAfterTheLogout();
    rig.session("A").refusal = "down";
    runTo(rig, 60);
    rig.session("A").refusal = "";
    rig.session("A").reset();
    runTo(rig, 75);
    rig.command(new GatewayControl.Open(2));
    runTo(rig, 78);
    boolean unnoticed = rig.login("A").stage() == LoginStage.OPEN;
    long shares = rig.lane.filled.values().stream().mapToLong(Math::abs).sum();
    KnownBug.costs("busted shares that the books hold", unnoticed ? shares : 0, 100);
  }

  private static Rig withABustAfterTheLogout() {
    SessionRules rules = new SessionRules(0, List.of(), List.of(), hours(4, 7, 60), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, rules, "A");
    rig.market().answering = false;
    rig.await(() -> rig.status(Site.NORTH).open());
    rig.grant(0, Site.NORTH);
    String id = rig.resting();
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=100|31=99|14=100|151=0|");
    runTo(rig, 15);
    assertThat(rig.session("A").connected()).isFalse();
    rig.send("A", "8", "11=" + id + "|17=E2|19=E1|150=H|14=0|151=0|");
    return rig;
  }

  @Test
  void aBustAfterTheLogoutIsFetchedBeforeTheReset() {
    Rig rig = withABustAfterTheLogout();
    runTo(rig, 55);
    assertThat(rig.lane.story).endsWith("BUSTED 100, leaves 0");
    assertThat(rig.session("A").connected()).isFalse();
  }

  @Test
  void anOperatorsCloseLastsUntilTheNextOpen() {
    Rig rig = daily(false);
    trade(rig, 1);
    rig.command(new GatewayControl.Close(1));
    runTo(rig, 6);
    assertThat(rig.status(Site.NORTH).open()).isFalse();
    runTo(rig, 10);
    rig.command(new GatewayControl.Open(2));
    rig.world.runFor(SECOND);
    assertThat(rig.status(Site.NORTH).open()).isTrue();
  }

  @Test
  void anOrderForTheClosingAuctionOutlivesTheCloseButNotTheNight() {
    Rig rig = daily(false);
    trade(rig, 1);
    rig.market().answering = false;
    Order order = rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), SECOND);
    order.auction = Order.Auction.CLOSE;
    rig.world.runFor(50 * MS);
    rig.send("A", "8", "11=" + FakeLane.text(order) + "|150=0|14=0|151=100|");
    rig.market().answering = true;
    runTo(rig, 9);
    assertThat(rig.session("A").heard("F")).hasSize(1);
    assertThat(rig.status(Site.NORTH).restingOrders()).isEqualTo(1);
    rig.command(new GatewayControl.Open(2));
    rig.await(() -> rig.session("A").heard("F").size() == 2);
  }

  @Test
  void anOrderDoesNotRestAtAVenueThatHasClosed() {
    FixSettings later =
        VenuesTest.FAR_VENUE.with(
            new SessionRules(0, List.of(), List.of(), hours(2, 200, 900), false));
    SessionRules earlier = new SessionRules(0, List.of(), List.of(), hours(2, 5, 900), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, earlier, List.of(later), "A");
    rig.market().fillRatio = 0;
    runTo(rig, 6);
    trade(rig, 1);
    runTo(rig, 9);
    assertThat(rig.market().restingOrders()).isZero();
  }

  @Test
  void aStrategyThatKeepsOrderingAtAClosedVenueDoesNotStopItsLoginAtTheReset() {
    FixSettings later =
        VenuesTest.FAR_VENUE.with(
            new SessionRules(0, List.of(), List.of(), hours(2, 200, 900), false));
    SessionRules pausing = new SessionRules(0, List.of(), List.of(), hours(95, 5, 80), false);
    Rig rig = new Rig(1, OrderSettings.STANDARD, pausing, List.of(later), "A");
    rig.market().fillRatio = 0;
    rig.others.get(0).agent().market.quoteRatio = 0;
    trade(rig, 1);
    runTo(rig, 6);
    while (rig.world.nowNs() < 75 * SECOND) {
      rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), SECOND);
      rig.world.runFor(100 * MS);
    }
    rig.session("A").reset();
    runTo(rig, 96);
    assertThat(rig.login("A").stage()).as(rig.login("A").problem()).isEqualTo(LoginStage.OPEN);
    assertThat(rig.session("A").heard("D")).as("until its Logout is due").hasSizeLessThan(25);
    trade(rig, rig.status(Site.NORTH).day());
    assertThat(rig.market().restingOrders()).isOne();
  }
}
