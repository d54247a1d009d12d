package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.brief;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.order;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.StreamMessage.DayEnd;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class DaysTest {
  private static final long DAY_NS = 500 * MS;
  private static final long NIGHT_NS = 200 * MS;

  /** Its exchange keeps only the last day that ended. */
  private static Rig rig(long seed, int days) {
    return rig(seed, days, 0);
  }

  private static Rig rig(long seed, int days, long keptNs) {
    return new Rig(
        seed,
        new ExchangeConfig(
            1,
            MarketConfig.steady(2, 1000),
            DAY_NS,
            0,
            0,
            0,
            10 * MS,
            60 * SECOND,
            0,
            List.of(),
            days,
            NIGHT_NS,
            keptNs));
  }

  private static Order decidedAt(long timeNs, Order order) {
    order.causeTimeNs = timeNs;
    return order;
  }

  @Test
  void eachStreamEndsItsDayAndNumbersTheNextFromZero() {
    Rig rig = rig(1, 2);
    FakeEndpoint<Peer> north = rig.emitter("north.worker1");
    FakeEndpoint<Peer> feed = rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE);
    FakeEndpoint<Peer> reports = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE);
    fence(north, 5);
    rig.open();
    submit(north, 5, idle(1));
    rig.runMs(600);
    assertThat(rig.status().settled()).as("with a day to come").isFalse();
    rig.runMs(200);
    submit(north, 5, decidedAt(rig.status().timeNs(), idle(2)));
    rig.runMs(600);

    assertThat(brief(reports.agent().reports()))
        .containsExactly("FENCED 0 0", "ACCEPTED 1 100", "CANCELLED 1 0");
    assertThat(reports.agent().messages(StreamMessage.CODEC, DayEnd.class))
        .containsExactly(new DayEnd(3));
    assertThat(feed.agent().messages(StreamMessage.CODEC, DayEnd.class))
        .containsExactly(new DayEnd(502));
    List<Peer.Tick> first = feed.agent().ticks();

    long second = Sequences.first(2);
    List<Report> next = read(rig, StreamMessage.REPORTS, second).reports();
    assertThat(brief(next)).containsExactly("ACCEPTED 2 100", "CANCELLED 2 0");
    assertThat(next.get(0).sequence).isEqualTo(second);
    List<Peer.Tick> ticks = read(rig, StreamMessage.FEED, second).ticks();
    assertThat(ticks).hasSameSizeAs(first);
    assertThat(ticks.get(0).sequence()).isEqualTo(second + 1);
    assertThat(ticks.get(0).timeNs() - first.get(0).timeNs())
        .isBetween(DAY_NS + NIGHT_NS, DAY_NS + NIGHT_NS + MS);
    assertThat(ticks.stream().map(Peer.Tick::size).toList())
        .isNotEqualTo(first.stream().map(Peer.Tick::size).toList());
    assertThat(rig.status().settled()).isTrue();
    assertThat(rig.status().ticksSent()).isEqualTo(1000);
  }

  @Test
  void anOperatorClosesEarlyAndOpensTheNextDayAndARestartKeepsBoth() {
    Rig rig = rig(1, 1);
    rig.ask(new ExchangeControl.Close(1), Status.class);
    rig.open();
    assertThat(rig.ask(new ExchangeControl.Open(2), Status.class).day()).as("while open").isOne();
    rig.runMs(100);
    rig.ask(new ExchangeControl.Close(1), Status.class);
    rig.runMs(1000);
    long ticks = rig.status().ticksSent();
    assertThat(ticks).isBetween(100L, 150L);
    assertThat(rig.ask(new ExchangeControl.Open(3), Status.class).day()).as("out of turn").isOne();
    rig.node.restart();
    assertThat(rig.open().closed()).as("after a repeat of the first open").isTrue();

    assertThat(rig.ask(new ExchangeControl.Open(2), Status.class).day()).isEqualTo(2);
    assertThat(rig.ask(new ExchangeControl.Close(1), Status.class).closed()).isFalse();
    rig.node.restart();
    assertThat(rig.status().day()).isEqualTo(2);
    assertThat(read(rig, StreamMessage.FEED, 0).ticks()).hasSize((int) ticks);
  }

  @Test
  void anIntentOfAnEarlierDayIsRejectedAlsoAfterARestart() {
    Rig rig = rig(1, 2);
    FakeEndpoint<Peer> north = rig.emitter("north.worker1");
    fence(north, 5);
    long openNs = rig.open().timeNs();
    rig.runMs(600);
    submit(north, 5, decidedAt(openNs, idle(1)));
    rig.runMs(200);
    submit(north, 5, decidedAt(openNs, idle(2)));
    rig.runMs(50);
    rig.node.restart();
    rig.world.runUntil(() -> north.agent().closes == 1 && north.agent().connected(), 5 * SECOND);
    submit(north, 5, decidedAt(openNs, idle(3)));
    rig.runMs(50);

    assertThat(rig.seen)
        .endsWith("north order 1 accepted", "north order 2 rejected", "north order 3 rejected");
  }

  @Test
  void oldDaysAreDeletedAndWhatTheyAddUpToIsKept() {
    Rig rig = rig(1, 40);
    FakeEndpoint<Peer> north = rig.emitter("north.worker1");
    fence(north, 7);
    rig.open();
    rig.runMs(100);
    submit(north, 7, order(9, Side.BUY, 10, Ticks.MAX_PRICE));
    rig.runMs(100);
    FakeVolume firstDay = rig.node.data().copy();
    rig.runMs(29_000);
    Status before = rig.status();
    assertThat(before.day()).isEqualTo(40);
    assertThat(rig.exchange.archive().list()).hasSizeLessThan(6);

    rig.node.crash();
    rig.node.data().restore(firstDay);
    rig.node.restart();
    rig.runMs(1500);

    assertThat(rig.status()).usingRecursiveComparison().ignoringFields("timeNs").isEqualTo(before);
    assertThat(before.positions()).hasSize(1);
    submit(north, 5, decidedAt(before.timeNs(), idle(10)));
    submit(north, 7, decidedAt(before.timeNs(), idle(9)));
    submit(north, 7, decidedAt(before.timeNs(), idle(10)));
    rig.runMs(50);
    assertThat(rig.seen)
        .endsWith(
            "north order 10 stale-epoch", "north order 9 duplicate", "north order 10 accepted");
    for (String stream : List.of(StreamMessage.FEED, StreamMessage.REPORTS)) {
      assertThat(read(rig, stream, 1).messages(StreamMessage.CODEC, StreamMessage.Gap.class))
          .containsExactly(new StreamMessage.Gap(1, Sequences.first(39)));
    }
    assertThat(rig.node.alarms()).isEmpty();
  }

  @Test
  void noReportOrPositionIsLostWhereverThePowerFailsAmongDays() {
    for (int seed = 0; seed < Integer.getInteger("twinlane.exchange.seeds", 60); seed++) {
      Rig rig = rig(seed, Sequences.MAX_DAYS, 15 * SECOND);
      RandomGenerator random = rig.world.random();
      FakeEndpoint<Peer> north = rig.emitter("north.worker1");
      StreamMessage.Source source = rig.open().source();
      Follower follower = new Follower(rig);
      long id = 0;
      for (int life = 1; life <= 8; life++) {
        if (life == 2) {
          // From here on, old days are being deleted.
          for (int i = 0; i < 160; i++) {
            rig.runMs(100);
            follower.moveOn();
          }
        }
        rig.world.runUntil(() -> north.agent().connected(), 15 * SECOND);
        long offsetNs = rig.status().timeNs() - rig.world.nowNs();
        FakeVolume older = rig.node.data().copy();
        follower.catchUp();
        rig.node.afterDiskCalls(1 + random.nextInt(400), rig.node::powerLoss);
        fence(north, life);
        while (rig.node.up()) {
          Order order = order(++id, Side.BUY, 10, random.nextBoolean() ? Ticks.MAX_PRICE : 1);
          submit(north, life, decidedAt(rig.world.nowNs() + offsetNs, order));
          rig.world.runFor(random.nextLong(80 * MS));
          follower.moveOn();
        }
        if (random.nextInt(3) == 0) {
          rig.node.data().restore(older);
        }
        rig.node.restart();
        rig.runMs(100);
      }
      follower.catchUp();
      Status status = rig.status();
      assertThat(rig.exchange.archive().list()).doesNotContain(Rig.MIRROR + ".0");
      assertThat(status.source()).as("seed " + seed).isEqualTo(source);
      assertThat(status.positions().stream().mapToLong(ExchangeControl.Position::quantity).sum())
          .as("seed " + seed)
          .isEqualTo(follower.filled)
          .isPositive();
      assertThat(rig.node.alarms()).isEmpty();
    }
  }

  private static Peer read(Rig rig, String stream, long from) {
    Peer reader = rig.subscribe(stream, from, Long.MAX_VALUE).agent();
    rig.runMs(100);
    return reader;
  }

  /** Reads the reports day after day, and insists on each in turn. */
  private static final class Follower {
    private final Rig rig;
    private final FakeEndpoint<Peer> reader;
    private long next;
    private long filled;

    Follower(Rig rig) {
      this.rig = rig;
      reader = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE);
      reader.agent().onConnect = this::subscribe;
    }

    void moveOn() {
      Peer peer = reader.agent();
      for (Report report : peer.reports()) {
        assertThat(report.sequence).isLessThanOrEqualTo(next);
        if (report.sequence == next) {
          next++;
          filled += report.type == Report.Type.FILL ? report.fillQuantity : 0;
        }
      }
      assertThat(peer.messages(StreamMessage.CODEC, StreamMessage.Gap.class)).isEmpty();
      boolean ended = peer.messages(StreamMessage.CODEC, DayEnd.class).contains(new DayEnd(next));
      peer.frames.clear();
      if (ended) {
        next = Sequences.first(Sequences.day(next) + 1);
        reader.call(unused -> subscribe());
      }
    }

    void catchUp() {
      do {
        rig.runMs(20);
        moveOn();
      } while (next < rig.status().nextReportSequence());
    }

    private void subscribe() {
      reader
          .agent()
          .send(StreamMessage.CODEC.toBytes(new StreamMessage.Subscribe(next, Long.MAX_VALUE)));
    }
  }
}
