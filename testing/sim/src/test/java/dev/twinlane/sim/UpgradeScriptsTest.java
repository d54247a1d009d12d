package dev.twinlane.sim;

import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Finalize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two releases in one cluster. */
class UpgradeScriptsTest {
  private static final String NEW_ENTRY = "entry of a later release";
  private static final Finalize FINALIZE = new Finalize(Versions.OWN.newest() + 1, "ann");
  private static NextRelease release;

  @BeforeAll
  static void compile(@TempDir Path directory) throws IOException {
    release = new NextRelease(directory);
  }

  @ParameterizedTest(name = "seed {0}, FIX {1}, faults {2}")
  @CsvSource({
    "1, false, false",
    "2, true, false",
    "3, false, true",
    "4, false, true",
    "5, true, true"
  })
  void clusterGoesForwardBackAndForwardAndIsFinalized(long seed, boolean fix, boolean faults)
      throws Exception {
    Setting setting = Setting.longDay(seed, fix);
    Script script = new Script(setting);
    Rolling rolling = new Rolling(script, setting.founding(), faults);
    Build next = release.build(script.stage.checks);
    for (Build build : List.of(next, new Build.Own(), next)) {
      rolling.restart(Rolling.ALL, node -> script.stage.cluster.install(node, build));
    }
    assertThat(script.count(NEW_ENTRY)).isZero();
    assertGatewaysAt(script, fix, Versions.OWN.newest());

    finalizeAll(script);
    long compared = script.count("hashes compared");
    rolling.restart(Rolling.ALL, node -> {});
    if (!faults) {
      rolling.assertUnnoticed();
    }
    rolling.finish();
    assertThat(script.count(NEW_ENTRY)).isPositive();
    assertGatewaysAt(script, fix, FINALIZE.version());
    assertThat(script.count("hashes compared")).isGreaterThan(compared);
  }

  private static void assertGatewaysAt(Script script, boolean fix, int version) {
    script.runUntil(
        () ->
            script.stage.operator.survey().gateways().values().stream()
                    .filter(status -> status.version() == version)
                    .count()
                == (fix ? 2 : 0));
  }

  @Seeds
  void siteThatIsDownAtTheFinalizingComesBackOnTheNextRelease(long seed) throws Exception {
    Script script = new Script(Setting.longDay(seed, seed == 1));
    Build next = finalizeWithoutSouth(script);
    script.stage.cluster.install(SOUTH_LOG, next);
    script.stage.cluster.install(SOUTH_WORKER, next);
    new Rolling(script, script.stage.plan.topology(), false).finish();
  }

  @ParameterizedTest
  @ValueSource(strings = {SOUTH_LOG, SOUTH_WORKER})
  void nodeThatWasLeftBehindStopsAndNamesTheReleaseThatItNeeds(String left) throws Exception {
    Script script = new Script(Setting.longDay(4, false));
    Build next = finalizeWithoutSouth(script);
    script.stage.cluster.install(left.equals(SOUTH_LOG) ? SOUTH_WORKER : SOUTH_LOG, next);
    assertThatThrownBy(() -> script.runMs(20_000))
        .hasMessageStartingWith(left + " stopped")
        .hasMessageContaining("install release next or later");
  }

  private static void finalizeAll(Script script) {
    script.command(FINALIZE);
    AtomicBoolean raised = new AtomicBoolean();
    script.stage.operator.raiseGatewayVersion(FINALIZE.version(), () -> raised.set(true));
    script.runUntil(raised::get);
  }

  private static Build finalizeWithoutSouth(Script script) throws Exception {
    Build next = release.build(script.stage.checks);
    new Rolling(script, script.stage.plan.topology(), false)
        .restart(Rolling.ALL.subList(0, 3), node -> script.stage.cluster.install(node, next));
    script.powerOff(8000, SOUTH_LOG, SOUTH_WORKER);
    finalizeAll(script);
    script.awaitTradingFrom(Site.NORTH);
    script.runUntil(() -> script.count(NEW_ENTRY) > 2);
    return next;
  }
}
