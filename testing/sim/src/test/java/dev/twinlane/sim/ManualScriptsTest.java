package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.sim.check.ManualCheck;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The seeds of {@link Sim} add all other faults. */
class ManualScriptsTest {
  @Seeds
  void aFlattenAndAnOrderOutlastTheLossOfASite(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    AtomicInteger done = new AtomicInteger();
    var strategies = script.stage.plan.deployments();
    assertThatThrownBy(() -> script.stage.checks.facts().manual().requireFlat(0))
        .hasMessageContaining("is called flat");
    new Trader(script.stage, strategies.get(0), done::incrementAndGet).flatten(6);
    new Trader(script.stage, strategies.get(1), done::incrementAndGet).sendOrder();
    script.runUntil(
        () -> script.tap.sent.stream().anyMatch(seen -> seen.order().cause == Order.Cause.MANUAL));
    script.powerOff(1000, Script.NORTH_LOG, Script.NORTH_WORKER);
    script.runUntil(() -> done.get() == 2);

    assertThat(script.count("Flatten FLAT")).isOne();
    script.finish();
  }

  @Test
  void aPlantedOvershootIsCaught() {
    Report fill = new Report();
    fill.type = Report.Type.FILL;
    fill.fillQuantity = 1;
    fill.order.cause = Order.Cause.MANUAL;
    assertThatThrownBy(() -> new ManualCheck().logged(fill)).hasMessageContaining("overshoots");
  }
}
