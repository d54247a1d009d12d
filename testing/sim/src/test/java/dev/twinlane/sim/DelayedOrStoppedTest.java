package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;

/** A strategy is waiting when its orders have stopped, and not when they are only late. */
class DelayedOrStoppedTest {
  private static final int SLOW = 1;

  @Seeds
  void leaseThatLapsesForAMomentIsNoStop(long seed) {
    Script script = loneWorker(seed);
    script.node(NORTH_WORKER).pauseFor(130 * MILLISECOND_NS);
    List<Health.StrategyHealth> seen = new ArrayList<>();
    for (int look = 0; look < 20; look++) {
      seen.addAll(script.health().strategies());
    }

    assertThat(seen).anyMatch(one -> !one.canSend());
    assertThat(seen).extracting(Health.StrategyHealth::state).containsOnly(StrategyState.TRADING);
  }

  @Seeds
  void replicaThatIsBehindAndSendsIsTradingAndNotReady(long seed) {
    Script script = loneWorker(seed);
    script.stage.checks.replicas().slow(Site.NORTH, SLOW, 4 * MILLISECOND_NS);
    script.runMs(4000);
    Health health = script.health();

    assertThat(script.tap.sentSince(script.nowNs() - 500 * MILLISECOND_NS))
        .anyMatch(seen -> seen.order().strategy == SLOW);
    assertThat(health.strategies().get(SLOW).state()).isEqualTo(StrategyState.TRADING);
    assertThat(health.strategies().get(SLOW).detail()).startsWith("delayed: north.worker1 replays");
    assertThat(health.ready()).isFalse();
  }

  @Seeds
  void strategyBetweenTwoEmittersIsNotTrading(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    for (String peer : List.of(Script.NORTH_LOG, Names.WITNESS)) {
      script.stage.cluster.addDelay(Script.SOUTH_LOG, peer, 15 * MILLISECOND_NS);
    }
    script.stage.cluster.addDelay(Script.NORTH_LOG, Names.WITNESS, 15 * MILLISECOND_NS);
    script.runMs(1000);
    // The sudden delay may have moved the lane, and the emitters after it.
    Site emitting = script.tap.sent.get(script.tap.sent.size() - 1).site();
    script.stage.operator.command(0, new Entry.Handover(emitting, 0, true), () -> {});
    List<Health.StrategyHealth> seen = new ArrayList<>();
    for (int look = 0; look < 40; look++) {
      seen.addAll(script.health().strategies());
    }

    assertThat(seen)
        .filteredOn(one -> one.emitter().isEmpty())
        .isNotEmpty()
        .noneMatch(Health.StrategyHealth::trading);
  }

  @Seeds
  void workerThatStaysSilentIsAStop(long seed) {
    Script script = loneWorker(seed);
    script.node(NORTH_WORKER).pause();
    script.runMs(300);

    assertStopped(script.health());
  }

  @Seeds
  void workerThatRenewsButGetsNoTicksIsAStop(long seed) {
    Script script = loneWorker(seed);
    for (String log : List.of(Script.NORTH_LOG, Script.SOUTH_LOG)) {
      script.network.cut(Names.EXCHANGE, log);
    }
    script.runMs(400);

    assertStopped(script.health());
  }

  private static void assertStopped(Health health) {
    assertThat(health.strategies())
        .extracting(Health.StrategyHealth::state)
        .containsOnly(StrategyState.WAITING);
    assertThat(health.alerts()).extracting(Alert::name).contains(AlertKind.STRATEGY_NOT_TRADING);
  }

  /** No intent expires, and no twin takes over. */
  private static Script loneWorker(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.maxAgeNs = 60 * SECOND_NS;
    Script script = new Script(setting);
    script.powerOff(20_000, SOUTH_WORKER);
    script.runMs(500);
    return script;
  }
}
