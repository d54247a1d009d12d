package dev.twinlane.feed;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Ticks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What lanes hear as sessions, days and handlers begin and end. A trade's size is its serial. */
class SessionsTest {
  private static final long ORDER = 1L << 40;

  private final Rig rig = new Rig(1);
  private int serial;

  @BeforeEach
  void open() {
    rig.open();
    rig.run(200);
    rig.perStep = 0;
  }

  @Test
  void aReplayThatIsFasterThanTheFailureTimeoutRepeatsNothing() {
    trade(5000, 4);
    List<FakeNode> nodes = Stream.of("north.log", "south.log").map(rig.world::node).toList();
    rig.lines = List.of();
    nodes.forEach(FakeNode::crash);
    nodes.forEach(FakeNode::restart);
    rig.run(2000);
    rig.lines = Rig.ACCESS.lines();
    trade(30, 50);

    expectEachTradeOnce("open");
  }

  @Test
  void aSessionWhoseEndIsStillAnnouncedIsNotBegunAgain() {
    trade(20, 10);
    rig.world.network().cutOneWay(Names.EXCHANGE, "south.log");
    rig.run(3000);
    long end = rig.messages.next();
    turnSession();
    trade(100, 10);
    rig.lines = List.of();
    rig.world.network().healAll();
    rig.sendHeader("MONDAY    ", end, MoldPacket.END_OF_SESSION);
    rig.run(10);
    rig.lines = Rig.ACCESS.lines();

    assertThat(rig.status(SOUTH).session()).isEqualTo("TUESDAY");
    trade(200, 10);
    expectEachTradeOnce(NORTH, "open");
  }

  @Test
  void aSessionThatRepeatsAnotherUnderANewNameGivesNoOldTick() {
    trade(100, 10);
    rig.session = "BACKUP    ";
    rig.run(3000);
    trade(20, 10);

    expectEachTradeOnce("open", "gap");
  }

  @Test
  void theCloseWaitsForTicksThatWereLostJustBeforeIt() {
    trade(10, 10);
    rig.lines = List.of();
    trade(60, 10);
    rig.close();
    rig.lines = Rig.ACCESS.lines();
    rig.run(300);

    expectEachTradeOnce("open", "close");
  }

  @Test
  void theCloseWaitsForALateFeed() {
    rig.timeErrorNs = -600 * Rig.MS;
    rig.run(1000);
    trade(10, 10);
    rig.close();
    trade(10, 10);
    rig.run(1000);

    expectEachTradeOnce("open", "close");
  }

  @Test
  void aLateHeartbeatAheadOfTheLastTradeProvesNoClose() {
    trade(10, 10);
    becomeLateBehindAHeartbeat();
    trade(1, 20);
    rig.close();
    rig.run(2500);

    expectEachTradeOnce("open", "close");
  }

  @Test
  void aLateHeartbeatAheadOfTheNightsLastMessageProvesNoOpen() {
    turnSession();
    quoteAndClose();
    becomeLateBehindAHeartbeat();
    rig.flow.writer.add(1, 'B', 9, "AAA", 490_000).delete(ORDER);
    rig.run(20);
    rig.open();
    rig.run(2500);

    expectSizes(9, 0);
  }

  private void becomeLateBehindAHeartbeat() {
    rig.lines = List.of(Rig.B);
    rig.lineBLateNs = 800 * Rig.MS;
    rig.run(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMessageThatRefutesTheOpeningQuotesBringsAGapAndTheTrueOnes(boolean thenQuiet) {
    turnSession();
    quoteAndClose();
    rig.run(1000);
    rig.open();
    rig.run(200);
    rig.timeErrorNs = -500 * Rig.MS;
    rig.run(10);
    rig.flow.writer.add(1, 'B', 9, "AAA", 490_000).delete(ORDER);
    rig.run(10);
    rig.timeErrorNs = 0;
    trade(thenQuiet ? 0 : 10, 100);
    rig.run(1000);

    assertThat(rig.lane(NORTH).events).startsWith("open", "close", "open", "gap");
    assertThat(rig.lane(NORTH).bidSizes(0)).endsWith(5L, 9L);
  }

  /** Heartbeats come at their usual pace, so nothing shows that the line has grown late. */
  private void tradeBeforeACloseOnALineThatHasCreptLate() {
    rig.run(1000);
    rig.close();
    rig.timeErrorNs = -500 * Rig.MS;
    rig.run(10);
    trade(1, 10);
    rig.timeErrorNs = 0;
    rig.run(1000);
  }

  @Test
  @ExpectedToFail(
      value = "MD6: heartbeats on a line that creeps late still pass for proof of a close",
      withExceptions = KnownBug.class)
  void aLineThatHasCreptLateGivesItsLastTradeOrAGapBeforeTheClose() {
    tradeBeforeACloseOnALineThatHasCreptLate();

    Lane lane = rig.lane(NORTH);
    boolean told =
        lane.events.contains("gap")
            || lane.ticks.values().stream()
                .anyMatch(tick -> tick.kind() == TickKind.TRADE && tick.price() == 100);
    KnownBug.costs("trades missed with no gap before the close", told ? 0 : 1, 1);
  }

  @Test
  void aTradeThatComesAfterItsDayWasClosedIsToldAsAGapAtTheNextOpen() {
    tradeBeforeACloseOnALineThatHasCreptLate();
    rig.open();
    trade(10, 100);

    assertThat(rig.lane(NORTH).events).startsWith("open", "close", "open", "gap");
  }

  @Test
  void anOpenAfterASplitRestatesOnlyTheQuotesThatHaveChangedSinceTheClose() {
    turnSession();
    quoteAndClose();
    rig.flow.writer.add(2, 'S', 7, "BBB", 510_000);
    rig.run(100);
    rig.open(Map.of(0, new Lineage.Split(1, 4, 1), 1, new Lineage.Split(1, 4, 1)));
    rig.run(200);

    expectSizes(0, 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, -2})
  void aSitesWrongClockDoesNotDateANewSession(int hours) {
    trade(5, 10);
    rig.world.node("south.log").jumpWallClock(Duration.ofHours(hours).toMillis());
    turnSession();
    trade(100, 10);

    expectEachTradeOnce("open");
    assertThat(rig.lane(SOUTH).ticks.lastEntry().getValue().timeNs()).isLessThan(rig.timeNs());
  }

  @Test
  void aHandlerThatHadOnlyAWrongClockToGoByServesNoLaneAndLeadsNoTwin() {
    rig.world.node("south.log").crash();
    rig.world.node("south.log").jumpWallClock(Duration.ofDays(1).toMillis());
    rig.world.network().cut("north.log", "south.log");
    rig.world.network().cutOneWay("south.log", Names.EXCHANGE);
    turnSession();
    rig.world.node("south.log").restart();
    trade(20, 10);
    rig.world.network().healAll();
    trade(200, 10);

    expectEachTradeOnce(NORTH, "open");
    assertThat(rig.lane(NORTH).latestNs).isLessThan(rig.timeNs());
    assertThat(rig.lane(SOUTH).latestNs).isLessThan(rig.timeNs());
    assertThat(rig.status(SOUTH).timeErrorNs()).isPositive();
  }

  @Test
  void timeStandsOnceAHeartbeatIsOverdue() {
    trade(10, 10);
    rig.lines = List.of();
    long diedNs = rig.timeNs();
    rig.run(3000);

    assertThat(rig.lane(NORTH).latestNs - diedNs).isLessThan(1100 * Rig.MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void theOpenRestatesTheQuotesThatTheNightHasLeft(int nightsTrades) {
    quoteAndClose();
    turnSession();
    rig.flow.writer.tradingAction("AAA", 'H').add(1, 'B', 9, "AAA", 490_000);
    rig.flow.writer.add(2, 'S', 7, "BBB", 510_000);
    trade(nightsTrades, 1);
    rig.run(100);
    rig.open();
    rig.run(200);

    expectSizes(0, 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noQuoteOfAnEndedSessionStandsAtTheOpen(boolean nextHasBegun) {
    quoteAndClose();
    rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
    if (nextHasBegun) {
      turnSession();
    }
    rig.run(100);
    rig.open();
    rig.run(200);

    expectSizes(0, 0);
  }

  @Test
  void aHandlerThatTookItsTwinsBooksAtNightOpensWithTheSameQuotes() {
    quoteAndClose();
    turnSession();
    rig.flow.writer.add(1, 'B', 9, "AAA", 490_000).add(2, 'S', 7, "BBB", 510_000);
    rig.repeats = false;
    rig.world.node("north.log").crash();
    trade(5000, 1);
    rig.world.node("north.log").restart();
    rig.run(2000);
    rig.open();
    rig.run(200);

    expectSizes(9, 7);
  }

  @Test
  void aFeedThatDiesAtNightStillOpensTheDay() {
    rig.close();
    rig.lines = List.of();
    rig.run(3000);
    rig.open();
    rig.run(100);

    assertThat(rig.lane(NORTH).events).containsExactly("open", "close", "open");
    assertThat(rig.status(NORTH).serving()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"20, true, false", "1, true, false", "20, false, false", "20, true, true"})
  void aFeedThatStartsAnewUnderItsNameIsFollowed(int packets, boolean ends, boolean southMissesIt) {
    turnSession();
    trade(packets, 10);
    if (ends) {
      rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
    }
    rig.run(10);
    if (southMissesIt) {
      rig.world.network().cutOneWay(Names.EXCHANGE, "south.log");
    }
    rig.messages = new RecentMessages(1 << 15);
    trade(100, 10);
    rig.world.network().healAll();
    trade(100, 10);

    expectEachTradeOnce(NORTH, ends ? new String[] {"open"} : new String[] {"open", "gap"});
    assertThat(rig.status(SOUTH).missing()).isZero();
    assertThat(rig.lane(SOUTH).ticks.lastEntry()).isEqualTo(rig.lane(NORTH).ticks.lastEntry());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStatusIsUnknownUntilTheFeedNamesIt(boolean lost) {
    rig.flow.writer.tradingAction("AAA", 'T').tradingAction("BBB", 'T');
    rig.run(10);
    if (lost) {
      rig.repeats = false;
      rig.lines = List.of();
      rig.flow.writer.tradingAction("AAA", 'H');
      rig.run(10);
      rig.lines = Rig.ACCESS.lines();
    } else {
      turnSession();
    }
    rig.flow.writer.tradingAction("BBB", 'T');
    trade(40, 100);

    Map<Integer, TradingStatus> told = new TreeMap<>();
    rig.lane(NORTH).news.values().stream()
        .filter(news -> news.kind() == BookNews.STATUS)
        .forEach(news -> told.put(news.symbol(), TradingStatus.values()[(int) news.price()]));
    assertThat(told.values()).containsExactly(TradingStatus.UNKNOWN, TradingStatus.TRADING);
  }

  @Test
  void aSlowerLinesCopyOfANewSessionsStartIsNoFreshStart() {
    trade(10, 10);
    turnSession();
    rig.flow.writer.other('S', 12);
    rig.run(10);
    trade(10, 10);

    expectEachTradeOnce("open");
  }

  @Test
  void heartbeatsMoveTimeAfterOneLateMessage() {
    rig.timeErrorNs = -1500 * Rig.MS;
    rig.run(2000);
    trade(1, 3000);

    assertThat(rig.timeNs() - rig.lane(NORTH).timeNs).isLessThan(100 * Rig.MS);
  }

  @Test
  void aFeedOfHeartbeatsAloneRepeatsTheStatus() {
    rig.flow.writer.tradingAction("AAA", 'H');
    rig.close();
    rig.open();
    rig.run(2500);

    assertThat(rig.lane(NORTH).repeated)
        .contains(
            new Lane.News(0, BookNews.STATUS, TradingStatus.HALTED.ordinal(), 0),
            new Lane.News(0, BookNews.LEVELS_END, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timeStandsOnceNoSessionIsBehindTheQuotes(boolean nextHasBegun) {
    trade(10, 10);
    long endNs = rig.timeNs();
    rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
    if (nextHasBegun) {
      turnSession();
    }
    rig.run(2000);

    assertThat(rig.lane(NORTH).latestNs).isLessThanOrEqualTo(endNs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ticksThatWereServedPastAnUnheardCloseAreNotRepeatedNextDay(boolean leadMoves) {
    tradePastACloseThatNorthMisses();
    if (leadMoves) {
      rig.moveLead(NORTH);
    }
    rig.world.network().healAll();
    rig.run(2000);
    trade(20, 10);

    expectEachTradeOnce(NORTH, "open", "close", "open", "gap");
  }

  @Test
  void booksThatOutgrowTheirLimitStartEmptyAsAfterALoss() {
    for (int order = 0; order < Rig.MOST_ORDERS + 50; order++) {
      rig.flow.writer.add(ORDER + order, 'B', 1, "BBB", 90);
      rig.run(order % 20 == 0 ? 2 : 0);
    }
    trade(20, 10);

    expectEachTradeOnce("open", "gap");
    assertThat(rig.status(NORTH).wholeBooks()).isFalse();
  }

  private void tradePastACloseThatNorthMisses() {
    trade(5, 10);
    rig.world.network().cut(Names.EXCHANGE, "north.log");
    rig.close();
    rig.open();
    rig.run(10);
    trade(20, 10);
  }

  @ParameterizedTest
  @CsvSource({"true, 7", "false, 0"})
  void quotesAreRestatedForALaneWhoseNumberingBothHandlersForgot(boolean replays, long bidSize) {
    turnSession();
    rig.flow.writer.add(1, 'B', 7, "AAA", 90);
    rig.run(10);
    rig.repeats = false;
    rig.lines = List.of();
    trade(1, 10);
    rig.lines = Rig.ACCESS.lines();
    trade(20, 100);
    rig.flow.writer.add(2, 'B', 6, "AAA", 95).execute(2, 1);
    rig.run(10);
    rig.repeats = replays;
    List<FakeNode> nodes = Stream.of("north.log", "south.log").map(rig.world::node).toList();
    nodes.forEach(FakeNode::crash);
    rig.flow.writer.delete(2);
    rig.run(10);
    nodes.forEach(FakeNode::restart);
    trade(40, 100);

    assertThat(rig.lane(NORTH).bidSizes(0)).endsWith(5L, bidSize);
  }

  @Test
  void lateHeartbeatsMakeNoTradeComeTwice() {
    restartOnALineThatHasYetToBringTheTrades();
    rig.run(1500);
    assertThat(rig.lane(NORTH).events).containsExactly("open", "gap");
    rig.run(1200);
    // The late trades have shown that the restated quotes may be old.
    assertThat(rig.lane(NORTH).events).containsExactly("open", "gap", "gap");
    trade(1, 2500);

    assertThat(rig.lane(NORTH).ticks.values())
        .filteredOn(tick -> tick.kind() == TickKind.TRADE && tick.price() == 100)
        .extracting(Lane.Tick::size)
        .isEqualTo(LongStream.rangeClosed(1, serial).boxed().toList());
    assertThat(rig.lane(NORTH).events).containsExactly("open", "gap", "gap", "gap");
  }

  @Test
  void lateHeartbeatsLetNoLaneRejoinBeforeItsLastTick() {
    restartOnALineThatHasYetToBringTheTrades();
    Lane lane = rig.lane(NORTH);
    long lastTickNs = lane.ticks.lastEntry().getValue().timeNs();
    for (int i = 0; i < 30; i++) {
      rig.run(100);
      rig.askQuotes(NORTH, lastTickNs);
    }

    assertThat(lane.rejoins)
        .isNotEmpty()
        .allMatch(
            quotes -> Ticks.baseTimeNs(new UnsafeBuffer(quotes.runs().get(0)), 0) >= lastTickNs);
  }

  private void restartOnALineThatHasYetToBringTheTrades() {
    rig.lineBLateNs = 2000 * Rig.MS;
    rig.run(2500);
    trade(5, 10);
    rig.lines = List.of(Rig.B);
    List<FakeNode> nodes = Stream.of("north.log", "south.log").map(rig.world::node).toList();
    nodes.forEach(FakeNode::crash);
    nodes.forEach(FakeNode::restart);
  }

  @Test
  void timeFallsBehindWithAFeedThatDoes() {
    for (int step = 0; step < 80; step++) {
      rig.stepNs = 100 * Rig.MS;
      rig.timeErrorNs -= 50 * Rig.MS;
      trade(1, 100);
    }

    assertThat(rig.timeNs() - rig.lane(NORTH).timeNs).isGreaterThan(2500 * Rig.MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1100})
  void oneHeartbeatWithAFalseNumberCostsNothing(int stepMs) {
    rig.stepNs = stepMs * Rig.MS;
    trade(1, 10);
    rig.sendHeader(rig.session, 1L << 40, 0);
    trade(4, 1100);

    expectEachTradeOnce("open");
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 25, 65})
  void aSessionMayPauseOverANight(int hours) {
    rig.skip(Duration.ofHours(15));
    trade(5, 10);
    rig.close();
    rig.skip(Duration.ofHours(hours));
    rig.open();
    rig.run(10);
    trade(5, 100);

    expectEachTradeOnce("open", "close", "open");
  }

  @Test
  void aSiteKeepsItsFeedThoughTheOtherHearsAnother() {
    rig.world.network().cut(Names.EXCHANGE, "south.log");
    rig.startOtherFeed("south.log");
    trade(100, 100);

    assertThat(rig.status(SOUTH).session()).isEqualTo("OTHER");
    expectEachTradeOnce(NORTH, "open");
    assertThat(rig.world.node("north.log").alarms()).anyMatch(one -> one.contains("another feed"));
  }

  @ParameterizedTest
  @CsvSource({"80, 0, 20, true", "0, 15, 50, false"})
  void handlersThatRestartInABusySessionServeAgain(
      int farMs, int everyMs, int withinS, boolean whole) {
    rig.answerAfterNs = farMs * Rig.MS;
    rig.answerEveryNs = everyMs * Rig.MS;
    turnSession();
    rig.messages = new RecentMessages(1 << 21);
    rig.perStep = 36;
    rig.stepNs = Rig.MS;
    rig.run(whole ? 15_000 : 5000);
    List<FakeNode> nodes = Stream.of("north.log", "south.log").map(rig.world::node).toList();
    nodes.forEach(FakeNode::crash);
    nodes.forEach(FakeNode::restart);
    rig.run(withinS * 1000L);

    for (Site site : Site.values()) {
      assertThat(rig.status(site).missing()).isLessThan(100);
      assertThat(rig.status(site).wholeBooks()).isEqualTo(whole);
    }
  }

  @Test
  void aSiteThatCannotFollowWithoutLinesSeldomAsksForTheBooks() {
    rig.perStep = 36;
    rig.world.network().cut(Names.EXCHANGE, "north.log");
    for (int i = 0; i < 10; i++) {
      rig.world.node("north.log").pauseFor(200 * Rig.MS);
      rig.run(300);
    }
    assertThat(rig.world.node("north.log").notes())
        .filteredOn(note -> note.contains("took the other site's books"))
        .hasSize(1);

    rig.world.network().healAll();
    rig.run(1500);
    assertThat(rig.status(Site.NORTH).missing()).isLessThan(100);
    assertThat(rig.status(Site.NORTH).wholeBooks()).isTrue();
  }

  private void quoteAndClose() {
    rig.flow.writer.tradingAction("AAA", 'T').add(ORDER, 'B', 5, "AAA", 2_000_000);
    rig.run(10);
    rig.close();
  }

  private void turnSession() {
    rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
    rig.run(10);
    rig.session = "TUESDAY   ";
    rig.messages = new RecentMessages(1 << 15);
  }

  private void trade(int count, long everyMs) {
    for (int i = 0; i < count; i++) {
      serial++;
      rig.flow.writer.add(ORDER + serial, 'B', serial, "BBB", 100).execute(ORDER + serial, serial);
      rig.run(everyMs);
    }
  }

  private void expectEachTradeOnce(String... events) {
    for (Site site : Site.values()) {
      expectEachTradeOnce(site, events);
    }
  }

  private void expectEachTradeOnce(Site site, String... events) {
    assertThat(rig.lane(site).ticks.values())
        .filteredOn(tick -> tick.kind() == TickKind.TRADE && tick.price() == 100)
        .extracting(Lane.Tick::size)
        .isEqualTo(LongStream.rangeClosed(1, serial).boxed().toList());
    assertThat(rig.lane(site).events).containsExactly(events);
  }

  private void expectSizes(long bidOfAaa, long askOfBbb) {
    for (Site site : Site.values()) {
      Map<String, Long> sizes = new TreeMap<>();
      rig.lane(site).ticks.values().stream()
          .filter(tick -> tick.kind() != TickKind.TRADE)
          .forEach(tick -> sizes.put(tick.symbol() + " " + tick.kind(), tick.size()));
      assertThat(sizes)
          .isEqualTo(Map.of("0 BID", bidOfAaa, "0 ASK", 0L, "1 BID", 0L, "1 ASK", askOfBbb));
      assertThat(rig.lane(site).events).containsExactly("open", "close", "open");
    }
  }
}
