package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.brief;
import static dev.twinlane.exchange.Rig.config;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.order;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.Names;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class FencingTest {
  private final Rig rig = Rig.plain();
  private final FakeEndpoint<Peer> north = rig.emitter("north.worker1");
  private final FakeEndpoint<Peer> south = rig.emitter("south.worker2");

  @Test
  void onlyTheFencedEpochCountsAndAStaleOrderKeepsItsId() {
    submit(north, 0, idle(1));
    fence(north, 5);
    submit(north, 4, idle(1));
    submit(north, 6, idle(1));
    fence(north, 4);
    fence(north, 5);
    submit(north, 5, idle(1));

    assertThat(brief(rig.allReports()))
        .containsExactly("FENCED 0 0", "FENCED 0 0", "ACCEPTED 1 100");
    assertThat(rig.seen)
        .containsExactly(
            "north order 1 stale-epoch",
            "north fence 5 accepted",
            "north order 1 stale-epoch",
            "north order 1 stale-epoch",
            "north fence 4 stale-epoch",
            "north fence 5 accepted",
            "north order 1 accepted");
  }

  @Test
  void onlyAFenceThatTakesEffectIsToldTheLastOrderTaken() {
    fence(north, 5);
    submit(north, 5, idle(3));
    rig.runMs(100);
    fence(south, 6);
    rig.runMs(100);
    submit(north, 5, idle(4));
    rig.runMs(100);
    fence(south, 4);
    fence(south, 7);
    rig.allReports();

    assertThat(south.agent().messages(VenueMessage.CODEC, VenueMessage.LastTaken.class))
        .extracting(answer -> answer.epoch() + ": " + answer.id())
        .containsExactly("6: " + idle(3).id, "7: " + idle(3).id);
  }

  @Test
  void aLateOrderAndItsLegAreRecordedAndOnlyTheirSenderIsTold() {
    fence(north, 5);
    submit(north, 5, leg(1, false, 1));
    submit(north, 5, leg(2, true, Order.NEVER_EXPIRES));
    submit(north, 5, leg(3, false, Order.NEVER_EXPIRES));
    submit(north, 5, leg(4, true, 1));

    assertThat(brief(rig.allReports()))
        .containsExactly("FENCED 0 0", "ACCEPTED 3 100", "ACCEPTED 4 100");
    assertThat(rig.seen).contains("north order 1 too-late", "north order 2 too-late");
    assertThat(north.agent().messages(VenueMessage.CODEC, VenueMessage.TooLate.class))
        .containsExactly(new VenueMessage.TooLate(0, 5, 1));
  }

  @Test
  void pullingQuotesSparesEveryLeg() {
    long age = Order.NEVER_EXPIRES - 1;
    fence(north, 5);
    submit(north, 5, leg(1, false, age));
    submit(north, 5, leg(2, false, age));
    submit(north, 5, leg(3, true, age));
    byte[] pull = VenueMessage.CODEC.toBytes(new VenueMessage.CancelAll(0, CancelScope.QUOTES));
    north.call(peer -> peer.send(pull));

    assertThat(brief(rig.allReports())).endsWith("ACCEPTED 3 100", "CANCELLED 1 0");
  }

  private static Order leg(long id, boolean linked, long maxAgeNs) {
    Order order = idle(id);
    order.linked = linked;
    order.maxAgeNs = maxAgeNs;
    return order;
  }

  @Test
  void aResendIsRecordedButNotReportedAndTheEpochIsCheckedFirst() {
    fence(north, 5);
    submit(north, 5, idle(1));
    submit(north, 5, order(2, Side.BUY, 0, 1));
    submit(north, 5, idle(1));
    submit(north, 5, idle(2));
    submit(north, 4, idle(1));

    assertThat(brief(rig.allReports()))
        .containsExactly("FENCED 0 0", "ACCEPTED 1 100", "REJECTED 2 0");
    assertThat(rig.seen)
        .endsWith(
            "north order 1 duplicate", "north order 2 duplicate", "north order 1 stale-epoch");
  }

  @Test
  void oldIdsAreLookedUpOnDiskWithoutReorderingWhatFollows() {
    fence(north, 5);
    for (int id = 2; id <= 10_000; id += 2) {
      submit(north, 5, idle(id));
    }
    rig.runMs(500);
    submit(north, 5, idle(2));
    submit(north, 5, idle(3));
    submit(north, 5, idle(3));
    submit(north, 5, idle(10_001));
    fence(north, 6);
    submit(north, 5, idle(10_002));
    rig.runMs(50);

    assertThat(rig.seen)
        .endsWith(
            "north order 2 duplicate",
            "north order 3 accepted",
            "north order 3 duplicate",
            "north order 10001 accepted",
            "north fence 6 accepted",
            "north order 10002 stale-epoch");
  }

  @Test
  void fencedStandsBehindTheAnswerToAnOrderThatIsBeingLookedUp() {
    fence(north, 5);
    for (int id = 2; id <= 10_000; id += 2) {
      submit(north, 5, idle(id));
    }
    rig.runMs(500);
    submit(north, 5, idle(3));
    fence(north, 6);
    rig.runMs(50);

    List<String> reports = brief(rig.allReports());
    assertThat(reports.subList(reports.size() - 2, reports.size()))
        .containsExactly("ACCEPTED 3 100", "FENCED 0 0");
  }

  @Test
  void h8AnOldOrderThatArrivesAfterTheFenceNeverTrades() {
    rig.open();
    fence(north, 5);
    rig.runMs(50);
    rig.world.network().cut("north.worker1", Names.EXCHANGE);
    submit(north, 5, order(1, Side.BUY, 10, Ticks.MAX_PRICE));
    fence(south, 9);
    rig.runMs(50);
    rig.world.network().healAll();

    assertThat(brief(rig.allReports())).containsExactly("FENCED 0 0", "FENCED 0 0");
    assertThat(rig.seen).endsWith("south fence 9 accepted", "north order 1 stale-epoch");
    assertThat(rig.status().positions()).isEmpty();
  }

  @Test
  void h9BytesHeldOnAnOldLinkCannotLowerTheEpochOrJumpTheQueue() {
    rig.runMs(5);
    rig.world.network().cut("north.worker1", Names.EXCHANGE);
    fence(north, 5);
    submit(north, 5, idle(1));
    fence(south, 9);
    submit(south, 9, idle(1));
    submit(south, 9, idle(2));
    rig.runMs(3000);
    rig.world.network().healAll();
    rig.runMs(10);
    submit(south, 9, idle(3));

    assertThat(brief(rig.allReports()))
        .containsExactly("FENCED 0 0", "ACCEPTED 1 100", "ACCEPTED 2 100", "ACCEPTED 3 100");
    assertThat(rig.seen).contains("north fence 5 stale-epoch", "north order 1 stale-epoch");
    assertThat(north.agent().closes).isZero();
  }

  @Test
  void h17AnswersThatNobodyHeardStandBeforeTheNextFenced() {
    Rig slow = new Rig(1, config(MarketConfig.steady(1, 10), SECOND, 300 * MS, 0));
    Peer reader = slow.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
    FakeEndpoint<Peer> first = slow.emitter("north.worker1");
    FakeEndpoint<Peer> second = slow.emitter("south.worker1");
    fence(first, 5);
    submit(first, 5, idle(1));
    slow.runMs(100);
    first.node().crashSilently();
    fence(second, 9);
    slow.runMs(195);
    assertThat(brief(reader.reports())).containsExactly("FENCED 0 0");

    slow.runMs(10);
    assertThat(brief(reader.reports()))
        .containsExactly("FENCED 0 0", "ACCEPTED 1 100", "FENCED 0 0");
  }

  @Test
  void nothingIsPublishedBeforeItIsSyncedButPingsAreEchoed() {
    Peer reader = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
    rig.node.stallDisk(true);
    fence(north, 5);
    north.call(peer -> peer.send(VenueMessage.CODEC.toBytes(new VenueMessage.Ping(42))));
    rig.runMs(2000);
    assertThat(reader.reports()).isEmpty();
    assertThat(rig.seen).isEmpty();
    assertThat(north.agent().messages(VenueMessage.CODEC, VenueMessage.Echo.class))
        .extracting(VenueMessage.Echo::sentNs)
        .containsExactly(42L);

    rig.node.stallDisk(false);
    rig.runMs(20);
    assertThat(brief(reader.reports())).containsExactly("FENCED 0 0");
  }
}
