package dev.twinlane.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.wire.Topology;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LabTest extends LabFixture {
  /** Runs a lab in a process of its own, so that a test can kill it. */
  public static final class Up {
    public static void main(String[] args) {
      Lab.up(Path.of(args[0]), Path.of(args[1]), System.out);
    }
  }

  @Test
  void everyPromiseHoldsThroughTheLossOfNorth() throws IOException {
    Path out = directory.resolve("out");
    Path file = scenario("[[faults]]\nat = '1s'\ndo = 'kill'\ntarget = 'north'\nfor = '2s'\n");

    int exitCode = Lab.run(file, out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(Files.readAllLines(out.resolve("faults.csv"))).hasSize(3);
    assertThat(Files.readAllLines(out.resolve("exchange.csv")))
        .anyMatch(row -> row.matches("\\d+,fence,market-maker-\\d,\\d+,south,.*"));
    assertThat(out.resolve("status.csv")).content().contains("south.worker1/0", "leader");
    assertThat(out.resolve("report.json")).content().contains("busy_cpu_seconds", "by_cause");
    assertThat(out.resolve("disturbances.csv")).content().contains("collection,south.worker1");
    assertThat(out.resolve("data")).doesNotExist();
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void badInputStartsNothing() throws IOException {
    Path out = directory.resolve("out");
    Path typo = scenario("cuont = 3\n");
    assertThatThrownBy(() -> Lab.run(typo, out, false, console))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(typo + ":15: unknown key \"cuont\"");
    assertThat(out).doesNotExist();

    Path huge = scenario("[[strategies]]\nkind = 'twap'\ncount = 5000\nstate = '8GB'\n");
    assertThatThrownBy(() -> Lab.run(huge, out, false, console))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("GB of memory");
    assertThat(output.size()).isZero();
  }

  @Test
  void killingTheLabLeavesNoProcessEvenAStoppedOne() throws Exception {
    Path out = directory.resolve("out");
    Path file = scenario("[[faults]]\nat = '0s'\ndo = 'pause'\ntarget = 'south'\n");
    Topology topology = Scenario.load(file).cluster().topology(0);
    List<String> arguments = List.of(file.toString(), out.toString());
    Process lab =
        NodeJvm.process(topology, "lab", Up.class, arguments).redirectErrorStream(true).start();
    List<ProcessHandle> children;
    try (BufferedReader lines = lab.inputReader()) {
      assertThat(lines.lines().anyMatch(line -> line.contains("south freezes"))).isTrue();
      children = lab.descendants().toList();
    } finally {
      lab.destroyForcibly();
    }

    assertThat(children).as("six nodes, two desks, the shaper and the warden").hasSize(10);
    // A zombie that nobody has reaped yet counts as alive, but has no command any more.
    while (children.stream().anyMatch(c -> c.isAlive() && c.info().command().isPresent())) {
      Thread.sleep(50);
    }
    assertThat(ClusterFiles.read(out).node("south.log").scratch()).doesNotExist();
  }
}
