package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Verdict;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.sim.check.ManualCheck;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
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
  void aLongScriptThatIsRunAgainAfterAnOutageCountsOnce() {
    Script script = new Script(Setting.northTrades(1));
    List<Long> after = new ArrayList<>();
    script.command(
        new Entry.Change(
            Entry.Change.Action.PAUSE, script.stage.plan.deployments().get(0), 1, "kim"));
    script.command(
        new Entry.Change(
            Entry.Change.Action.CANCEL_ORDERS, script.stage.plan.deployments().get(0), 2, "kim"));
    for (int run = 0; run < 2; run++) {
      LongStream.rangeClosed(1, 120).forEach(key -> adjust(script, key));
      after.add(adjust(script, 1000 + run).shares());
      script.powerOff(100, Script.NORTH_LOG, Script.SOUTH_LOG);
      script.awaitHealth();
    }
    assertThat(after.get(1)).isEqualTo(after.get(0) + 1);
    assertThat(adjust(script, 1).verdict().fate()).isEqualTo(Verdict.Fate.FORGOTTEN);
  }

  private static ManualResult adjust(Script script, long key) {
    long timeNs = script.stage.checks.facts().manual().clockNs(0);
    int symbol = script.stage.plan.deployments().get(0).symbols()[0];
    script.command(
        new ManualEntry.Adjust(
            new ManualEntry.Request(0, "kim", "a break", timeNs, key, 0), symbol, 1, 1));
    AdminMessage answer =
        script.ask(Script.NORTH_WORKER + "/0", new BooksMessage.GetManual(0, key));
    return ((BooksMessage.Manual) answer).result();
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
