package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ticks reach both sites ever later, and workers stall, as on machines that lack cores. */
class PeakScriptsTest {
  @Seeds
  void peakMovesNoEmitterHoldsNoHedgeIsToldAndEnds(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 20 * SECOND_NS;
    Script script = new Script(setting);
    long grants = script.count("grant");
    long fromNs = script.nowNs();
    for (int step = 1; step <= 100; step++) {
      delayFeeds(script, step * 30L * MILLISECOND_NS);
      if (step > 30 && step % 10 == 0) {
        script.node(step % 20 == 0 ? SOUTH_WORKER : NORTH_WORKER).pauseFor(300 * MILLISECOND_NS);
      }
      script.runMs(100);
    }
    Health health = script.health();

    assertThat(health.strategies()).allMatch(one -> one.state() == StrategyState.WAITING);
    assertThat(health.alerts()).extracting(Alert::name).contains(AlertKind.STRATEGY_NOT_TRADING);
    assertThat(script.tap.sentSince(fromNs + 2 * SECOND_NS))
        .as("hedges and cancels while other orders expire")
        .anyMatch(seen -> seen.order().maxAgeNs == Order.NEVER_EXPIRES);

    delayFeeds(script, 0);
    script.runMs(4000);
    long cancelled = script.count("cancelled");
    script.finish();
    assertThat(script.count("cancelled")).as("expired after the peak").isEqualTo(cancelled);
    assertThat(script.count("grant")).as("grants").isEqualTo(grants);
  }

  @Seeds
  void laneThatIsKeptInAnOverloadIsStillKeptAfterAFalseFailover(long seed) {
    Script script = overloaded(seed);
    long term = term(script);
    script.node(NORTH_LOG).pauseFor(100 * MILLISECOND_NS);
    delayOnlyTheLeadersFeed(script, 3000);
    assertThat(term(script) - term).as("the failover, and at most one return").isBetween(1L, 2L);
  }

  @Test
  void laneThatMakesEitherLeaderLateStaysWhereItIsUntilThePeakEnds() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 30 * SECOND_NS;
    setting.laterRates =
        List.of(
            new MarketConfig.Rate(11 * SECOND_NS, 5000),
            new MarketConfig.Rate(25 * SECOND_NS, 300));
    Script script = new Script(setting);
    script.runMs(10_000);
    delayOnlyTheLeadersFeed(script, 3000);
    long term = term(script);
    delayOnlyTheLeadersFeed(script, 10_000);
    assertThat(term(script)).isEqualTo(term);

    script.runMs(3500);
    assertThat(term(script)).as("once its leader is late with no peak").isEqualTo(term + 1);
  }

  @Test
  @ExpectedToFail(
      value = "EM24: a lane that is late with no peak tries its other site again every 8 s",
      withExceptions = KnownBug.class)
  void laneThatMakesEitherLeaderLateStaysWhereItIs() {
    Script script = overloaded(1);
    long term = term(script);
    delayOnlyTheLeadersFeed(script, 10_000);
    KnownBug.costs("handovers", term(script) - term, 2);
  }

  /** With no peak to explain it, only a trial at South shows whether North alone is late. */
  @Seeds
  void laneThatIsKeptLeavesASiteThatStaysLateAfterTheOverload(long seed) {
    Script script = overloaded(seed);
    assertThat(script.lane(NORTH_LOG).member().role()).isEqualTo("leader");
    script.runMs(8000);
    assertThat(script.lane(SOUTH_LOG).member().role()).isEqualTo("leader");
  }

  /** Returns a cluster whose lane has bounced, and is now kept away from its preferred site. */
  private static Script overloaded(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 30 * SECOND_NS;
    Script script = new Script(setting);
    delayOnlyTheLeadersFeed(script, 3000);
    return script;
  }

  /** Only a leader takes the ticks, so only its link to the exchange backs up. */
  private static void delayOnlyTheLeadersFeed(Script script, long durationMs) {
    long endNs = script.nowNs() + durationMs * MILLISECOND_NS;
    while (script.nowNs() < endNs) {
      for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
        boolean leads = script.lane(log).member().role().equals("leader");
        script.network.slowOneWay(Names.EXCHANGE, log, leads ? 60 * MILLISECOND_NS : 0);
      }
      script.runMs(20);
    }
  }

  private static long term(Script script) {
    return script.lane(SOUTH_LOG).member().term();
  }

  private static void delayFeeds(Script script, long extraNs) {
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.network.slowOneWay(Names.EXCHANGE, log, extraNs);
    }
  }
}
