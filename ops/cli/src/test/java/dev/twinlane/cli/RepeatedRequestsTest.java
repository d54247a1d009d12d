package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A manual request is repeated under its key, after the world has moved on. */
@Timeout(600)
class RepeatedRequestsTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static String jar;

  @BeforeAll
  static void start() throws Exception {
    cluster = new LocalCluster(directory);
    cluster.startOnDemoMarket();
    cluster.start("node --print-command", "north.desk");
    jar = cluster.jar("idle", "Idle", "public class Idle implements dev.twinlane.api.Strategy {}");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aKeyIsItsUsersWhoeverTheyActFor() {
    deploy("a");
    String adjust = "adjust a S0=+500 --price 1 --reason x --key K";
    cluster.run(adjust + " --operator dee").succeeded();

    assertThat(cluster.run(adjust).succeeded()).contains("from 0 to 500", "The key was known");
    assertThat(cluster.run(adjust + " --operator kim").succeeded()).contains("The key was known");
  }

  @Test
  void aForgottenFlattenAnswersFromThePresentBooks() {
    deploy("b");
    cluster.run("adjust b S0=+1000 --price 1 --reason x").succeeded();
    assertThat(cluster.run("flatten b --yes --key K").out()).contains("the market is closed");
    for (int lane : new int[] {0, 1}) {
      cluster.run("move b --lane " + lane).succeeded();
    }

    Outcome repeat = cluster.run("flatten b --yes --key K");

    assertThat(repeat.out()).contains("NOT FLAT", "It holds 1000 S0", "The key was known");
    assertThat(repeat.exitCode()).isOne();
  }

  @Test
  void aFlattenDoesNotTakeOverACancelsKeyOrAnswer() throws Exception {
    deploy("c");
    cluster.run("adjust c S0=+1000 --price 1 --reason x").succeeded();
    cluster.run("open-market").succeeded();
    String id = cluster.await("order c buy 1 S0 --limit 0.5", "rests").split(" ", -1)[1];
    cluster.run("cancel " + id + " --key K").succeeded();

    Outcome flatten = cluster.run("flatten c --yes --key K");
    cluster.run("close-market").succeeded();

    assertThat(flatten.out()).contains("used for another request").doesNotContain("is flat");
    assertThat(flatten.exitCode()).isOne();
    assertThat(cluster.run("strategies c").out()).doesNotContain("paused");
  }

  @Test
  void aRepeatedFlattenSaysThatItsStrategyWasResumed() {
    deploy("d");
    assertThat(cluster.run("flatten d --yes --key K").succeeded()).contains("stays paused");
    cluster.run("resume d").succeeded();

    Outcome repeat = cluster.run("flatten d --yes --key K");

    assertThat(repeat.out()).contains("resumed meanwhile").doesNotContain("stays paused");
    assertThat(repeat.exitCode()).isOne();
  }

  @Test
  void settingPositionsSaysThatAdjustmentsAdd() {
    deploy("f");

    assertThat(cluster.run("set-positions f S0=500@1").succeeded())
        .contains("fills and adjustments");
  }

  @Test
  void aNumberIsNoTicker() {
    deploy("e");

    cluster.run("order e buy 5 0 --market").refused("written #0");
    cluster.run("restrict firm 1").refused("written #1");
    cluster.run("symbol split 1 2:1").refused("written #1");
    assertThat(cluster.run("adjust e #0=+5 --price 1 --reason x").succeeded()).contains("in S0");
  }

  @Test
  void aSecretThatIsGivenForAFileIsNotPrinted() {
    Outcome slip = cluster.run("status --credentials ann:hush-hush");

    slip.refused("cannot read the credentials");
    assertThat(slip.err()).doesNotContain("hush");
  }

  private static void deploy(String name) {
    cluster.run("deploy --class Idle --home north --symbols S0 --name " + name + jar).succeeded();
  }
}
