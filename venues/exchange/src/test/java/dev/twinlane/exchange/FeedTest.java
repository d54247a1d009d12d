package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.config;
import static dev.twinlane.exchange.Rig.send;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.Peer.Tick;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Names;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.StreamMessage.Gap;
import dev.twinlane.wire.StreamMessage.Heartbeat;
import dev.twinlane.wire.StreamMessage.Session;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class FeedTest {
  private static Rig rig(double ticksPerSecond, long durationNs) {
    return new Rig(1, config(MarketConfig.steady(50, ticksPerSecond), durationNs, 0, 0));
  }

  @Test
  void ticksComeBetweenTheOpenAndTheCloseNeverEarlyAndPromptly() {
    Rig rig = rig(50_000, SECOND);
    Peer reader = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
    List<Long> sentNs = new ArrayList<>();
    long[] offsetNs = new long[1];
    rig.world.observe(
        new dev.twinlane.fakes.Observer() {
          @Override
          public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
            if (!route.from().equals(Names.EXCHANGE)) {
              return;
            }
            if (route.service().equals(ExchangeControl.SERVICE)) {
              var status =
                  (ExchangeControl.Status) ExchangeControl.CODEC.decode(buffer, offset, length);
              offsetNs[0] = status.timeNs() - rig.world.nowNs();
            } else if (Codec.tag(buffer, offset) == Ticks.TAG) {
              sentNs.addAll(Collections.nCopies(Ticks.count(length), rig.world.nowNs()));
            }
          }
        });
    long openNs = rig.open().openTimeNs();
    rig.runMs(1100);

    List<Tick> ticks = reader.ticks();
    assertThat(ticks.stream().map(Tick::sequence).toList()).isEqualTo(range(1, 50_001));
    assertThat(reader.messages(StreamMessage.CODEC, Session.class))
        .containsExactly(new Session(0, openNs, true), new Session(50_001, openNs + SECOND, false));
    for (int i = 0; i < ticks.size(); i++) {
      assertThat(ticks.get(i).timeNs()).isEqualTo(openNs + i * 20_000L);
      long lateNs = sentNs.get(i) + offsetNs[0] - ticks.get(i).timeNs();
      // The first ticks wait for the sync of the open.
      assertThat(lateNs).isBetween(0L, i < 500 ? 10 * MS : MS / 4);
    }
    assertThat(rig.status().ticksSent()).isEqualTo(50_000);
  }

  @Test
  void ticksThatWereMadeAheadAreTheMarketsOwn() {
    ExchangeConfig config = config(MarketConfig.steady(50, 1_000_000), 300 * MS, 0, 0);
    Rig rig = new Rig(1, config);
    Peer reader = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
    long openNs = rig.open().openTimeNs();
    rig.runMs(400);
    Market market = config.loadMarket();
    assertThat(reader.ticks())
        .hasSize(300_000)
        .allMatch(
            tick -> {
              long number = tick.sequence() - 1;
              long sinceOpenNs = market.timeNs(number);
              return tick.timeNs() == openNs + sinceOpenNs
                  && tick.firstWord() == market.firstWord(number, sinceOpenNs)
                  && tick.size() == market.size(number);
            });
  }

  @Test
  void heartbeatsAreTrueThroughTheOpenAPauseAndAStalledDisk() {
    Rig rig = rig(2000, 5 * SECOND);
    Peer reader = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
    rig.node.setSyncNs(30 * MS);
    long openNs = rig.open().openTimeNs();
    rig.node.pause();
    rig.runMs(1500);
    rig.node.resume();
    rig.node.stallDisk(true);
    rig.runMs(1500);
    rig.node.stallDisk(false);
    rig.runMs(2500);

    List<Long> timesNs = new ArrayList<>(List.of(openNs));
    reader.ticks().forEach(tick -> timesNs.add(tick.timeNs()));
    timesNs.add(openNs + 5 * SECOND);
    List<Heartbeat> beats = reader.messages(StreamMessage.CODEC, Heartbeat.class);
    assertThat(timesNs).hasSize(10_002).isSorted();
    assertThat(beats).hasSizeGreaterThan(300).extracting(Heartbeat::timeNs).isSorted();
    for (Heartbeat beat : beats) {
      assertThat(beat.next()).isEqualTo(timesNs.stream().filter(t -> t < beat.timeNs()).count());
    }
  }

  @Test
  void aLimitOnFramesMakesFewerRunsOfTheSameTicks() {
    Settings usual = Settings.DEFAULTS;
    Settings slow = new Settings(100, 1, 1, 1, 0, 1, 1, 1, 8000, false);
    List<Integer> runs = new ArrayList<>();
    for (Settings settings : List.of(usual, slow)) {
      MarketConfig market = MarketConfig.steady(2, 50_000);
      Rig rig = new Rig(1, ExchangeConfig.of(1, market, SECOND, 0, 0, settings, List.of()));
      Peer reader = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
      rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE);
      int[] frames = {0};
      rig.world.observe(
          new dev.twinlane.fakes.Observer() {
            @Override
            public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
              boolean feed = route.service().equals(StreamMessage.FEED);
              frames[0] += feed && Codec.tag(buffer, offset) == Ticks.TAG ? 1 : 0;
            }
          });
      rig.open();
      rig.runMs(1500);
      assertThat(reader.ticks()).hasSize(50_000);
      runs.add(frames[0]);
    }

    assertThat(runs.get(0)).isGreaterThan(10_000);
    assertThat(runs.get(1)).isBetween(3000, 4200);
  }

  @Test
  void aLateReaderAndARestartGiveTheSameTicks() {
    Rig rig = rig(2000, ExchangeConfig.ENDLESS);
    Peer live = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
    rig.open();
    rig.runMs(55_000);
    List<Tick> before = live.ticks();
    rig.node.powerLoss();
    rig.node.restart();

    Peer late = rig.subscribe(StreamMessage.FEED, 7, before.size() + 1).agent();
    rig.runMs(500);

    assertThat(before).hasSizeGreaterThan(109_000);
    assertThat(late.ticks().equals(before.subList(6, before.size()))).isTrue();
  }

  @Test
  void aGapCoversWhatIsNoLongerKeptButNeverASession() {
    Rig rig = rig(10, 100 * SECOND);
    rig.open();
    rig.runMs(200_000);

    Peer reader = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
    rig.runMs(100);

    assertThat(reader.messages(StreamMessage.CODEC, Gap.class)).containsExactly(new Gap(1, 401));
    assertThat(reader.ticks().stream().map(Tick::sequence).toList()).isEqualTo(range(401, 1001));
    assertThat(reader.messages(StreamMessage.CODEC, Session.class))
        .extracting(Session::sequence)
        .containsExactly(0L, 1001L);
  }

  @Test
  void creditBoundsWhatIsSentAndANewSubscriptionReplacesTheOld() {
    Rig rig = rig(100_000, SECOND);
    rig.open();
    FakeEndpoint<Peer> reader = rig.subscribe(StreamMessage.FEED, 5, 20);
    rig.runMs(50);
    send(reader, new StreamMessage.Credit(30));
    rig.runMs(50);
    assertThat(reader.agent().ticks().stream().map(Tick::sequence).toList())
        .isEqualTo(range(5, 30));

    reader.agent().frames.clear();
    send(reader, new StreamMessage.Subscribe(2, 4));
    rig.runMs(50);
    assertThat(reader.agent().ticks()).extracting(Tick::sequence).containsExactly(2L, 3L);
  }

  @Test
  void aSilentLinkNeitherOverflowsNorHoldsUpOthers() {
    // Five seconds of this are more than a link may queue.
    Rig rig = rig(1_000_000, 5 * SECOND);
    Peer silent = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE).agent();
    rig.runMs(5);
    rig.world.network().cut("north.log", Names.EXCHANGE);
    rig.open();
    rig.runMs(5010);
    FakeEndpoint<Peer> other = rig.connect("south.log", StreamMessage.FEED);
    send(other, new StreamMessage.Subscribe(4_999_001, Long.MAX_VALUE));
    rig.runMs(5);
    assertThat(other.agent().ticks()).hasSize(1000);

    rig.world.network().healAll();
    rig.runMs(2000);
    assertThat(silent.closes).isZero();
    assertThat(
            silent.frames.stream()
                .filter(frame -> frame[0] == Ticks.TAG)
                .mapToLong(frame -> Ticks.count(frame.length))
                .sum())
        .isEqualTo(5_000_000);
  }

  @Test
  void anIdleExchangeWakesOnlyToReserveTime() {
    Rig rig = rig(1000, SECOND);
    int[] rounds = new int[1];
    rig.world.observe(
        new dev.twinlane.fakes.Observer() {
          @Override
          public void onRound(FakeEndpoint<?> endpoint) {
            rounds[0]++;
          }
        });
    rig.runMs(10_000);

    assertThat(rounds[0]).isBetween(50, 110);
  }

  private static List<Long> range(long from, long until) {
    return LongStream.range(from, until).boxed().toList();
  }
}
