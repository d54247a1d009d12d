package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static dev.twinlane.sim.SmallDisks.DISK_BYTES;
import static dev.twinlane.sim.SmallDisks.LOGS;
import static dev.twinlane.sim.SmallDisks.fillArchives;
import static dev.twinlane.sim.SmallDisks.onSmallDisks;
import static dev.twinlane.sim.SmallDisks.ordersIn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.Names;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While both archives are full, the audit trail fills the data disks. None of it is given up. */
class TrailRoomScriptsTest {
  @Seeds
  void tradingWaitsForRoomAndThenResumesWithAWholeRecord(long seed) throws IOException {
    Script script = withFullArchives(seed, 600);
    long fullNs = script.nowNs();
    while (ordersIn(script, 2000) > 0) {
      assertThat(script.health().alerts()).extracting(Alert::name).contains(AlertKind.ARCHIVE_FULL);
    }
    assertThat(script.tap.sentSince(fullNs).size()).isGreaterThan((int) DISK_BYTES / 32);
    script.runMs(10_000);
    List<Alert> alerts = script.health().alerts();
    assertThat(alerts)
        .extracting(Alert::name)
        .contains(AlertKind.DISK_FULL, AlertKind.ARCHIVE_FULL)
        .doesNotContain(AlertKind.LOG_IRREPLACEABLE);
    assertThat(alerts).noneMatch(alert -> alert.text().matches(".*room for [1-9].*"));

    LOGS.forEach(log -> script.node(log).archive().setCapacityBytes(1L << 30));
    script.awaitHealth();
    script.world.after(
        5 * SECOND_NS,
        () -> script.stage.operator.askExchange(new ExchangeControl.Close(1), status -> {}));
    script.finish();
    script.runMs(5000);
    assertThat(script.count("stopped by its disk")).isZero();
    for (String log : LOGS) {
      SecondCopyScriptsTest.assertWhole(script, log);
    }
  }

  @Test
  void fullArchivesPauseTradingOnlyOnceTheTrailHasFilledTheDataDisks() {
    Script script = withFullArchives(1, 600);
    script.runMs(30_000);
    assertThat(ordersIn(script, 2000)).isGreaterThan(100);
    // Near the end, each segment that is dropped makes room for a few more ticks.
    while (ordersIn(script, 60_000) > 0) {
      assertThat(script.nowNs()).isLessThan(500 * SECOND_NS);
    }
    long ticks = script.lane(SOUTH_LOG).ticks();
    script.runMs(2000);
    assertThat(script.lane(SOUTH_LOG).ticks()).isEqualTo(ticks);

    LOGS.forEach(log -> script.node(log).archive().setCapacityBytes(1L << 30));
    script.awaitHealth();
    assertThat(ordersIn(script, 2000)).isGreaterThan(100);
  }

  @Test
  void outcomesThatComeSegmentsLaterKeepTheirCauses() throws IOException {
    assertThat(causesLostIfOrdersWait(script -> script.runMs(1500))).isEmpty();
  }

  @Test
  void outcomesThatComeAfterTheirSegmentWasDroppedKeepTheirCauses() throws IOException {
    assertThat(causesLostIfOrdersWait(script -> script.runMs(12_000))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {SOUTH_LOG, SOUTH_WORKER})
  void causesOfWaitingIntentsOutlastRestarts(String node) throws IOException {
    Consumer<Script> restarts =
        script -> {
          for (int i = 0; i < 4; i++) {
            script.runMs(3000);
            script.powerOff(100, node);
          }
        };
    assertThat(causesLostIfOrdersWait(restarts)).isEmpty();
  }

  @Test
  void causesOfWaitingIntentsOutlastSegmentsThatExpireEarly() throws IOException {
    Consumer<Script> withLittleRoom =
        script -> {
          LOGS.stream()
              .map(log -> script.node(log).archive())
              .forEach(archive -> archive.setCapacityBytes(archive.usedBytes() + (1 << 20)));
          script.runMs(16_000);
        };
    assertThat(causesLostIfOrdersWait(withLittleRoom)).isEmpty();
  }

  @Test
  void siteWhoseArchiveWasFullGetsTheCausesThatReplayFindsLater() throws IOException {
    Script script = afterSouthHadNoRoomForUnreplayedLog();
    script.awaitHealth();
    script.runMs(5000);

    assertThat(SecondCopyScriptsTest.ifLost(script, NORTH_LOG)).isEmpty();
    assertThat(lostCauses(script, SOUTH_LOG, cancelledUnsent(script))).isEmpty();
  }

  @Test
  void causesThatCannotBeCompletedAreCopiedAsTheyAre() throws IOException {
    Script script = afterSouthHadNoRoomForUnreplayedLog();
    script.node(NORTH_LOG).crash();
    script.node(NORTH_LOG).data().wipe();
    script.node(NORTH_LOG).archive().wipe();
    script.runMs(10_000);

    List<Order> answered =
        script.tap.reports(Report.Type.ACCEPTED).stream().map(at -> at.report().order).toList();
    // Trading goes on, so the last order's cause may still be on its way to North.
    assertThat(lostCauses(script, NORTH_LOG, answered))
        .isSubsetOf(answered.get(answered.size() - 1).id);
    script.runMs(100);
    assertThat(lostCauses(script, NORTH_LOG, answered)).isEmpty();
  }

  /**
   * North's copies of snapshots free log whose causes are named in entries that it has yet to get.
   */
  @Test
  void siteThatIsBehindIsToldWhichCausesToKeep() throws IOException {
    Script script = withFullArchives(2, 40);
    SmallDisks.addRoomForCopies(script, NORTH_LOG);
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    script.runMs(1000);
    script.node(NORTH_LOG).pauseFor(20 * SECOND_NS);
    script.powerOff(10_000, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(20_000);
    script.finish();
    LOGS.forEach(log -> script.node(log).archive().setCapacityBytes(1L << 30));
    script.runMs(5000);

    List<Order> unsent = cancelledUnsent(script);
    for (String log : LOGS) {
      assertThat(lostCauses(script, log, unsent)).as(log).isEmpty();
    }
  }

  /** No worker runs for 20 s, and they are about to return. South's archive was full meanwhile. */
  private static Script afterSouthHadNoRoomForUnreplayedLog() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 60 * SECOND_NS;
    Script script = onSmallDisks(setting);
    script.node(NORTH_LOG).data().setCapacityBytes(1L << 30);
    SmallDisks.fill(script.node(SOUTH_LOG).archive());
    script.powerOff(22_000, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(20_000);
    script.node(SOUTH_LOG).archive().setCapacityBytes(1L << 30);
    return script;
  }

  private static List<Order> cancelledUnsent(Script script) throws IOException {
    return RecoveryScriptsTest.reports(trail(script, NORTH_LOG), Report.Type.CANCELLED_UNSENT);
  }

  private static Trail trail(Script script, String log) {
    FakeEndpoint<?> lane = script.firstLane(log);
    return new StoredTrail(List.of(lane.disk(), lane.archive()), 7, 0);
  }

  private static List<Long> lostCauses(Script script, String log, List<Order> orders)
      throws IOException {
    assertThat(orders).hasSizeGreaterThanOrEqualTo(20);
    Trail trail = trail(script, log);
    List<Long> lost = new ArrayList<>();
    for (Order order : orders) {
      if (trail.about(order.strategy, order.id).cause().isEmpty()) {
        lost.add(order.id);
      }
    }
    return lost;
  }

  /** Returns those of the orders that waited longest whose causes a site cannot give. */
  private static List<Long> causesLostIfOrdersWait(Consumer<Script> meanwhile) throws IOException {
    Script script = withFullArchives(1, 30);
    script.runMs(3000);
    List.of(NORTH_WORKER, SOUTH_WORKER)
        .forEach(worker -> script.network.cut(worker, Names.EXCHANGE));
    meanwhile.accept(script);
    script.network.healAll();
    script.runMs(8000);
    LOGS.forEach(log -> script.node(log).archive().setCapacityBytes(1L << 30));
    script.runMs(3000);

    List<Order> longest =
        script.tap.reports(Report.Type.ACCEPTED).stream()
            .map(Tap.Heard::report)
            .sorted(Comparator.comparingLong(report -> report.order.causeTimeNs - report.timeNs))
            .limit(20)
            .map(report -> report.order)
            .toList();
    List<Long> lost = new ArrayList<>();
    for (String log : LOGS) {
      lost.addAll(lostCauses(script, log, longest));
    }
    return lost;
  }

  private static Script withFullArchives(long seed, long marketSeconds) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = marketSeconds * SECOND_NS;
    Script script = onSmallDisks(setting);
    fillArchives(script);
    return script;
  }
}
