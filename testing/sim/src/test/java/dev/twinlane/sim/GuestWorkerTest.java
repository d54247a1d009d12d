package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Health;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void oneSiteTradesWhenEachLosesAWorkerAtOnce() {
    cutOffNorthsLogBesideTwoWorkers();
    script.runMs(1106);
    long lostNs = script.nowNs();
    script.powerOff(4000, NORTH_WORKER, "south.worker2");
    script.runMs(3000);

    assertThat(turnsSince(lostNs)).containsExactly(Site.SOUTH);
  }

  /** The first loss passes trading to the guests, and the second brings it back. */
  @ParameterizedTest(name = "{0} log nodes a site, losses {1} ms apart")
  @CsvSource({"1, 200", "1, 333", "1, 700", "2, 200", "2, 333", "2, 700"})
  void oneSiteHasStoppedInEveryLaneBeforeTheOtherStarts(int logNodes, long apartMs) {
    cutOffNorthsLogsBesideTwoWorkers(logNodes);
    script.runMs(1000);
    long lostNs = script.nowNs();
    script.powerOff(4000, "south.worker2");
    script.runMs(apartMs);
    script.powerOff(4000, NORTH_WORKER);
    script.runMs(1000);

    assertThat(turnsSince(lostNs)).containsExactly(Site.SOUTH, Site.NORTH, Site.SOUTH);
  }

  /** Only the first log node has a strategy on the dead worker. */
  @Test
  void logNodesOfASiteChooseTogether() {
    cutOffNorthsLogsBesideTwoWorkers(2);
    script.powerOff(4000, "south.worker2");

    assertThat(laterOrders()).extracting(seen -> seen.site()).containsOnly(Site.NORTH);
    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.count("cancelled")).isZero();
  }

  @ParameterizedTest(name = "cut {0} ms before the loss")
  @ValueSource(longs = {0, 150, 1000})
  void logNodesOfASiteChooseTogetherThoughCutFromEachOther(long soonerMs) {
    cutOffNorthsLogsBesideTwoWorkers(2);
    script.runMs(1000);
    String second = Names.logNode(Site.SOUTH, 2);
    script.network.cut(SOUTH_LOG, second);
    script.network.cut(second, SOUTH_LOG);
    script.runMs(soonerMs);
    long lostNs = script.nowNs();
    script.powerOff(4000, "south.worker2");
    script.runMs(3000);

    assertThat(turnsSince(lostNs)).containsExactly(Site.SOUTH, Site.NORTH);
  }

  /** Nobody could take over the guest's right, so it still has that when it arrives. */
  @Test
  void guestThatArrivesLateWaitsForItsSitesTurn() {
    cutOffNorthsLogBesideTwoWorkers();
    script.powerOff(5000, "south.worker2");
    script.network.cut("north.worker2", SOUTH_LOG);
    script.runMs(1000);
    long healedNs = script.nowNs();
    script.network.heal("north.worker2", SOUTH_LOG);
    script.runMs(2000);

    assertThat(turnsSince(healedNs)).containsExactly(Site.SOUTH, Site.NORTH);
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
    cutOffNorthsLogsBesideTwoWorkers(1);
  }

  private void cutOffNorthsLogsBesideTwoWorkers(int logNodes) {
    Setting setting = setting();
    setting.workers = 2;
    setting.logNodes = logNodes;
    script = new Script(setting);
    script.stage.operator.command(0, new Entry.Move(0, 2), () -> {});
    script.runUntil(() -> script.count("entry Moved") == 1);
    script.awaitHealth();
    List<String> others =
        new ArrayList<>(List.of(Names.WITNESS, Names.EXCHANGE, NORTH_WORKER, "north.worker2"));
    for (int i = 1; i <= logNodes; i++) {
      others.add(0, Names.logNode(Site.SOUTH, i));
    }
    for (int i = 1; i <= logNodes; i++) {
      for (String node : others) {
        script.network.cut(Names.logNode(Site.NORTH, i), node);
        script.network.cut(node, Names.logNode(Site.NORTH, i));
      }
    }
  }

  /** Returns the site of each run of orders that one site sent. */
  private List<Site> turnsSince(long timeNs) {
    List<Site> turns = new ArrayList<>();
    for (Tap.Seen seen : script.tap.sentSince(timeNs)) {
      if (turns.isEmpty() || turns.get(turns.size() - 1) != seen.site()) {
        turns.add(seen.site());
      }
    }
    return turns;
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
