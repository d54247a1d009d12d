package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Denial;
import dev.twinlane.engine.TickRation;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.sim.check.HaltCheck;
import dev.twinlane.sim.check.LogCheck;
import dev.twinlane.sim.check.ReplicaCheck;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The checks that watch a whole cluster are each shown a breach just beyond what they allow. */
class PlantedBreachesTest {
  private final Script script = new Script(Setting.northTrades(1));
  private final LogCheck lane = script.stage.checks.lane(0);

  /** The check is told of the cut but not of its end, so to it the lease is never over. */
  @Test
  void orderWithinATenthOfALeaseAfterItsEndIsCaught() {
    long cutNs = script.nowNs();
    script.network.cut(NORTH_WORKER, NORTH_LOG);
    script.stage.checks.emitters().review();
    script.network.heal(NORTH_WORKER, NORTH_LOG);

    assertThatThrownBy(() -> script.world.runFor(1000 * MILLISECOND_NS))
        .hasMessageContaining("though cut off for");
    assertThat(script.nowNs() - cutNs).isLessThan(script.stage.checks.facts().leaseNs(0) * 11 / 10);
  }

  @Test
  void oneAilingArchiveDoesNotExcuseWhatTheOtherLacks() throws IOException {
    script.runMs(4000);
    lane.onArchiveAils(Site.NORTH);
    deleteArchivedLog(NORTH_LOG);
    lane.readBack(script.world);

    deleteArchivedLog(SOUTH_LOG);
    assertThatThrownBy(() -> lane.readBack(script.world))
        .hasMessageContaining("no directory has a sound copy of log position 1");
  }

  @Test
  void lossAtTheOtherSiteExcusesOnlyWhatCameBeforeIt() throws IOException {
    script.runMs(4000);
    lane.onArchiveAils(Site.NORTH);
    lane.onLoss(Site.SOUTH, true);
    deleteArchivedLog(NORTH_LOG, SOUTH_LOG);
    lane.readBack(script.world);

    script.runMs(3000);
    deleteArchivedLog(NORTH_LOG, SOUTH_LOG);
    assertThatThrownBy(() -> lane.readBack(script.world)).hasMessageContaining("no directory");
  }

  @Test
  void journalWhoseCopiesDifferIsCaught() {
    script.runMs(1000);
    FakeEndpoint<?> exchange = script.firstLane(Names.EXCHANGE);
    exchange.archive().flipBit("exchange.mirror.0", 0, 0);

    assertThatThrownBy(script::finish).hasMessageContaining("the journal's two copies differ");
  }

  @Test
  void journalThatKeepsOneCopyIsCaught() {
    script.node(Names.EXCHANGE).archive().setReadOnly(true);
    script.runMs(1000);

    assertThatThrownBy(script::finish).hasMessageContaining("its journal has one copy");
  }

  /** The worker is said to have confirmed a halt that it never got. */
  @Test
  void harmToAnotherFileDoesNotExcuseALostHalt() {
    Entry.Halt halt = new Entry.Halt(1, Entry.Halt.ALL, false, "ann", "");
    FakeEndpoint<?> worker = script.firstLane(NORTH_WORKER);
    HaltCheck halts = script.stage.checks.facts().halts();
    halts.given(0, halt);
    halts.confirmed(worker.name(), worker.disk(), halt);
    worker.disk().sizes().entrySet().stream()
        .filter(file -> file.getValue() > 0)
        .forEach(file -> worker.disk().flipBit(file.getKey(), 0, 0));

    assertThat(halts.isKept(halt)).isTrue();
    assertThatThrownBy(() -> script.runMs(1000))
        .hasMessageContaining("halt: north.worker1/0 sends");
  }

  @Test
  void lowDiskOfTheTradingSiteLetsTradingPass() {
    passTradingAfterAlarm(site -> site, true);
    assertThat(script.tap.sentSince(script.nowNs() - 1000 * MILLISECOND_NS)).isNotEmpty();
  }

  @Test
  void lowDiskOfTheOtherSiteExcusesNoSecondTrader() {
    assertThatThrownBy(() -> passTradingAfterAlarm(Site::other, true))
        .hasMessageContaining("both sites trade");
  }

  @Test
  void falseAlarmOfALowDiskExcusesNoSecondTrader() {
    assertThatThrownBy(() -> passTradingAfterAlarm(site -> site, false))
        .hasMessageContaining("both sites trade");
  }

  @Test
  void replicaThatCallsItselfDamagedIsCaught() {
    ReplicaCheck replicas = script.stage.checks.replicas();
    String endpoint = script.firstLane(NORTH_WORKER).name();
    assertThat(replicas.damage(endpoint, 0, new SplittableRandom(1))).isTrue();
    replicas.running(endpoint, 0).orElseThrow().memory().scan();
    script.runMs(3000);

    replicas.running(endpoint, 0).orElseThrow().memory().distrust("a whim");
    assertThatThrownBy(() -> script.runMs(3000))
        .hasMessageContaining("nothing was planted there: a whim");
  }

  @Test
  void runawayIsNotExcusedOnItsEmittersWordAlone() {
    ReplicaStatus emitter = replica(100, true, true);

    assertThat(OrderFlow.isLatchedOff(List.of(emitter, replica(99, false, true)), true)).isTrue();
    assertThat(OrderFlow.isLatchedOff(List.of(emitter, replica(9, false, false)), false)).isTrue();
    assertThat(OrderFlow.isLatchedOff(List.of(emitter, replica(99, false, false)), true)).isFalse();
    assertThat(OrderFlow.isLatchedOff(List.of(emitter, replica(100, false, false)), false))
        .isFalse();
    assertThat(OrderFlow.isLatchedOff(List.of(replica(100, false, true)), true)).isFalse();
  }

  @Test
  void onlyAGroupsFreshDenialAtTheEmitterExcusesALackOfOrders() {
    Denials byGroup = new Denials(1, Denial.GROUP_POSITION, 50, false);
    Denials other = new Denials(1, Denial.NONE, 50, false);

    assertThat(OrderFlow.isDeniedByAGroupSince(List.of(replica(1, true, byGroup)), 50)).isTrue();
    assertThat(OrderFlow.isDeniedByAGroupSince(List.of(replica(1, true, byGroup)), 51)).isFalse();
    assertThat(OrderFlow.isDeniedByAGroupSince(List.of(replica(1, false, byGroup)), 50)).isFalse();
    assertThat(OrderFlow.isDeniedByAGroupSince(List.of(replica(1, true, other)), 50)).isFalse();
  }

  private static ReplicaStatus replica(long position, boolean emitting, boolean runaway) {
    return replica(position, emitting, new Denials(1, Denial.NONE, 0, runaway));
  }

  private static ReplicaStatus replica(long position, boolean emitting, Denials denials) {
    return new ReplicaStatus(
        0,
        position,
        0,
        0,
        0,
        0,
        emitting,
        false,
        0,
        "",
        Map.of(),
        denials,
        "",
        TickRation.Summary.NONE,
        0);
  }

  /** In a settled split, the checks hear an alarm, but not of the cut that moves the trading. */
  private void passTradingAfterAlarm(UnaryOperator<Site> alarmed, boolean low) {
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(2000);
    Site trader = script.tap.sent.get(script.tap.sent.size() - 1).site();
    script.network.cut(Names.logNode(trader), Names.WITNESS);
    script.world.runFor(100 * MILLISECOND_NS);

    FakeEndpoint<?> member = script.firstLane(Names.logNode(alarmed.apply(trader)));
    FakeVolume disk = member.node().data();
    disk.setForeignBytes(low ? disk.space().freeBytes() : 0);
    script.stage.checks.onMessage(member.name(), true, "its data disk has only 0 MB free");
    disk.setForeignBytes(0);
    script.world.runFor(2000 * MILLISECOND_NS);
  }

  private void deleteArchivedLog(String... nodes) throws IOException {
    for (String node : nodes) {
      FakeDisk archive = script.firstLane(node).archive();
      for (String name : archive.sizes().keySet()) {
        if (name.endsWith(".archive1")) {
          archive.delete(name);
        }
      }
    }
  }
}
