package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.sim.Tap.Seen;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The right to emit moves at a bad time. */
class TakeoverHazardsTest {
  @Seeds
  void h3LaggingStandbyEmitsNothingUntilItHasCaughtUp(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 12 * SECOND_NS;
    Script script = new Script(setting);
    script.node(SOUTH_WORKER).pause();
    script.runMs(3000);
    script.powerOff(4000, NORTH_LOG, NORTH_WORKER);
    script.runMs(500);
    long grants = script.count("grant");
    script.firstLane(SOUTH_WORKER).slow(30 * MILLISECOND_NS);
    script.node(SOUTH_WORKER).resume();

    script.runUntil(() -> script.count("grant") > grants);
    StatusMessage.WorkerStatus granted = script.worker(SOUTH_WORKER);
    assertThat(granted.lagNs()).as("its lag once it holds the grant").isGreaterThan(SECOND_NS);
    assertThat(granted.position()).isLessThan(script.stage.checks.facts().epoch(0));
    assertThat(script.tap.sent).noneMatch(seen -> seen.site() == Site.SOUTH);

    script.awaitTradingFrom(Site.SOUTH);
    script.firstLane(SOUTH_WORKER).slow(0);
    script.finish();
    assertThat(script.count("cancelled")).isPositive();
  }

  @Seeds
  void h4TimersAndIntentsAreNeitherSkippedNorDoubledByFailovers(long seed) {
    Setting setting = new Setting(seed);
    setting.marketNs = 14 * SECOND_NS;
    setting.maxAgeNs = 10 * SECOND_NS;
    Script script = new Script(setting);
    for (Site lost : List.of(Site.NORTH, Site.SOUTH, Site.NORTH)) {
      script.tap.strikeAt(
          frame -> frame.isOrder() && !frame.arriving() && frame.from(lost.label()),
          frame -> script.powerOff(1000, Names.logNode(lost), Names.worker(lost, 1)));
      script.awaitTradingFrom(lost.other());
      script.awaitHealth();
    }
    script.finish();

    assertThat(script.count("order sent again in a later epoch")).isPositive();
    List<Seen> byTimers =
        script.tap.arrived.stream()
            .filter(seen -> seen.order().strategy == 0 && seen.order().cause == Order.Cause.TIMER)
            .toList();
    assertThat(byTimers).extracting(Seen::site).contains(Site.NORTH, Site.SOUTH);
    assertThat(byTimers).extracting(seen -> seen.order().causeTimeNs).doesNotHaveDuplicates();
    assertThat(script.count("order accepted") + script.count("order rejected"))
        .isEqualTo(script.count("intent"));
  }

  @Seeds
  void h7EmitterFrozenAtItsSendIsRejectedOnWaking(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.tap.strikeAt(
        frame -> frame.isOrder() && !frame.arriving(), frame -> script.node(NORTH_WORKER).pause());
    script.runMs(3000);
    script.awaitTradingFrom(Site.SOUTH);
    assertThat(script.count("order stale-epoch")).isZero();

    script.node(NORTH_WORKER).resume();
    script.finish();
    assertThat(script.count("order stale-epoch")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "1, false", "2, false"})
  void h7LeaderStuckPastItsLeaseHasNoEffectOnWaking(long seed, boolean inSync) {
    Script script = new Script(Setting.northTrades(seed));
    script.command(new Entry.Handover(Site.NORTH, 0, true));
    script.awaitTradingFrom(Site.SOUTH);
    StatusMessage.LaneStatus before = script.lane(SOUTH_LOG);
    assertThat(before.member().role()).isEqualTo("leader");

    // The stuck leader's own site holds every right to emit.
    if (inSync) {
      script.node(SOUTH_LOG).stallDisk(true);
    } else {
      script.node(SOUTH_LOG).pause();
    }
    script.awaitTradingFrom(Site.NORTH);
    long movedNs = script.nowNs();
    script.runMs(1000);
    assertThat(script.lane(NORTH_LOG).member().term()).isGreaterThan(before.member().term());
    script.command(new Entry.Handover(Site.NORTH, 0, false));
    script.node(SOUTH_LOG).stallDisk(false);
    script.node(SOUTH_LOG).resume();
    script.finish();
    assertThat(script.tap.sentSince(movedNs)).allMatch(seen -> seen.site() == Site.NORTH);
  }

  @Seeds
  void h8OrderThatArrivesAfterItsCancellationNeverTrades(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.maxAgeNs = 100 * MILLISECOND_NS;
    Script script = new Script(setting);
    long cutNs = script.nowNs();
    script.network.cutOneWay(NORTH_WORKER, Names.EXCHANGE);
    script.tap.strikeAt(
        frame -> frame.isFence() && frame.from(SOUTH_WORKER),
        frame -> script.network.reset(SOUTH_WORKER, Names.EXCHANGE));
    script.awaitTradingFrom(Site.SOUTH);
    script.runMs(500);
    List<String> heldAndCancelled =
        script.tap.sentSince(cutNs).stream()
            .filter(seen -> seen.site() == Site.NORTH)
            .map(Seen::intent)
            .filter(script.tap.intents(Report.Type.CANCELLED_UNSENT)::contains)
            .toList();
    assertThat(heldAndCancelled).isNotEmpty();

    script.network.healAll();
    script.finish();
    assertThat(script.tap.arrived).extracting(Seen::intent).containsAll(heldAndCancelled);
    assertThat(script.tap.intents(Report.Type.ACCEPTED))
        .doesNotContainAnyElementsOf(heldAndCancelled);
  }

  @Seeds
  void cancellationIsReportedThoughItsEmitterDiesBeforeReadingItBack(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.powerOff(2000, NORTH_WORKER);
    script.node(SOUTH_WORKER).pause();
    script.runMs(1000);
    script.node(SOUTH_WORKER).resume();
    script.tap.strikeAt(
        frame -> frame.isReport(Report.Type.CANCELLED_UNSENT) && frame.arriving(),
        frame -> script.powerOff(2000, SOUTH_WORKER));
    script.finish();

    assertThat(
            Stream.of(NORTH_WORKER, SOUTH_WORKER)
                .flatMap(worker -> script.node(worker).notes().stream())
                .filter(note -> note.startsWith("cancelled unsent"))
                .distinct())
        .isNotEmpty()
        .hasSize((int) (script.count("cancelled") + script.count("linked leg cancelled")));
  }

  @Seeds
  void h9OldConnectionsOrdersArriveAfterTheSameWorkerHasReconnected(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    long lastOldEpoch = script.lane(SOUTH_LOG).member().commitPosition();
    script.stage.cluster.addDelay(NORTH_WORKER, Names.EXCHANGE, 3 * SECOND_NS);
    script.runMs(200);
    script.stage.cluster.addDelay(NORTH_WORKER, Names.EXCHANGE, 0);
    script.node(NORTH_WORKER).crashSilently();
    script.finish();

    List<Long> epochs =
        script.tap.arrived.stream()
            .filter(seen -> seen.site() == Site.NORTH)
            .map(Seen::epoch)
            .dropWhile(epoch -> epoch <= lastOldEpoch)
            .toList();
    assertThat(epochs)
        .as("epochs since the new connection's first order")
        .anyMatch(epoch -> epoch <= lastOldEpoch);
    assertThat(script.count("order stale-epoch")).isPositive();
  }

  @Seeds
  void h16TakeoverIsCutShortAtEachOfItsSteps(long seed) {
    List<Predicate<Tap.Frame>> steps =
        List.of(
            frame -> frame.isFence() && !frame.arriving(),
            frame -> frame.isFence() && frame.arriving(),
            frame -> frame.isReport(Report.Type.FENCED) && !frame.arriving(),
            frame -> frame.isReport(Report.Type.FENCED) && frame.arriving(),
            frame -> frame.isReport(Report.Type.CANCELLED_UNSENT) && !frame.arriving(),
            frame -> frame.isOrder() && !frame.arriving(),
            frame -> frame.isOrder() && frame.arriving());
    Setting setting = Setting.northTrades(seed);
    setting.maxAgeNs = 100 * MILLISECOND_NS;
    Script script = new Script(setting);
    script.powerOff(4000, NORTH_WORKER);
    for (Predicate<Tap.Frame> step : steps) {
      script.tap.strikeAt(
          step.and(frame -> !frame.from(NORTH_WORKER)),
          frame -> {
            script.network.reset(
                Names.nodeOf(frame.route().from()), Names.nodeOf(frame.route().to()));
            script.network.reset(SOUTH_WORKER, Names.EXCHANGE);
          });
    }
    assertThat(script.node(NORTH_WORKER).up()).as("South has had to finish alone").isFalse();
    script.awaitTradingFrom(Site.SOUTH);
    script.finish();
  }
}
