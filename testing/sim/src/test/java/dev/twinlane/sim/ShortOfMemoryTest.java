package dev.twinlane.sim;

import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import java.util.function.Consumer;

/** A worker lacks memory for a while. */
class ShortOfMemoryTest {
  @Seeds
  void aReplicaThatFailedToLoadIsTriedAgain(long seed) {
    starveSouth(seed, script -> script.powerOff(100, SOUTH_WORKER), "cannot run");
  }

  @Seeds
  void aChangeThatFailedIsTriedAgain(long seed) {
    starveSouth(
        seed,
        script -> script.command(script.change(draft -> draft.parameters.put("seed", "1"))),
        "cannot change");
  }

  private static void starveSouth(long seed, Consumer<Script> need, String reason) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 10_000_000_000L;
    Script script = new Script(setting);
    script.stage.checks.replicas().starve(Site.SOUTH, true);
    need.accept(script);
    script.runUntil(() -> script.count("no memory for a replica") > 0);
    script.runMs(1000);

    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .anyMatch(s -> s.strategy() == 0 && !s.standbyReady());
    assertThat(script.ask(script.firstLane(SOUTH_WORKER).name(), new DeployMessage.Describe(0)))
        .isInstanceOfSatisfying(
            AdminMessage.Answer.class, answer -> assertThat(answer.toString()).contains(reason));

    script.stage.checks.replicas().starve(Site.SOUTH, false);
    script.finish();
  }
}
