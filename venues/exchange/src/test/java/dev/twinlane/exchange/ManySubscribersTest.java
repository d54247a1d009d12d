package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.send;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.Peer.Tick;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueMessage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What the exchange sends must not grow with the whole of its streams for each subscriber. */
class ManySubscribersTest {
  private static final int SYMBOLS = 50;
  private static final Symbols ALL = Symbols.of(IntStream.range(0, SYMBOLS).toArray());

  private int logNodes = 1;

  @Test
  void thoseWhoWantMuchOfABusyFeedGetTheSameTicksPacked() {
    Rig rig = new Rig(1, Rig.config(MarketConfig.steady(SYMBOLS, 2_000_000), 400 * MS, 0, 0));
    long end = 60_000;
    List<Peer> live =
        Stream.of(ALL, ALL, Symbols.of(7), Symbols.NONE)
            .map(wish -> subscribe(rig, StreamMessage.FEED, wish, 0, Long.MAX_VALUE))
            .toList();
    rig.open();
    rig.runMs(40);
    Peer late = subscribe(rig, StreamMessage.FEED, ALL, 30_001, end);
    rig.runMs(10);

    List<Tick> ticks = live.get(0).ticks().subList(0, (int) end - 1);
    assertThat(ticks.get(ticks.size() - 1).sequence()).isEqualTo(end - 1);
    assertThat(late.ticks()).isEqualTo(ticks.subList(30_000, ticks.size()));
    assertThat(late.frames).anyMatch(frame -> Peer.ticksOf(frame).size() == TickBlock.RUN_TICKS);
    for (Peer reader : List.of(live.get(0), late)) {
      assertThat(reader.frames.stream().mapToInt(frame -> frame.length).sum())
          .isLessThan(6 * reader.ticks().size());
    }

    List<Tick> few = ticks.stream().filter(tick -> Ticks.symbol(tick.firstWord()) == 7).toList();
    assertThat(live.get(2).ticks().subList(0, few.size())).isNotEmpty().isEqualTo(few);
    assertThat(live.get(2).frames).noneMatch(frame -> frame[0] == PackedRun.TAG);
  }

  @Test
  void aReaderThatIsFarBehindHasItsTicksMadeOnOtherThreads() {
    ExchangeConfig config = Rig.config(MarketConfig.steady(SYMBOLS, 530_000), 3000 * MS, 0, 0);
    Market market = config.loadMarket();
    int[] made = {0};
    InvocationHandler counting =
        (proxy, method, arguments) -> {
          made[0] += method.getName().equals("firstWord") ? 1 : 0;
          return method.invoke(market, arguments);
        };
    Class<?>[] types = {Market.class};
    Market counted = (Market) Proxy.newProxyInstance(types[0].getClassLoader(), types, counting);
    Rig rig = new Rig(1, config, () -> counted);
    rig.open();
    rig.runMs(2500);
    made[0] = 0;

    Peer late = subscribe(rig, StreamMessage.FEED, ALL, 1, 100_001);
    rig.runMs(200);

    assertThat(made[0]).isZero();
    assertThat(late.ticks())
        .hasSize(100_000)
        .allMatch(tick -> tick.size() == market.size(tick.sequence() - 1))
        .allMatch(
            tick ->
                tick.firstWord()
                    == market.firstWord(tick.sequence() - 1, market.timeNs(tick.sequence() - 1)));
  }

  @Test
  void packedRunsHaveTheTicksOfASymbolThatWasListedLater() {
    Rig rig = new Rig(1, Rig.config(MarketConfig.steady(SYMBOLS, 1_000_000), 400 * MS, 0, 0));
    List<Peer> live =
        Stream.of(ALL, Symbols.of(SYMBOLS), Symbols.NONE, Symbols.NONE)
            .map(wish -> subscribe(rig, StreamMessage.FEED, wish, 0, 80_000))
            .toList();
    rig.open();
    rig.ask(
        new ExchangeControl.Relist(
            SYMBOLS, new Instrument("NEWCO", 100, 1).with(Lineage.NONE.at(1))),
        ExchangeControl.Relisted.class);
    rig.runMs(100);
    Symbols withIt = Symbols.union(List.of(ALL, Symbols.of(SYMBOLS)));
    Peer late = subscribe(rig, StreamMessage.FEED, withIt, 0, 80_000);
    rig.runMs(50);

    assertThat(late.ticks().stream().filter(tick -> Ticks.symbol(tick.firstWord()) == SYMBOLS))
        .isNotEmpty()
        .isEqualTo(live.get(1).ticks());
  }

  @Test
  void reportsOfOtherStrategiesComeAsRangesFromMemoryAndFromDisk() {
    Rig rig = Rig.plain();
    Peer live = subscribe(rig, StreamMessage.REPORTS, Symbols.of(3, 30), 0, Long.MAX_VALUE);
    FakeEndpoint<Peer> emitter = rig.emitter("north.worker1");
    for (int strategy = 0; strategy < 40; strategy++) {
      byte[] fence = VenueMessage.CODEC.toBytes(new VenueMessage.Fence(strategy, 1, 0, ""));
      emitter.call(peer -> peer.send(fence));
      rig.runMs(5);
    }
    Peer late = subscribe(rig, StreamMessage.REPORTS, Symbols.of(3, 30), 0, Long.MAX_VALUE);
    rig.runMs(100);

    for (Peer reader : List.of(live, late)) {
      assertThat(reader.reports()).map(report -> report.order.strategy).containsExactly(3, 30);
      long next = 0;
      for (byte[] frame : reader.frames) {
        if (frame[0] == OthersReports.TAG) {
          OthersReports range = new OthersReports().read(new UnsafeBuffer(frame), 0, frame.length);
          assertThat(range.from).isEqualTo(next);
          next = range.to;
        } else if (frame[0] == Report.TAG) {
          next++;
        }
      }
      assertThat(next).isEqualTo(40);
    }
  }

  private Peer subscribe(Rig rig, String service, Symbols wish, long from, long until) {
    FakeEndpoint<Peer> reader = rig.connect("north.log" + ++logNodes, service);
    send(reader, new StreamMessage.Select(wish.toBytes()));
    send(reader, new StreamMessage.Subscribe(from, until));
    return reader.agent();
  }
}
