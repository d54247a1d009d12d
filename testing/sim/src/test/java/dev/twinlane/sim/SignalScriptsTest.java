package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.World;
import dev.twinlane.sim.check.LogFacts;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.SignalBatch;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each confirmed signal is logged once. The seeds of {@link Sim} add all other faults. */
class SignalScriptsTest {
  @Seeds
  void signalsCountOnceThroughTheLossOfEitherLogNodeAndOfBoth(long seed) {
    Script script = start(seed, 8);
    script.runMs(700);
    script.powerOff(1000, Script.SOUTH_LOG);
    script.runMs(2000);
    script.powerOff(1000, Script.NORTH_LOG);
    script.runMs(2000);
    script.powerOff(300, Script.NORTH_LOG, Script.SOUTH_LOG);
    long before = script.count("signals confirmed");
    script.finish();
    assertThat(script.count("signals confirmed")).isGreaterThan(before);
    assertThat(script.count("signals confirmed again")).isPositive();
    script.stage.checks.facts().signals().requireConfirmedAreLogged();
  }

  @Seeds
  void aPublisherLearnsWhichSignalsAFaultOrARetirementCost(long seed) {
    Script script = start(seed, 10);
    for (String bug : List.of("signal", "tick")) {
      script.submit(
          script.change(draft -> draft.parameters.put(Juggler.BUG, bug)), Operator.Files.NONE);
      awaitMore(script, "signals missed");
      Entry.Change mended = script.change(draft -> draft.parameters.remove(Juggler.BUG));
      script.submit(
          new Entry.Change(Entry.Change.Action.RESUME, mended.deployment(), mended.number(), "kim"),
          Operator.Files.NONE);
      script.runMs(1500);
    }
    script.submit(script.change(Draft::retire), Operator.Files.NONE);
    awaitMore(script, "signals heard");
  }

  private static void awaitMore(Script script, String event) {
    long before = script.count(event);
    script.runUntil(() -> script.count(event) > before);
  }

  @Test
  void aPlantedRepeatAndAPlantedLossAreCaught() {
    Script script = start(1, 2);
    script.runMs(1500);
    LogFacts facts = script.stage.checks.facts();
    String first = script.stage.plan.deployments().get(0).name() + "/1/0";
    assertThatThrownBy(
            () -> facts.readEntry(0, "north.log/0", Long.MAX_VALUE, batch(first).entry(0, 0)))
        .hasMessageContaining("logged twice");
    assertThatThrownBy(() -> facts.signals().onAnswered(batch("never sent"), 1, List.of()))
        .hasMessageContaining("never heard");
    assertThatThrownBy(() -> facts.signals().onAnswered(batch(first), 1, List.of(1L)))
        .hasMessageContaining("said to be missed");
    facts.signals().onConfirmed(batch("never sent"), 1);
    assertThatThrownBy(facts.signals()::requireConfirmedAreLogged)
        .hasMessageContaining("is not in the log")
        .hasMessageContaining("never sent");
  }

  private static SignalBatch batch(String id) {
    return new SignalBatch(0, "research", "model", 1, List.of(Map.of("id", id)));
  }

  private static Script start(long seed, int seconds) {
    Setting setting = new Setting(seed);
    setting.marketNs = 12 * World.SECOND_NS;
    Script script = new Script(setting);
    Publisher.start(script.stage, new Dice(new SplittableRandom(seed)), seconds * World.SECOND_NS);
    return script;
  }
}
