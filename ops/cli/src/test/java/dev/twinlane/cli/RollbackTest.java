package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which code is in force, and which a rollback returns to, when changes repeat or fail. */
@Timeout(300)
class RollbackTest {
  private static final String VERSIONS =
      """
      import dev.twinlane.api.*;
      public class First implements Strategy {
        public void onQuote(Context context, Tick quote) {
          if (context.position(0) < context.parameters().whole("lot", 0) && context.openOrderCount() == 0) {
            context.marketOrder(Side.BUY, 0, 1).send();
          }
        }
        public void onReconfigure(Context context) {
          if (context.parameters().whole("lot", 0) == 104) { throw new IllegalStateException("no"); }
        }
        public static class Second extends First {}
        public static class Failing extends First {
          public void onUpgrade(Context context, OldState old) { throw new IllegalStateException("no"); }
        }
      }
      """;

  @TempDir Path directory;
  private LocalCluster cluster;
  private String upgrade = "";

  @BeforeEach
  void deploy() throws Exception {
    cluster = new LocalCluster(directory);
    cluster.startOnDemoMarket();
    String jar = cluster.jar("versions", "First", VERSIONS);
    upgrade = "upgrade one" + jar + " --class ";
    run("deploy --name one --class First --home north --symbols 0 --max-age-ms 60000" + jar);
    run("open-market");
    cluster.awaitStatus("1 of 1");
  }

  @AfterEach
  void stopNodes() throws IOException {
    cluster.close();
  }

  @Test
  void aRollbackUndoesTheLastUpgradeWhateverItsJar() {
    aShadowOfTheUpgradeSendsNothing();
    run(upgrade + "First$Second --param lot=1");
    run(upgrade + "First$Second --param lot=2");
    run("set one --max-notional 900000");
    run("rollback one");
    assertThat(run("fleet")).contains("First$Second", "\"lot\" = \"1\"");
    assertThat(run("rollback one")).contains("no earlier code");

    run(upgrade + "First");
    run(upgrade + "First$Second");
    run("rollback one");
    assertThat(run("fleet")).contains("class = \"First\"");
  }

  private void aShadowOfTheUpgradeSendsNothing() {
    Outcome shadow =
        cluster.run(
            upgrade.replaceFirst("upgrade", "shadow")
                + "First$Second --param lot=1 --seconds 3 --out "
                + directory.resolve("shadow"));

    assertThat(shadow.out()).containsPattern("Orders +0 the same, 0 only live, [1-9]");
    assertThat(shadow.exitCode()).isEqualTo(1);
    assertThat(run("export orders").lines()).hasSize(1);
  }

  @Test
  void aSecondRollbackUndoesNoSettingWhateverCameBetween() {
    run(upgrade + "First$Second --param lot=1");
    run("rollback one");
    run("pause one");
    run("resume one");
    run("set one --param lot=2");

    assertThat(run("rollback one")).contains("no earlier code");
    assertThat(run("fleet")).contains("\"lot\" = \"2\"");
  }

  @Test
  void codeThatFailedIsNeitherShownNorReturnedTo() throws Exception {
    logUnrehearsed(Entry.Change.Action.REVISE);
    cluster.await("show one", "FAULTED");
    assertThat(run("show one") + run("fleet"))
        .doesNotContain("class = \"First$Failing", "First$Failing in jar");
    run(upgrade + "First$Second");
    run("rollback one");
    assertThat(run("fleet")).contains("class = \"First\"");
  }

  @Test
  void parametersThatFailedAreNotReturnedTo() throws Exception {
    run("set one --param lot=1");
    logUnrehearsed(Entry.Change.Action.REVISE, draft -> draft.parameters.put("lot", "104"));
    cluster.await("show one", "FAULTED");
    run(upgrade + "First$Second");
    run("rollback one");
    assertThat(run("fleet")).contains("class = \"First\"", "\"lot\" = \"1\"");
  }

  @Test
  void aFailedUpgradeLeavesWhatARollbackReturnsTo() throws Exception {
    run("set one --param lot=1");
    run(upgrade + "First --param lot=2");
    logUnrehearsed(Entry.Change.Action.UPGRADE, draft -> draft.parameters.put("lot", "104"));
    cluster.await("show one", "which failed");

    run("rollback one");
    assertThat(run("fleet")).contains("\"lot\" = \"1\"");
    run("set one --param lot=3");
    assertThat(run("rollback one")).contains("no earlier code");
    assertThat(run("fleet")).contains("\"lot\" = \"3\"");
  }

  @Test
  void aRollbackThatFailedCanBeRepeated() throws Exception {
    run("set one --param lot=1");
    run(upgrade + "First --param lot=2");
    logUnrehearsed(Entry.Change.Action.ROLLBACK, draft -> draft.parameters.put("lot", "104"));
    cluster.await("show one", "FAULTED");
    run("resume one");
    run("rollback one");
    assertThat(run("fleet")).contains("\"lot\" = \"1\"");
  }

  @Test
  void aRollbackThatFailedCanBeRepeatedAfterASetting() throws Exception {
    run("set one --param lot=1");
    run(upgrade + "First --param lot=2");
    logUnrehearsed(Entry.Change.Action.ROLLBACK, draft -> draft.parameters.put("lot", "104"));
    cluster.await("show one", "FAULTED");
    assertThat(cluster.run("set one --max-notional 900000").out()).contains("has the new settings");
    run("resume one");
    run("rollback one");
    assertThat(run("fleet")).contains("\"lot\" = \"1\"");
  }

  @Test
  void aResumeThatFailsLeavesNoHiddenPause() throws Exception {
    run("pause one");
    logUnrehearsed(Entry.Change.Action.RESUME);
    cluster.await("show one", "FAULTED");
    run(upgrade + "First$Second --param lot=3");
    cluster.await("show one", " 3, cost");
  }

  @Test
  void anUpgradeOrARollbackEndsAFaultThoughItKeepsTheJar() throws Exception {
    for (String mend : List.of(upgrade + "First --param lot=2", "rollback one")) {
      logUnrehearsed(Entry.Change.Action.REVISE, draft -> draft.parameters.put("lot", "104"));
      cluster.await("show one", "FAULTED");
      run(mend);
      assertThat(run("show one")).doesNotContain("FAULTED");
    }
  }

  @Test
  void aChangeIsPendingUntilAReplicaHasPassedIt() throws Exception {
    cluster.stop("north.worker1");
    cluster.stop("south.worker1");
    logUnrehearsed(Entry.Change.Action.REVISE);

    Outcome blind = cluster.run("fleet");
    assertThat(blind.exitCode()).as("%s", blind).isOne();
    assertThat(blind.out()).startsWith("# INCOMPLETE: the last change of one is pending");
    assertThat(cluster.run("set one --param lot=1").err()).contains("is pending");
    Files.writeString(directory.resolve("blind.toml"), blind.out());
    Outcome applied = cluster.run("apply DIR/blind.toml --yes");
    assertThat(applied.err()).contains("is pending");
    assertThat(applied.out()).doesNotContain("~ one");

    cluster.start("node --print-command", "south.worker1");
    cluster.await("fleet", "class = \"First\"");
    cluster.stop("south.worker1");
    assertThat(run("fleet")).contains("class = \"First\"");
  }

  @Test
  void aRollbackBringsBackAParameterThatItsCodeNoLongerRead() throws Exception {
    String plain = "public class Plain implements dev.twinlane.api.Strategy {}";
    run("set one --param lot=1");
    run("upgrade one --class Plain" + cluster.jar("plain", "Plain", plain));
    run(upgrade + "First");
    run("set one --unset lot");
    run("rollback one");
    assertThat(run("fleet")).contains("class = \"Plain\"", "\"lot\" = \"1\"");
  }

  @Test
  void aCancelAfterAFailedUpgradeIsExportedWithTheJarInForce() throws Exception {
    String resting =
        """
        import dev.twinlane.api.*;
        public class Resting implements Strategy {
          public void onQuote(Context context, Tick quote) {
            if (context.openOrderCount() == 0) { context.buy(0, 1, quote.price() * 9 / 10); }
          }
        }
        """;
    String failing = run("fleet").replaceFirst("(?s).*sha256:(\\w+).*", "$1");
    run("upgrade one --class Resting" + cluster.jar("resting", "Resting", resting));
    String inForce = run("fleet").replaceFirst("(?s).*sha256:(\\w+).*", "$1");
    cluster.await("show one", " 1 open");
    for (int i = 0; i < 2; i++) {
      logUnrehearsed(
          Entry.Change.Action.UPGRADE,
          draft -> {
            draft.jarHash = failing;
            draft.className = "First$Failing";
          });
    }
    run("pause one --cancel-orders");
    cluster.await("export orders", ",cancel,");
    assertThat(cluster.run("strategies  --json").out())
        .contains(inForce.substring(0, 8))
        .doesNotContain(failing.substring(0, 8));
    assertThat(run("export orders")).doesNotContain(failing.substring(0, 8));
    String cancel = lastCancel();
    assertThat(cancel).contains(",command,", ",1," + inForce);
    assertThat(run("explain " + cancel.substring(0, cancel.indexOf(','))))
        .contains("Resting")
        .doesNotContain("Failing");

    run("resume one");
    cluster.await("export orders", ",6," + inForce);
    run("pause one --cancel-orders");
    while (lastCancel().equals(cancel)) {
      Thread.sleep(100);
    }
    assertThat(lastCancel()).contains(",6," + inForce);
  }

  private String lastCancel() {
    return run("export orders")
        .lines()
        .filter(row -> row.contains(",cancel,"))
        .reduce((a, b) -> b)
        .orElseThrow();
  }

  /** Stands for a change whose dry run passed, on a state that has moved on since. */
  private void logUnrehearsed(Entry.Change.Action action) throws IOException {
    logUnrehearsed(action, draft -> draft.className = "First$Failing");
  }

  private void logUnrehearsed(Entry.Change.Action action, Consumer<Draft> edit) throws IOException {
    Duration patience = Duration.ofSeconds(60);
    try (Operator operator = new Operator(directory)) {
      StrategyClient client =
          StrategyClient.named(operator, operator.surveyWhenLed(patience), "one", patience);
      DeployMessage.Description now = client.describeLatest();
      client.change(now, action, now.deployment().with(edit), "kim");
    }
  }

  private String run(String line) {
    return cluster.run(line).succeeded();
  }
}
