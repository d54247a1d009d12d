package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;

/** An emitter starts on the exchange's direct answer, long before a late report says so. */
class LateReportsViewTest {
  @Seeds
  void newEmitterThatSendsIsShownAsTrading(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.reportDelayNs = 1500 * MILLISECOND_NS;
    setting.marketNs = 20 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(2000);
    script.command(new Entry.Handover(Site.NORTH, 0, true));
    script.runMs(900);
    Health health = script.health();

    assertThat(script.tap.sentSince(script.nowNs() - 500 * MILLISECOND_NS))
        .isNotEmpty()
        .allMatch(seen -> seen.site() == Site.SOUTH);
    assertThat(health.strategies()).allMatch(one -> one.state() == StrategyState.TRADING);
    assertThat(health.alerts())
        .extracting(Alert::name)
        .doesNotContain(AlertKind.STRATEGY_NOT_TRADING);
  }
}
