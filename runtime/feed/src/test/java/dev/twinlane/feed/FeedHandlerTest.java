package dev.twinlane.feed;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.twinlane.api.Depth;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.Observer;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedHandlerTest {
  private Rig rig = opened(1);

  @Test
  void lossRepeatsAndDisorderChangeNoTick() {
    rig.world.datagrams().disturb(0.3, 0.2, 6 * Rig.MS);
    rig.run(2000);
    long closeNs = rig.timeNs();

    closeAndExpect("open", "close");
    Lane south = rig.lane(SOUTH);
    rig.lane(NORTH)
        .ticks
        .forEach(
            (number, tick) -> assertThat(south.ticks.getOrDefault(number, tick)).isEqualTo(tick));
    // Each site hears of the close in its own time, and may serve a few later ticks until then.
    for (Site site : Site.values()) {
      rig.lane(site).ticks.values().removeIf(tick -> tick.timeNs() >= closeNs);
    }
    assertThat(rig.lane(NORTH).ticks).hasSizeGreaterThan(500).isEqualTo(rig.lane(SOUTH).ticks);
    assertThat(rig.status(NORTH).requests()).isPositive();
    expectTicksOfUnbrokenBooks(NORTH);
  }

  @Test
  void oneLineIsEnough() {
    rig.lines = List.of(Rig.B);
    rig.run(3000);

    assertThat(rig.status(NORTH).lines())
        .extracting(FeedControl.Line::heard)
        .containsExactly(false, true);
    closeAndExpect("open", "close");
  }

  @Test
  void aHeartbeatRevealsALongGapAndAllOfItIsAskedFor() {
    blackOut(300);
    rig.perStep = 0;
    rig.sendHeader(rig.session, rig.messages.next(), 0);
    rig.lines = List.of();
    rig.run(100);

    assertThat(rig.status(NORTH).nextMessage()).isEqualTo(rig.messages.next());
  }

  @Test
  void aLongGapIsAskedForInManyPiecesAtOnceAndEachPieceOnce() {
    rig.perStep = 30;
    blackOut(400);
    rig.run(12);

    assertThat(rig.status(NORTH).nextMessage()).isGreaterThan(rig.messages.next() - 100);
    assertThat(rig.status(NORTH).requests()).isBetween(6000L / 40, 6000L / 25);
  }

  @Test
  void aHandlerThatIsLateButAdvancesAsksForNothing() {
    rig.stepNs = Rig.MS / 4;
    rig.repeats = false;
    rig.sendHeader(rig.session, rig.messages.next() + 1000, 0);
    rig.run(5);
    long asked = rig.status(SOUTH).requests();
    rig.run(5);

    assertThat(rig.status(SOUTH).missing()).isPositive();
    assertThat(rig.status(SOUTH).requests()).isEqualTo(asked);
  }

  @Test
  void theEndOfASessionRevealsAGapButCountsAsNoMessage() {
    blackOut(10);
    rig.perStep = 0;
    rig.lines = List.of();
    rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
    rig.run(50);

    assertThat(rig.status(NORTH).nextMessage()).isEqualTo(rig.messages.next());
    assertThat(rig.status(NORTH).missing()).isZero();
  }

  @Test
  void packetsOfAnotherSessionAndBrokenOnesAreOnlyCounted() {
    rig.sendHeader("ANOTHER   ", 1_000_000, 0);
    rig.sendHeader(rig.session, 1_000_000, 3);
    rig.sendHeader(rig.session, -1, 0);
    rig.run(1500);

    assertThat(rig.status(NORTH).strayPackets()).isEqualTo(3);
    closeAndExpect("open", "close");
  }

  @Test
  void theOpenBringsTheNightsSplitsFromTheVenue() {
    Map<Integer, Lineage.Split> splits = Map.of(1, new Lineage.Split(1, 4, 1));
    rig.close();
    rig.open(splits);
    rig.run(300);

    assertThat(rig.lane(NORTH).splits).isEqualTo(splits);
  }

  @Test
  void aNewSessionOvernightLosesNothing() {
    rig.perStep = 0;
    rig.close();
    rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
    rig.run(10);
    startSession("TUESDAY   ");
    rig.run(100);
    rig.open();
    rig.run(300);

    closeAndExpect("open", "close", "open", "close");
    assertThat(rig.lane(NORTH).ticks.tailMap(Sequences.first(2))).isNotEmpty();
    assertThat(rig.lane(NORTH).ticks).isEqualTo(rig.lane(SOUTH).ticks);
  }

  @Test
  void aSessionThatBreaksOffIsAGap() {
    startSession("AGAIN     ");
    rig.run(3500);

    assertThat(rig.status(SOUTH).session()).isEqualTo("AGAIN");
    closeAndExpect("open", "gap", "close");
  }

  @Test
  void aSiteWithoutItsLinesFollowsItsTwinButLetsTheOtherSiteLead() {
    rig.world.network().cutOneWay(Names.EXCHANGE, "north.log");
    rig.run(3500);
    assertThat(rig.lane(NORTH).unheardNs()).isGreaterThan(500 * Rig.MS);
    rig.world.network().healAll();
    rig.run(500);

    closeAndExpect("open", "close");
    assertThat(rig.lane(NORTH).ticks).isEqualTo(rig.lane(SOUTH).ticks);
  }

  @Test
  void aRestartedHandlerTakesItsTwinsBooks() {
    rig.repeats = false;
    rig.world.node("north.log").crash();
    rig.run(2000);
    rig.world.node("north.log").restart();
    rig.run(1500);
    rig.close();

    assertThat(rig.lane(NORTH).events).containsExactly("open", "gap", "close");
    assertThat(rig.lane(SOUTH).ticks).containsAllEntriesOf(rig.lane(NORTH).ticks);
    expectTicksOfUnbrokenBooks(NORTH);
  }

  @Test
  void twoRestartedHandlersReplayTheSessionToTheSameNumbers() {
    Stream.of("north.log", "south.log").map(rig.world::node).forEach(node -> node.crash());
    rig.run(1000);
    Stream.of("north.log", "south.log").map(rig.world::node).forEach(node -> node.restart());
    rig.run(1000);

    closeAndExpect("open", "close");
    expectTicksOfUnbrokenBooks(SOUTH);
  }

  @Test
  void whatNobodyHasIsAGapAndTheBooksStartEmpty() {
    rig.repeats = false;
    blackOut(20);
    rig.run(600);
    assertThat(rig.lane(NORTH).unheardNs()).isGreaterThan(500 * Rig.MS);
    rig.run(1000);

    closeAndExpect("open", "gap", "close");
    assertThat(rig.lane(NORTH).ticks).isEqualTo(rig.lane(SOUTH).ticks);
    assertThat(rig.status(NORTH).wholeBooks()).isFalse();
    assertThat(rig.status(NORTH).lostMessages()).isBetween(36L, 44L);
  }

  @Test
  void theWholeBooksWinAfterASplitInWhichOneSiteLostMessages() {
    rig.repeats = false;
    rig.world.network().cut("north.log", "south.log");
    rig.world.network().cut(Names.EXCHANGE, "north.log");
    rig.run(20);
    rig.world.network().heal(Names.EXCHANGE, "north.log");
    rig.run(1500);
    assertThat(rig.status(NORTH).wholeBooks()).isFalse();
    rig.world.network().healAll();
    rig.run(2000);
    rig.close();

    assertThat(rig.status(NORTH).wholeBooks()).isTrue();
    assertThat(rig.lane(NORTH).ticks.lastEntry()).isEqualTo(rig.lane(SOUTH).ticks.lastEntry());
    expectTicksOfUnbrokenBooks(NORTH);
  }

  @Test
  void aLaneGoesOnWhenBothHandlersForgetALeap() {
    rig.repeats = false;
    blackOut(20);
    rig.run(1500);
    rig.repeats = true;
    for (String node : List.of("north.log", "south.log")) {
      rig.world.node(node).crash();
      rig.world.node(node).restart();
    }
    rig.run(3000);
    rig.close();

    expectTicksOfUnbrokenBooks(NORTH);
    expectTicksOfUnbrokenBooks(SOUTH);
  }

  @Test
  void manyGapsShareOneWait() {
    rig.repeats = false;
    for (int gap = 0; gap < 20; gap++) {
      blackOut(4);
      rig.run(20);
    }
    rig.run(1000);

    assertThat(rig.status(NORTH).missing()).isZero();
    closeAndExpect("open", "gap", "close");
  }

  @Test
  void aFarTwinIsNotAskedAgainAtEachAnswerOfANearServer() {
    rig.world.network().delay("north.log", "south.log", 30 * Rig.MS, 0);
    List<TwinMessage> sent = new ArrayList<>();
    rig.world.observe(
        new Observer() {
          @Override
          public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
            if (route.service().equals(TwinMessage.SERVICE)) {
              sent.add(TwinMessage.CODEC.decode(buffer, offset, length));
            }
          }
        });
    blackOut(300);
    rig.run(100);

    assertThat(sent).filteredOn(TwinMessage.AskMessages.class::isInstance).hasSize(2);
  }

  @Test
  void executionsGoByReferenceAndABadMessageIsPassedOver() {
    rig.perStep = 0;
    rig.flow
        .writer
        .tradingAction("AAA", 'T')
        .add(9001, 'B', 10, "AAA", 2_000_000)
        .add(9002, 'B', 20, "AAA", 2_000_000)
        .add(9002, 'B', 5, "AAA", 2_000_000)
        .other('A', 12)
        .execute(9002, 20);
    rig.run(10);

    assertThat(rig.lane(NORTH).ticks.lastEntry().getValue().size()).isEqualTo(10);
    assertThat(rig.status(NORTH).malformedMessages()).isEqualTo(2);
  }

  @Test
  void timeGoesOnInAQuietFeedAndADeadOneStillCloses() {
    rig.perStep = 0;
    rig.run(1000);
    assertThat(rig.timeNs() - rig.lane(NORTH).timeNs).isBetween(50 * Rig.MS, 70 * Rig.MS);
    rig.lines = List.of();
    rig.run(3000);
    rig.close();
    rig.run(3000);

    assertThat(rig.lane(NORTH).events).containsExactly("open", "gap", "close");
  }

  @Test
  void aVenueThatTellsAnOldTimeAfterARestartChangesNoTick() {
    rig.setVenueBack(TimeUnit.SECONDS.toNanos(14));
    rig.world.node("north.log").crash();
    rig.world.node("north.log").restart();
    rig.run(600);
    rig.setVenueBack(0);
    rig.run(400);

    closeAndExpect("open", "close");
    expectTicksOfUnbrokenBooks(NORTH);
  }

  @Test
  void oneMessageFromTheFutureMovesNoTime() {
    rig.timeErrorNs = TimeUnit.MINUTES.toNanos(30);
    rig.run(2);
    rig.timeErrorNs = 0;
    rig.run(100);

    assertThat(rig.timeNs() - rig.lane(NORTH).ticks.lastEntry().getValue().timeNs())
        .isBetween(0L, 50 * Rig.MS);
    closeAndExpect("open", "close");
  }

  @ParameterizedTest
  @CsvSource({"1500, true", "1500, false", "1800000, true", "1800000, false"})
  void aHandlerThatReadsAMessageFromTheFutureLaterGivesNoOtherTickItsNumber(
      long aheadMs, boolean restarts) {
    FakeNode north = rig.world.node("north.log");
    rig.perStep = 1;
    Runnable stop = restarts ? north::crash : north::pause;
    Runnable start = restarts ? north::restart : north::resume;
    stop.run();
    rig.run(20);
    rig.timeErrorNs = aheadMs * Rig.MS;
    rig.perStep = 20;
    rig.run(2);
    rig.timeErrorNs = 0;
    rig.perStep = 1;
    rig.run(1200);
    start.run();
    for (int ms = 0; ms < 20; ms++) {
      rig.world.network().stall("north.log", StreamMessage.FEED, 100 * Rig.MS);
      rig.world.runFor(Rig.MS / 20);
    }
    rig.run(2000);
    long closeNs = rig.timeNs();
    rig.close();

    expectAgreementUpTo(closeNs);
    assertThat(rig.lane(SOUTH).events).containsExactly("open", "close");
    assertThat(rig.lane(NORTH).latestNs).isLessThanOrEqualTo(rig.timeNs());
  }

  @ParameterizedTest
  @ValueSource(ints = {-30, 30})
  void aFeedInAnotherZoneIsNotServedAndSaysSo(int minutes) {
    rig.timeErrorNs = TimeUnit.MINUTES.toNanos(minutes);
    rig.run(1000);

    assertThat(rig.status(NORTH).timeErrorNs()).isCloseTo(rig.timeErrorNs, within(200 * Rig.MS));
    assertThat(rig.lane(NORTH).unheardNs()).isGreaterThan(500 * Rig.MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noQuoteOutlivesItsBooks(boolean lost) {
    rig.repeats = false;
    if (lost) {
      blackOut(20);
    }
    rig.perStep = 0;
    rig.run(1500);
    if (!lost) {
      rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
      startSession("AGAIN     ");
      rig.perStep = 0;
    }
    rig.flow
        .writer
        .tradingAction("AAA", 'T')
        .add(1 << 30, 'S', 8, "AAA", 490_000)
        .execute(1 << 30, 1);
    rig.run(100);

    Map<String, Long> sizes = new TreeMap<>();
    rig.lane(NORTH).ticks.values().stream()
        .filter(tick -> tick.kind() != TickKind.TRADE)
        .forEach(tick -> sizes.put(tick.symbol() + " " + tick.kind(), tick.size()));
    assertThat(sizes).isEqualTo(Map.of("0 ASK", 7L, "0 BID", 0L, "1 ASK", 0L, "1 BID", 0L));
  }

  @Test
  void levelsFollowTheBookAndAreRepeatedWithEachStatus() {
    rig.run(9000);
    rig.perStep = 0;
    rig.flow.writer.tradingAction("BBB", 'P');
    rig.run(10);

    Map<Long, Long> followed = null;
    Map<Long, Long> repeated = new TreeMap<>();
    int comparisons = 0;
    for (Lane.News news : rig.lane(NORTH).news.values()) {
      assertThat(news.symbol() == 0 || news.kind() == BookNews.STATUS).isTrue();
      if (news.kind() == BookNews.LEVELS_BEGIN) {
        repeated.clear();
      } else if (news.kind() == BookNews.LEVELS_END) {
        followed = followed == null ? new TreeMap<>(repeated) : followed;
        assertThat(followed).isNotEmpty().isEqualTo(repeated);
        comparisons++;
      } else if (news.kind() == BookNews.BID_LEVEL || news.kind() == BookNews.BID_LEVEL_AND_MORE) {
        repeated.put(news.price(), news.size());
        if (followed != null) {
          followed.compute(news.price(), (price, size) -> news.size() == 0 ? null : news.size());
          assertThat(followed).hasSizeLessThanOrEqualTo(Depth.LEVELS);
        }
      }
    }
    assertThat(comparisons).isGreaterThanOrEqualTo(4);
    assertThat(rig.lane(SOUTH).news).isEqualTo(rig.lane(NORTH).news);
    assertThat(rig.lane(NORTH).news.lastEntry().getValue())
        .isEqualTo(new Lane.News(1, BookNews.STATUS, TradingStatus.PAUSED.ordinal(), 0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSitesComeToAgreeAfterAnyFaults(int seed) {
    rig = opened(seed);
    Random random = new Random(seed * 7919L);
    for (int fault = 0; fault < 8; fault++) {
      String node = random.nextBoolean() ? "north.log" : "south.log";
      switch (random.nextInt(8)) {
        case 0 -> rig.world.network().cut("north.log", "south.log");
        case 1 -> rig.world.network().cut(Names.EXCHANGE, node);
        case 2 -> rig.world.network().healAll();
        case 3 -> rig.world.datagrams().disturb(random.nextDouble(0.1), 0.1, 3 * Rig.MS);
        case 4 -> rig.repeats = !rig.repeats;
        case 5 -> rig.world.node(node).pauseFor(random.nextLong(2000 * Rig.MS));
        case 6 -> blackOut(random.nextLong(50));
        default -> {
          rig.world.node(node).crash();
          rig.world.node(node).restart();
        }
      }
      rig.run(random.nextLong(1500));
    }
    rig.world.network().healAll();
    rig.repeats = true;
    rig.run(5000);
    long closeNs = rig.timeNs();
    rig.close();

    expectAgreementUpTo(closeNs);
  }

  private void expectAgreementUpTo(long closeNs) {
    Lane north = rig.lane(NORTH);
    Lane south = rig.lane(SOUTH);
    north.ticks.forEach(
        (number, tick) -> assertThat(south.ticks.getOrDefault(number, tick)).isEqualTo(tick));
    north.news.forEach(
        (number, news) -> assertThat(south.news.getOrDefault(number, news)).isEqualTo(news));
    // Each site hears of the close in its own time, and may serve a few later ticks until then.
    assertThat(north.lastBefore(closeNs)).isEqualTo(south.lastBefore(closeNs));
    assertThat(rig.timeNs() - north.ticks.lastEntry().getValue().timeNs()).isLessThan(500 * Rig.MS);
    assertThat(north.events).endsWith("close");
    assertThat(south.events).endsWith("close");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("feed.seeds", 10));
  }

  private static Rig opened(long seed) {
    Rig rig = new Rig(seed);
    rig.open();
    rig.run(200);
    return rig;
  }

  private void blackOut(long ms) {
    rig.lines = List.of();
    rig.run(ms);
    rig.lines = Rig.ACCESS.lines();
  }

  private void startSession(String name) {
    rig.session = name;
    rig.messages = new RecentMessages(1 << 14);
    rig.perStep = 4;
  }

  private void closeAndExpect(String... events) {
    rig.close();
    assertThat(rig.lane(NORTH).events).containsExactly(events);
    assertThat(rig.lane(SOUTH).events).containsExactly(events);
  }

  /**
   * Compares a lane's last ticks, or all if it heard of no gap, with a plain reading of every
   * message.
   */
  private void expectTicksOfUnbrokenBooks(Site site) {
    List<Lane.Tick> expected = new ArrayList<>();
    long nowNs = rig.timeNs();
    TickSink sink =
        new TickSink() {
          @Override
          public int number(String symbol) {
            return List.of("AAA", "BBB", "OTHER").indexOf(symbol);
          }

          @Override
          public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
            if (symbol < 2) {
              expected.add(new Lane.Tick(timeNs, symbol, kind, price, (long) size));
            }
          }
        };
    ItchDecoder decoder =
        new ItchDecoder(
            new Books(sink), false, ns -> nowNs - Math.floorMod(nowNs - ns, ItchDecoder.DAY_NS));
    ByteBuffer message = ByteBuffer.allocate(100);
    for (long number = 1; rig.messages.copy(message.clear(), number, 1) == 1; number++) {
      decoder.decode(message.array(), Short.BYTES, message.position() - Short.BYTES);
    }
    List<Lane.Tick> got = List.copyOf(rig.lane(site).ticks.values());
    assertThat(expected)
        .containsSequence(
            got.subList(rig.lane(site).events.contains("gap") ? got.size() - 200 : 0, got.size()));
    assertThat(nowNs - got.get(got.size() - 1).timeNs()).isLessThan(300 * Rig.MS);
  }
}
