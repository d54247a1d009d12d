package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Report;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clocks that stand still while a machine is suspended, that jump, or that are wrong at boot. */
class StandingClockTest {
  private static final long SUSPENDED_MS = 3_000;

  private final Script script = new Script(Setting.northTrades(1));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loneWorkerCancelsWhatGrewStaleMeanwhile(boolean wallClockStandsToo) {
    script.powerOff(SUSPENDED_MS + 500, SOUTH_WORKER);
    script.runMs(200);
    suspend(wallClockStandsToo);
    script.runMs(SUSPENDED_MS + 300);

    assertThat(script.tap.reports(Report.Type.CANCELLED_UNSENT)).isNotEmpty();
    script.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseDoesNotOutlastTheTakeover(boolean wallClockStandsToo) {
    long suspendedNs = script.nowNs();
    suspend(wallClockStandsToo);
    script.runMs(SUSPENDED_MS + 20);

    assertThat(script.tap.sentSince(suspendedNs + 1))
        .isNotEmpty()
        .allMatch(seen -> seen.site() == Site.SOUTH);
    script.finish();
  }

  @Test
  @ExpectedToFail(
      value = "K107: with both clocks standing and only old data, nothing shows the suspension",
      withExceptions = KnownBug.class)
  void workerThatWakesToOldDataAloneSendsNothingStale() {
    script.powerOff(SUSPENDED_MS + 500, SOUTH_WORKER);
    script.runMs(200);
    script.node(NORTH_WORKER).pause();
    script.runMs(30);
    Stream.of(NORTH_LOG, SOUTH_LOG, Names.EXCHANGE)
        .forEach(
            from ->
                script.network.hiccup(from, NORTH_WORKER, (SUSPENDED_MS + 100) * MILLISECOND_NS));
    suspend(true);

    KnownBug.shows("P7: north.worker1", () -> script.runMs(SUSPENDED_MS + 50));
  }

  @Test
  void wallClockThatJumpsCostsNoIntent() {
    script.node(NORTH_WORKER).jumpWallClock(3_600_000);
    script.runMs(1_000);

    assertThat(script.tap.reports(Report.Type.CANCELLED_UNSENT)).isEmpty();
    assertThat(script.tap.sent).allMatch(seen -> seen.site() == Site.NORTH);
  }

  @ParameterizedTest
  @ValueSource(longs = {-300, 300})
  void clusterThatBootsWithWrongClocksTradesBeforeAndAfterTheyAreSet(long days) {
    String[] nodes = {NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER, Names.WITNESS};
    script.powerOff(200, nodes);
    for (int i = 0; i < nodes.length; i++) {
      script.node(nodes[i]).jumpWallClock(DAYS.toMillis(days + i));
    }
    script.runMs(200);
    script.awaitHealth();
    script.awaitTradingFrom(Site.NORTH);
    script.runMs(500);
    int cancelled = script.tap.reports(Report.Type.CANCELLED_UNSENT).size();

    for (int i = 0; i < nodes.length; i++) {
      script.node(nodes[i]).jumpWallClock(-DAYS.toMillis(days + i));
    }
    script.finish();

    assertThat(script.tap.reports(Report.Type.CANCELLED_UNSENT)).hasSize(cancelled);
  }

  private void suspend(boolean wallClockStandsToo) {
    script.node(NORTH_WORKER).suspendFor(SUSPENDED_MS * MILLISECOND_NS);
    script.node(NORTH_WORKER).jumpWallClock(wallClockStandsToo ? -SUSPENDED_MS : 0);
  }
}
