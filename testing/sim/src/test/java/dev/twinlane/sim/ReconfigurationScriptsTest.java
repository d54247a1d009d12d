package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster takes new settings or lanes node by node, while it trades. */
class ReconfigurationScriptsTest {
  @ParameterizedTest(name = "seed {0}, FIX {1}, faults {2}")
  @CsvSource({
    "1, false, false",
    "2, true, false",
    "3, false, true",
    "4, false, true",
    "5, true, true"
  })
  void timeoutSegmentsAndLeadersChangeAndChangeBack(long seed, boolean fix, boolean faults) {
    Setting setting = Setting.longDay(seed, fix);
    Topology first = setting.founding();
    Script script = new Script(setting);
    Rolling rolling = new Rolling(script, first, faults);
    setting.timeoutMs *= 2;
    setting.segmentBytes *= 8;
    setting.leaders = setting.leaders.stream().map(Site::other).toList();
    for (Topology topology : List.of(setting.founding(), first)) {
      rolling.restart(Rolling.ALL, node -> script.stage.cluster.configure(node, topology));
    }
    if (!faults) {
      rolling.assertUnnoticed();
    }
    rolling.finish();
  }

  /** The simulator's checks fail if North sends after South's grant. */
  @Seeds
  void leaderWithAShortTimeoutWaitsOutTheLeasesOfOneWithALongTimeout(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.timeoutMs = 1000;
    setting.marketNs *= 30;
    setting.sitesAlike = true;
    setting.namesLeader = false;
    Script script = new Script(setting);
    Rolling rolling = new Rolling(script, setting.founding(), false);
    setting.leaders = List.of(Site.NORTH);
    rolling.restart(
        List.of(NORTH_LOG), node -> script.stage.cluster.configure(node, setting.founding()));
    setting.timeoutMs = 300;
    rolling.restart(
        List.of(SOUTH_WORKER, SOUTH_LOG),
        node -> script.stage.cluster.configure(node, setting.founding()));
    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.lane(NORTH_LOG).member().role()).isEqualTo("leader");

    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.network.cut(NORTH_LOG, Names.WITNESS);
    long cutNs = script.nowNs();
    long grants = script.count("grant");
    script.runUntil(() -> script.count("grant") > grants);
    // North's last lease began at most a quarter of its length before the cut.
    assertThat(script.nowNs() - cutNs).as("the wait for North's leases").isGreaterThan(750_000_000);
  }

  @ParameterizedTest(name = "seed {0}, FIX {1}, faults {2}")
  @CsvSource({
    "1, false, false",
    "2, true, false",
    "3, false, true",
    "4, false, true",
    "5, true, true"
  })
  void laneIsAddedInTheMiddleOfADayAndTrades(long seed, boolean fix, boolean faults) {
    Setting setting = Setting.longDay(seed, fix);
    setting.leaders = Topology.crossedLanes(4);
    setting.lanesToAdd = 1;
    setting.leftOut = 1;
    setting.feedKeptNs = 2_000_000_000;
    Script script = new Script(setting);
    script.runMs(3000);
    Rolling rolling = new Rolling(script, setting.founding(), faults);
    rolling.restart(
        Rolling.ALL, node -> script.stage.cluster.configure(node, script.stage.plan.topology()));
    script.runUntil(script.stage::calm);
    script.awaitHealth();
    script.runMs(500);

    Deployment newcomer = script.stage.plan.deployments().get(3);
    script.stage.operator.deploy(newcomer, Strategies.jar(), () -> {});
    script.tap.strikeAt(
        frame -> frame.isOrder() && Names.laneOf(frame.route().from()) == newcomer.lane(),
        frame -> {});
    if (!faults) {
      rolling.assertUnnoticed();
    }
    rolling.finish();
  }
}
