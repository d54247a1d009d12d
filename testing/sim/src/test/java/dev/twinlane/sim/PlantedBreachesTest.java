package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.HaltCheck;
import dev.twinlane.sim.check.LogCheck;
import dev.twinlane.wire.Entry;
import java.io.IOException;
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
