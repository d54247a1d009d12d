package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.sim.check.OrderCheck;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;

/** A strategy's code turns slow. */
class SlowStrategyTest {
  private static final int SLOW = 1;
  private static final long KEEPS_UP_NS = MILLISECOND_NS / 4;

  @Seeds
  void slowStrategyThatKeepsUpTradesFailsOverAndTakesSnapshots(long seed) {
    Script script = slowed(seed, KEEPS_UP_NS, Site.NORTH, Site.SOUTH);
    long slowedAt = script.stage.checks.facts().position(0);
    script.awaitTradingFrom(Site.NORTH);
    script.runUntil(
        () -> script.stage.checks.facts().newestSnapshot(Site.NORTH, 1, SLOW) > slowedAt);
    assertThat(script.count("grant")).isEqualTo(Setting.KINDS.size());

    script.powerOff(1000, NORTH_LOG, NORTH_WORKER);
    script.awaitTradingFrom(Site.SOUTH);
    script.awaitHealth();
    assertThat(overloaded(script, NORTH_WORKER)).isEmpty();
    script.finish();
  }

  @Seeds
  void strategyThatIsStuckAtOneSiteMovesItsEmitterAndNoOtherDoes(long seed) {
    Script script = slowed(seed, 100 * MILLISECOND_NS, Site.NORTH);
    script.runUntil(() -> script.count("replica fell behind alone") > 0);
    script.runMs(2000);
    assertThat(overloaded(script, NORTH_WORKER)).containsExactly(SLOW);
    assertThat(overloaded(script, SOUTH_WORKER)).isEmpty();
    assertThat(script.worker(NORTH_WORKER).lagNs()).isLessThan(50 * MILLISECOND_NS);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .allMatch(s -> s.trading() && s.standbyReady() == (s.strategy() != SLOW))
        .allMatch(s -> s.emitter().equals(s.strategy() == SLOW ? "south" : "north"));
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS))
        .anyMatch(seen -> seen.order().strategy == SLOW && seen.site() == Site.SOUTH)
        .anyMatch(seen -> seen.site() == Site.NORTH);
    script.stage.checks.replicas().slow(Site.NORTH, SLOW, 0);
    script.runUntil(() -> script.count("replica caught up alone") > 0);
    script.awaitHealth();
    assertThat(overloaded(script, NORTH_WORKER)).isEmpty();
    assertThat(script.worker(NORTH_WORKER).lagNs()).isLessThan(50 * MILLISECOND_NS);
    script.finish();
  }

  @Seeds
  void emitterThatIsSecondsBehindLogsEachCancellationOnceAndThenRecovers(long seed) {
    Script script = slowed(seed, 10 * MILLISECOND_NS, Site.NORTH, Site.SOUTH);
    script.runMs(5000);
    assertThat(script.tap.reports(Report.Type.CANCELLED_UNSENT))
        .as("a cancellation that shows the lag")
        .anyMatch(h -> h.report().timeNs - h.report().order.causeTimeNs > 2 * SECOND_NS);
    List.of(Site.values()).forEach(site -> script.stage.checks.replicas().slow(site, SLOW, 0));
    script.awaitHealth();
    script.awaitTradingFrom(Site.NORTH);
    script.finish();

    long intents =
        script.tap.reports(Report.Type.CANCELLED_UNSENT).stream()
            .map(heard -> Map.entry(OrderCheck.describe(heard.report().order), 1L + heard.legs()))
            .distinct()
            .mapToLong(Map.Entry::getValue)
            .sum();
    assertThat(
            script.lane(SOUTH_LOG).strategies().stream()
                .filter(s -> s.strategy() == SLOW)
                .mapToLong(StatusMessage.StrategyStatus::cancelledUnsent)
                .sum())
        .as("cancellations in the log")
        .isGreaterThan(20)
        .isEqualTo(intents);
  }

  private static Script slowed(long seed, long entryNs, Site... sites) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 14 * SECOND_NS;
    Script script = new Script(setting);
    List.of(sites).forEach(site -> script.stage.checks.replicas().slow(site, SLOW, entryNs));
    return script;
  }

  private static List<Integer> overloaded(Script script, String worker) {
    return script.worker(worker).replicas().stream()
        .filter(StatusMessage.ReplicaStatus::overloaded)
        .map(StatusMessage.ReplicaStatus::strategy)
        .toList();
  }

  @Seeds
  void booksOfAStuckReplicaAreAsOldAsItIs(long seed) {
    Script script = slowed(seed, 100 * MILLISECOND_NS, Site.NORTH);
    script.runMs(3000);
    var page =
        (BooksMessage.Inventories)
            script.ask(
                script.firstLane(NORTH_WORKER).name(), new BooksMessage.GetInventories(SLOW));
    assertThat(page.inventories().get(0).valuation().strategy()).isEqualTo(SLOW);
    assertThat(page.ages().get(0).ns(0)).isGreaterThan(2 * SECOND_NS);
  }

  @Seeds
  void workerWhoseReplicasAreAllStuckReportsTheirLag(long seed) {
    Script script = slowed(seed, 100 * MILLISECOND_NS, Site.NORTH);
    for (int strategy = 0; strategy < Setting.KINDS.size(); strategy++) {
      script.stage.checks.replicas().slow(Site.NORTH, strategy, 100 * MILLISECOND_NS);
    }
    script.runMs(5000);
    assertThat(script.worker(NORTH_WORKER).lagNs()).isGreaterThan(2 * SECOND_NS);
  }
}
