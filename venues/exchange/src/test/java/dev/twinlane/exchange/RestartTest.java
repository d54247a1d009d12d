package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.JOURNAL;
import static dev.twinlane.exchange.Rig.MIRROR;
import static dev.twinlane.exchange.Rig.MS;
import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.amend;
import static dev.twinlane.exchange.Rig.brief;
import static dev.twinlane.exchange.Rig.config;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.order;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.exchange.journal.Event;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.fakes.World;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
  private final Rig rig = Rig.plain();
  private final FakeEndpoint<Peer> north = rig.emitter("north.worker1");

  /** Leaves a position, two resting orders and epoch 7, and returns a data disk from halfway. */
  private FakeVolume trade() {
    rig.open();
    fence(north, 5);
    rig.runMs(100);
    submit(north, 5, order(1, Side.BUY, 10, Ticks.MAX_PRICE));
    submit(north, 5, idle(2));
    rig.runMs(100);
    FakeVolume older = rig.node.data().copy();
    fence(north, 7);
    submit(north, 7, idle(3));
    rig.runMs(500);
    return older;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill",
        "reboot",
        "wipe",
        "rollback",
        "corrupt",
        "unreadable",
        "no archive",
        "both hit"
      })
  void itComesBackWholeAndMendsTheOtherCopy(String fault) {
    FakeVolume older = trade();
    Status before = rig.status();
    List<String> reports = brief(rig.allReports());
    rig.node.crash();
    switch (fault) {
      case "reboot" -> {
        rig.node.restart();
        rig.node.powerLoss();
      }
      case "wipe" -> rig.node.data().wipe();
      case "rollback" -> rig.node.data().restore(older);
      case "corrupt" -> flip(rig.exchange.disk(), 0, 3, 4);
      case "unreadable" -> rig.exchange.disk().makeUnreadable(JOURNAL + ".0", 0);
      case "no archive" -> rig.node.archive().wipe();
      case "both hit" -> {
        flip(rig.exchange.disk(), 0, 4);
        flip(rig.exchange.archive(), 1, 5);
      }
      default -> {}
    }
    rig.node.restart();
    // Only a copy that was mended can carry it through the loss of the other.
    rig.node.crash();
    (fault.equals("no archive") ? rig.node.data() : rig.node.archive()).wipe();
    rig.node.restart();

    Status after = rig.status();
    assertThat(after.source()).isEqualTo(before.source());
    assertThat(after.openTimeNs())
        .isEqualTo(rig.open().openTimeNs())
        .isEqualTo(before.openTimeNs());
    assertThat(after.positions()).isEqualTo(before.positions()).hasSize(1);
    assertThat(brief(rig.allReports())).isEqualTo(reports);
    submit(north, 5, idle(4));
    submit(north, 7, idle(2));
    submit(north, 7, amend(Order.Kind.CANCEL, 4, 3, 0, 0));
    rig.runMs(50);
    assertThat(rig.seen)
        .endsWith("north order 4 stale-epoch", "north order 2 duplicate", "north order 4 accepted");
    assertThat(rig.status().restingOrders()).isEqualTo(1);
    assertThat(rig.node.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostHistoryMeansANewSource(boolean wiped) {
    trade();
    Status before = rig.status();
    rig.node.crash();
    if (wiped) {
      rig.node.data().wipe();
      rig.node.archive().wipe();
    } else {
      flip(rig.exchange.disk(), 4);
      flip(rig.exchange.archive(), 4);
    }
    rig.node.restart();

    Status after = rig.status();
    assertThat(after.source()).isNotEqualTo(before.source());
    assertThat(after.nextReportSequence()).isZero();
    assertThat(rig.node.alarms()).hasSize(wiped ? 0 : 1);
  }

  @Test
  void damageWhileRunningIsReadAroundFromTheOtherCopy() {
    trade();
    rig.runMs(5000);
    List<String> reports = brief(rig.allReports());
    flip(rig.exchange.archive(), 3, 4, 5, 6);

    assertThat(brief(rig.allReports())).isEqualTo(reports).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -300, 0, 300, 3_600_000})
  void theClockKeepsTimeAcrossAJumpOfTheWallClockAndARestart(long jumpMs) {
    for (boolean corrected : new boolean[] {false, true}) {
      long offsetNs = rig.status().timeNs() - rig.world.nowNs();
      rig.node.jumpWallClock(jumpMs * 10);
      rig.runMs(500);
      rig.node.crash();
      rig.node.jumpWallClock(corrected ? -jumpMs * 10 : 0);
      rig.runMs(100);
      rig.node.restart();

      assertThat(rig.status().timeNs() - rig.world.nowNs() - offsetNs).isBetween(-3 * MS, 3 * MS);
    }
  }

  @Test
  void theClockNeverGoesBackEvenIfTheWallClockDoesUnseen() {
    Peer reader = rig.subscribe(StreamMessage.FEED, 0, 0).agent();
    rig.node.stallDisk(true);
    rig.runMs(3000);
    rig.node.crash();
    rig.node.stallDisk(false);
    rig.node.jumpWallClock(-60_000);
    rig.node.restart();
    rig.runMs(1500);

    assertThat(reader.closes).isEqualTo(1);
    assertThat(reader.connected()).isTrue();
    assertThat(reader.messages(StreamMessage.CODEC, StreamMessage.Heartbeat.class))
        .extracting(StreamMessage.Heartbeat::timeNs)
        .isSorted();
  }

  @Test
  void theDataDiskHoldsOnePieceAndBothCopiesStayWhole() {
    FakeVolume older = trade();
    rig.runMs(30_000);
    Status before = rig.status();
    List<String> reports = brief(rig.allReports());
    assertThat(rig.exchange.disk().list()).hasSize(1).doesNotContain(JOURNAL + ".0");

    rig.node.crash();
    rig.node.data().restore(older);
    rig.node.restart();
    rig.node.crash();
    rig.exchange.archive().deleteAll(MIRROR);
    rig.node.restart();

    assertThat(rig.status().source()).isEqualTo(before.source());
    assertThat(rig.status().positions()).isEqualTo(before.positions());
    assertThat(brief(rig.allReports())).isEqualTo(reports);
    assertThat(rig.exchange.disk().list()).hasSize(1);
    assertThat(rig.node.alarms()).isEmpty();
  }

  @Test
  void losingTheArchiveOnceItHoldsBothCopiesRaisesAnAlarm() {
    trade();
    rig.runMs(30_000);
    Status before = rig.status();
    rig.node.crash();
    rig.node.archive().wipe();
    rig.node.restart();

    assertThat(rig.status().source()).isNotEqualTo(before.source());
    assertThat(rig.node.alarms()).hasSize(1);
  }

  @Test
  void aFailedSyncOfTheDataDiskStopsTheExchangeAndPublishesNothing() {
    Peer reader = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
    rig.node.data().failSyncs(true);
    fence(north, 5);
    rig.runMs(100);

    assertThat(rig.node.up()).isFalse();
    assertThat(reader.reports()).isEmpty();
  }

  @Test
  void aJournalOfAnotherMarketIsRefused() {
    World world = new World(1);
    world.tolerateFailures();
    int[] symbols = {3};
    var node =
        world
            .start(
                Names.EXCHANGE,
                env ->
                    new Exchange(env, config(MarketConfig.steady(symbols[0]--, 9), SECOND, 0, 0)))
            .node();
    node.restart();

    assertThat(node.failure().orElseThrow())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("another market");
  }

  private static void flip(FakeDisk disk, int... entries) {
    for (int entry : entries) {
      disk.flipBit(
          disk.exists(MIRROR + ".0") ? MIRROR + ".0" : JOURNAL + ".0", entry * Event.BYTES + 70, 2);
    }
  }
}
