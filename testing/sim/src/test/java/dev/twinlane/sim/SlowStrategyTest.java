package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.sim.check.OrderCheck;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;

/** A strategy's code turns slow. */
class SlowStrategyTest {
  private static final int SLOW = 1;

  @Seeds
  void slowStrategyTradesFailsOverAndTakesSnapshotsApartThenComesBack(long seed) {
    Script script = slowed(seed, Site.NORTH, Site.SOUTH);
    long apartAt = script.stage.checks.facts().position(0);
    script.awaitTradingFrom(Site.NORTH);
    script.runUntil(
        () -> script.stage.checks.facts().newestSnapshot(Site.NORTH, 1, SLOW) > apartAt);
    assertThat(script.count("grant")).isEqualTo(Setting.KINDS.size());

    script.powerOff(1000, NORTH_LOG, NORTH_WORKER);
    script.awaitTradingFrom(Site.SOUTH);
    script.awaitHealth();
    assertThat(apart(script, NORTH_WORKER)).containsExactly(SLOW);

    script.stage.checks.replicas().slow(Site.NORTH, SLOW, false);
    script.runUntil(() -> script.count("slow replica back") == 1);
    assertThat(apart(script, NORTH_WORKER)).isEmpty();
    assertThat(apart(script, SOUTH_WORKER)).containsExactly(SLOW);
    script.finish();
  }

  @Seeds
  void strategyThatIsStuckAtOneSiteMovesItsEmitterAndNoOtherDoes(long seed) {
    Script script = slowed(seed, Site.NORTH);
    script.node(NORTH_WORKER).stallDisk(true); // stops every background thread
    script.runMs(2000);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .allMatch(s -> s.trading() && s.standbyReady() == (s.strategy() != SLOW))
        .allMatch(s -> s.emitter().equals(s.strategy() == SLOW ? "south" : "north"));
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS))
        .anyMatch(seen -> seen.order().strategy == SLOW && seen.site() == Site.SOUTH)
        .anyMatch(seen -> seen.site() == Site.NORTH);
    script.node(NORTH_WORKER).stallDisk(false);
    script.awaitHealth();
    assertThat(script.worker(NORTH_WORKER).lagNs()).isLessThan(50 * MILLISECOND_NS);
    script.finish();
  }

  @Seeds
  void emitterThatIsSecondsBehindLogsEachCancellationOnceAndThenRecovers(long seed) {
    Script script = slowed(seed, Site.NORTH, Site.SOUTH);
    List<FakeNode> workers = List.of(script.node(NORTH_WORKER), script.node(SOUTH_WORKER));
    workers.forEach(worker -> worker.setSyncNs(100 * MILLISECOND_NS)); // slows background threads
    script.runMs(5000);
    assertThat(script.tap.reports(Report.Type.CANCELLED_UNSENT))
        .as("a cancellation that shows the lag")
        .anyMatch(h -> h.report().timeNs - h.report().order.causeTimeNs > 2 * SECOND_NS);
    workers.forEach(worker -> worker.setSyncNs(MILLISECOND_NS / 2));
    script.awaitHealth();
    script.awaitTradingFrom(Site.NORTH);
    script.finish();

    long intents =
        script.tap.reports(Report.Type.CANCELLED_UNSENT).stream()
            .map(heard -> Map.entry(OrderCheck.describe(heard.report().order), 1L + heard.legs()))
            .distinct()
            .mapToLong(Map.Entry::getValue)
            .sum();
    assertThat(script.lane(SOUTH_LOG).strategies().get(SLOW).cancelledUnsent())
        .as("cancellations in the log")
        .isGreaterThan(20)
        .isEqualTo(intents);
  }

  private static Script slowed(long seed, Site... sites) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 14 * SECOND_NS;
    Script script = new Script(setting);
    List.of(sites).forEach(site -> script.stage.checks.replicas().slow(site, SLOW, true));
    script.runUntil(() -> script.count("slow replica set aside") == sites.length);
    assertThat(apart(script, NORTH_WORKER)).containsExactly(SLOW);
    return script;
  }

  private static List<Integer> apart(Script script, String worker) {
    return script.worker(worker).replicas().stream()
        .filter(AdminMessage.ReplicaStatus::apart)
        .map(AdminMessage.ReplicaStatus::strategy)
        .toList();
  }
}
