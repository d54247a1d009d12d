package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.config;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.order;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.exchange.ExchangeControl.Position;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * Trades at random while the exchange fails at random disk calls, and checks what was published.
 */
class PowerLossTest {
  private static final int SEEDS = Integer.getInteger("twinlane.exchange.seeds", 120);

  @Test
  void h19AResumingReaderSeesEveryReportOnceWhereverThePowerFails() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Run(seed).check();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class Run {
    private final Rig rig;
    private final RandomGenerator random;
    private final Market market;
    private final FakeEndpoint<Peer> emitter;
    private final Peer reader;
    private FakeVolume older;
    private long id;

    Run(int seed) {
      ExchangeConfig config =
          config(MarketConfig.steady(2, 300), 6 * SECOND, 4 * MS * (seed % 3), 0.05);
      rig = new Rig(seed, config);
      random = rig.world.random();
      market = config.loadMarket();
      emitter = rig.emitter("north.worker1");
      reader = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
      reader.onConnect =
          () ->
              reader.send(
                  StreamMessage.CODEC.toBytes(
                      new StreamMessage.Subscribe(reader.reports().size(), Long.MAX_VALUE)));
      older = rig.node.data().copy();
    }

    void check() {
      StreamMessage.Source source = rig.open().source();
      for (int life = 1; life <= 4; life++) {
        live(life);
        recover();
      }
      rig.runMs(7000);

      List<Report> heard = reader.reports();
      ExchangeControl.Status status = rig.status();
      assertThat(status.source()).isEqualTo(source);
      assertThat(status.settled()).isTrue();
      assertThat(heard.stream().map(report -> report.sequence).toList())
          .isEqualTo(LongStream.range(0, status.nextReportSequence()).boxed().toList());
      assertThat(heard).extracting(report -> report.timeNs).isSorted();
      assertThat(encode(rig.allReports())).isEqualTo(encode(heard));
      assertThat(status.positions()).isEqualTo(positions(heard));
      assertThat(rig.observedFills)
          .isEqualTo(heard.stream().filter(r -> r.type == Report.Type.FILL).count());
      assertThat(
              rig.seen.stream()
                  .filter(line -> line.matches(".* order .* (accepted|rejected)"))
                  .map(line -> line.replaceAll("\\D", "")))
          .doesNotHaveDuplicates();
      assertThat(reader.messages(StreamMessage.CODEC, StreamMessage.Heartbeat.class))
          .isSortedAccordingTo(Comparator.comparingLong(StreamMessage.Heartbeat::timeNs))
          .isSortedAccordingTo(Comparator.comparingLong(StreamMessage.Heartbeat::next));
      assertThat(rig.node.alarms()).isEmpty();
    }

    private void live(long epoch) {
      rig.world.runUntil(() -> emitter.agent().connected(), 15 * SECOND);
      failSoon(200);
      fence(emitter, epoch);
      while (rig.node.up()) {
        for (int i = random.nextInt(12); i > 0; i--) {
          submit(emitter, epoch, nextOrder());
        }
        rig.world.runFor(random.nextLong(3 * MS));
      }
    }

    private void recover() {
      switch (random.nextInt(5)) {
        case 0 -> rig.node.data().wipe();
        case 1 -> rig.node.data().restore(older);
        case 2 -> older = rig.node.data().copy();
        default -> {}
      }
      rig.node.restart();
      rig.runMs(100);
    }

    private void failSoon(int mostCalls) {
      rig.node.afterDiskCalls(
          1 + random.nextInt(mostCalls),
          random.nextInt(3) == 0 ? rig.node::crash : rig.node::powerLoss);
    }

    private Order nextOrder() {
      long word = market.firstWord(random.nextInt(1000), random.nextLong(3 * SECOND));
      long orderId = random.nextInt(10) == 0 ? random.nextLong(id + 1) : ++id;
      Order order =
          order(
              orderId,
              Side.values()[random.nextInt(2)],
              1 + random.nextInt(600),
              Ticks.price(word));
      order.symbol = Ticks.symbol(word);
      if (random.nextInt(3) == 0) {
        order.kind = random.nextBoolean() ? Order.Kind.CANCEL : Order.Kind.REPLACE;
        order.rootId = Math.max(0, id - random.nextInt(20));
      }
      return order;
    }

    private static List<Position> positions(List<Report> reports) {
      Map<Integer, Long> held = new TreeMap<>();
      reports.stream()
          .filter(report -> report.type == Report.Type.FILL)
          .forEach(
              f -> held.merge(f.order.symbol, f.order.side.sign() * f.fillQuantity, Long::sum));
      return held.entrySet().stream().map(e -> new Position(0, e.getKey(), e.getValue())).toList();
    }

    private static byte[] encode(List<Report> reports) {
      UnsafeBuffer buffer = new UnsafeBuffer(new byte[reports.size() * Report.BYTES]);
      for (int i = 0; i < reports.size(); i++) {
        reports.get(i).write(buffer, i * Report.BYTES);
      }
      return buffer.byteArray();
    }
  }
}
