package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A research process steers a target book, by the command and by the Python example. */
@Timeout(300)
class SignalsTest extends DashboardRig {
  /** It faults at a value that is no number. */
  private static final String ADDER =
      """
      import dev.twinlane.api.*;
      public class Adder implements Strategy {
        Cell sum;
        public void declare(Setup setup) { sum = setup.cell("sum"); }
        public void onSignal(Context context, Signal signal) {
          context.log("{} signals add up to {}.", signal.number(), sum.add(signal.whole("n", 0)));
        }
      }
      """;

  @Test
  void signalsCountOnceAndAreShown() throws Exception {
    String added =
        cluster.run("user add research --role publisher --strategies book*,adder").succeeded();
    Files.writeString(directory.resolve("research"), added);
    cluster
        .run(
            "deploy --class dev.twinlane.examples.TargetBook --home north --name book --symbols S3,S4 --jar "
                + Outcome.ROOT.resolve("sdk/examples/target/twinlane-examples.jar"))
        .succeeded();
    cluster
        .run(
            "deploy --class Adder --home north --name adder --symbols 0"
                + cluster.jar("adder", "Adder", ADDER))
        .succeeded();
    for (int copy = 0; copy < 2; copy++) {
      assertThat(research("signal adder n=1000 --source m --sequence 5").succeeded())
          .contains("heard signal 1");
    }
    assertThat(cluster.run("actions").succeeded()).doesNotContain("signal");
    refusesMistakes();
    tradesAndExplains();
    outlastsADeskAndALeader();

    // The desk has no time to see the fault between these two.
    Outcome faulting = research("signal adder n=many");
    assertThat(faulting.err()).contains("adder missed signal 202").doesNotContain("--source");
    assertThat(faulting.exitCode()).as("after a signal that is logged").isEqualTo(1);
    assertThat(research("signal adder n=7 --source m --sequence 6").err())
        .contains("adder missed signal 203");
    cluster.await("show adder", "n of signal 202 must be a whole number");
    cluster.run("resume adder").succeeded();
    assertThat(research("signal adder n=7 --source m --sequence 6").err())
        .contains("adder missed signal 203");
    assertThat(research("signal adder n=1 --source m --sequence 7").succeeded())
        .contains("heard signal 204");
    cluster.await("inspect adder log", "204 signals add up to 21101.");
    cluster.run("retire adder").succeeded();
    research("signal adder n=1").refused("adder is retired");
  }

  private Outcome research(String line) {
    return cluster.run(line + " --credentials DIR/research");
  }

  private void refusesMistakes() {
    research("signal adder n=2 --source m --sequence 5").refused("for other signals");
    research("signal adder n=2 --source m --sequence 4").refused("comes too late");
    research("signal adder n").refused("must be KEY=VALUE");
    research("signal adder n=" + "9".repeat(2000)).refused("over 1024 characters");
    research("signal books n=1").refused("no strategy is named books");
    cluster.run("user add vague --role publisher").refused("needs --strategies");
    assertThat(research("signal maker-2 n=1").err()).contains("only to book*, adder");
    for (String line : List.of("halt --all", "positions book")) {
      Outcome refused = research(line);
      assertThat(refused.err() + refused.out()).contains("can only send signals");
    }
  }

  private void tradesAndExplains() throws IOException, InterruptedException {
    Files.writeString(directory.resolve("fleet.toml"), cluster.run("fleet").succeeded());
    cluster.run("set book --param slice=70").succeeded();
    research("signal book S3=137").succeeded();
    cluster.run("rollback book").succeeded();
    cluster.run("apply DIR/fleet.toml --yes").succeeded();
    assertThat(cluster.run("inspect book state --name targets").succeeded()).contains(" 137");
    cluster.await("positions book", " 137 ");
    cluster.await("export orders --strategy book", "S3");
    List<String> rows = cluster.run("export orders --strategy book").out().lines().toList();
    assertThat(rows.get(1)).contains(",signal,");
    int column = List.of(rows.get(0).split(",", -1)).indexOf("order_id");
    assertThat(cluster.run("explain " + rows.get(1).split(",", -1)[column]).succeeded())
        .contains("signal", "publisher=research", "S3=137");

    research("signal book note=<b>bold</b>").succeeded();
    cluster.await("inspect book log", "signal 2 is ignored");
    page = chromium.window();
    signIn(page, "south.desk", Credentials.read(directory.resolve(Credentials.FILE)));
    awaitText("#signals tr:has-text('book')", "note=<b>bold</b>");
    awaitText("#signals tr:has-text('adder')", "research");
    assertThat((String) page.evaluate("fetch('/metrics').then(answer => answer.text())"))
        .contains("twinlane_strategy_signals_heard_total{strategy=\"adder\"} 1.0");
    assertThat(chromium.mishaps).isEmpty();
  }

  private void outlastsADeskAndALeader() throws IOException, InterruptedException {
    Process python =
        new ProcessBuilder(
                "python3",
                Outcome.ROOT + "/release/publishers/publish.py",
                directory + "/research",
                "adder",
                url("south.desk"),
                url("north.desk"))
            .redirectError(directory.resolve("publish.err").toFile())
            .start();
    try (BufferedReader numbers = python.inputReader(StandardCharsets.UTF_8)) {
      try (Writer lines = python.outputWriter(StandardCharsets.UTF_8)) {
        for (int n = 1; n <= 200; n++) {
          lines.write("{\"n\": " + n + "}\n");
        }
      }
      for (int n = 1; n <= 200; n++) {
        assertThat(numbers.readLine()).isEqualTo("" + (n + 1));
        if (n == 20) {
          cluster.powerOff("south.log");
          cluster.powerOff("south.desk");
        }
      }
    } finally {
      python.destroyForcibly();
    }
    cluster.await("inspect adder log", "201 signals add up to 21100.");
  }
}
