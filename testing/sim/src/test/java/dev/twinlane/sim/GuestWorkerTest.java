package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Health;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker whose log node is down reads from the other site's. */
class GuestWorkerTest {
  private static final String GUEST_ORDER = "order sent by a guest of the other site's log node";

  private Script script = new Script(setting());

  private static Setting setting() {
    Setting setting = new Setting(1);
    setting.timeoutMs = 40;
    setting.sitesAlike = true;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.marketNs = 12 * SECOND_NS;
    return setting;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tradesForItsDeadTwinAndGoesBack(boolean onlyPaused) {
    script.powerOff(6000, NORTH_WORKER);
    if (onlyPaused) {
      script.node(SOUTH_LOG).pauseFor(2 * SECOND_NS);
    } else {
      script.powerOff(2000, SOUTH_LOG);
    }
    script.runMs(4500);
    long asGuest = script.count(GUEST_ORDER);
    script.awaitTradingFrom(Site.SOUTH);

    assertThat(script.count(GUEST_ORDER)).isPositive().isEqualTo(asGuest);
    script.finish();
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  void isOnlyAStandbyWhileItsTwinIsWell() {
    script.powerOff(5000, SOUTH_LOG);
    script.powerOff(200, SOUTH_WORKER);
    script.runMs(4000);
    assertThat(script.count(GUEST_ORDER)).isZero();
    Health health = script.health();
    assertThat(health.ready()).as("whether North could be lost").isFalse();

    script.powerOff(2000, NORTH_WORKER);
    script.runMs(250);
    assertThat(script.count(GUEST_ORDER)).isPositive();
    script.finish();
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  void givesWayAtAHandoverOnceItsTwinIsBack() {
    script.powerOff(10_000, SOUTH_LOG);
    script.runMs(500);
    script.powerOff(1000, NORTH_WORKER);
    script.runMs(4000);
    script.command(new Entry.Handover(Site.SOUTH, 0, true));

    assertThat(script.count(GUEST_ORDER)).isPositive();
    assertThat(laterOrders()).extracting(seen -> seen.site()).containsOnly(Site.NORTH);
    assertThat(script.count("cancelled")).isZero();
  }

  /** Only the first lane has a strategy on the dead worker. The other must follow it. */
  @Test
  void guestsTakeEveryStrategyIfTheirHostLacksAWorker() {
    cutOffNorthsLogBesideTwoWorkers();
    script.powerOff(4000, "south.worker2");

    assertThat(laterOrders()).extracting(seen -> seen.site()).containsOnly(Site.NORTH);
    script.awaitTradingFrom(Site.NORTH);
  }

  @Test
  void siteThatCanRunMoreTradesIfEachLacksAWorker() {
    cutOffNorthsLogBesideTwoWorkers();
    script.powerOff(4000, SOUTH_WORKER, "north.worker2");

    assertThat(laterOrders()).extracting(seen -> seen.site()).containsOnly(Site.NORTH);
  }

  @Test
  @ExpectedToFail(
      value = "K101: both sites can send for a moment if each loses a different worker at once",
      withExceptions = KnownBug.class)
  void oneSiteTradesWhenEachLosesAWorkerAtOnce() {
    cutOffNorthsLogBesideTwoWorkers();
    script.runMs(1106);
    script.powerOff(4000, NORTH_WORKER, "south.worker2");

    KnownBug.shows("P5: both sites trade in a split, for", () -> script.runMs(3000));
  }

  @Test
  void stoppedStrategiesDoNotKeepALiveOneFromItsGuest() {
    cutOffNorthsLogBesideTwoWorkers();
    for (var other : script.stage.plan.deployments().subList(1, Setting.KINDS.size())) {
      var pause = new Entry.Change(Entry.Change.Action.PAUSE, other, 1, "kim");
      script.stage.operator.command(other.lane(), pause, () -> {});
    }
    script.runUntil(() -> script.count("entry Change") == Setting.KINDS.size() - 1);
    script.powerOff(4000, NORTH_WORKER, "south.worker2");

    assertThat(laterOrders()).extracting(seen -> seen.site()).containsOnly(Site.NORTH);
  }

  @Test
  void tradesOnWhenItsSiteIsDeclaredGone() {
    script.powerOff(5000, NORTH_LOG, SOUTH_WORKER);
    script.runMs(1000);
    script.command(new Entry.SiteGone(Site.NORTH));

    assertThat(laterOrders()).isNotEmpty();
    script.finish();
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  void tradesWhileItsLogNodesDiskIsFull() {
    script.node(NORTH_LOG).data().setCapacityBytes(32 << 10);
    script.runMs(1500);
    script.powerOff(4000, SOUTH_WORKER);

    assertThat(laterOrders()).isNotEmpty();
    script.node(NORTH_LOG).data().setCapacityBytes(1L << 30);
    script.finish();
  }

  private void cutOffNorthsLogBesideTwoWorkers() {
    Setting setting = setting();
    setting.workers = 2;
    script = new Script(setting);
    script.stage.operator.command(0, new Entry.Move(0, 2), () -> {});
    script.runUntil(() -> script.count("entry Moved") == 1);
    script.awaitHealth();
    Stream.of(SOUTH_LOG, Names.WITNESS, Names.EXCHANGE, NORTH_WORKER, "north.worker2")
        .forEach(
            node -> {
              script.network.cut(NORTH_LOG, node);
              script.network.cut(node, NORTH_LOG);
            });
  }

  private List<Tap.Seen> laterOrders() {
    script.runMs(3000);
    return script.tap.sentSince(script.nowNs() - 2 * SECOND_NS);
  }

  @Test
  void stopsWhenItsLogNodeComesBackIntoASplit() {
    script.powerOff(9000, NORTH_WORKER);
    script.powerOff(1000, SOUTH_LOG);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(3000);
    long asGuest = script.count(GUEST_ORDER);
    script.runMs(2000);

    assertThat(script.count(GUEST_ORDER)).isPositive().isEqualTo(asGuest);
  }
}
