package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;

/** Real lanes, workers and strategies, while the far one of two FIX venues stands still. */
class TwoVenuesTest {
  private static final int FAR = VenueSymbols.first(1);

  @Seeds
  void aStalledVenueHoldsBackOnlyItsOwnOrdersThroughTheLossOfAWorker(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 12 * SECOND_NS;
    setting.fix = new FixPlan(2, List.of("ORDERS1", "ORDERS2"), List.of("DATA1"), true, 0);
    setting.symbols =
        List.of(new int[] {0, 1}, new int[] {FAR, FAR + 1}, new int[] {1, 2}, new int[] {0, FAR})
            ::get;
    Script script = new Script(setting);
    script.runMs(1500);

    script.world.node("far").pause();
    script.runMs(2000);
    assertThat(script.health().strategies().get(0).cancelledUnsent()).isZero();
    script.powerOff(3000, Script.NORTH_WORKER);
    script.runMs(2000);
    Health health = script.health();
    assertThat(health.strategies())
        .extracting(Health.StrategyHealth::state)
        .containsExactly(
            StrategyState.TRADING,
            StrategyState.WAITING,
            StrategyState.TRADING,
            StrategyState.TRADING);
    assertThat(health.strategies().get(1).detail()).startsWith("not trading: at far, no login");
    assertThat(health.alerts()).extracting(Alert::text).anyMatch(text -> text.contains("at far"));

    script.world.node("far").resume();
    script.finish();
  }
}
