package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.send;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.Peer.Tick;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueMessage;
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
    assertThat(late.frames).anyMatch(frame -> Peer.ticksOf(frame).size() == PackedFrames.RUN_TICKS);
    for (Peer reader : List.of(live.get(0), late)) {
      assertThat(reader.frames.stream().mapToInt(frame -> frame.length).sum())
          .isLessThan(6 * reader.ticks().size());
    }

    List<Tick> few = ticks.stream().filter(tick -> Ticks.symbol(tick.firstWord()) == 7).toList();
    assertThat(live.get(2).ticks().subList(0, few.size())).isNotEmpty().isEqualTo(few);
    assertThat(live.get(2).frames).noneMatch(frame -> frame[0] == PackedRun.TAG);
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
