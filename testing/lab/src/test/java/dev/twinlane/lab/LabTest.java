package dev.twinlane.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.wire.Topology;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LabTest {
  private static final String SMALL =
      """
      duration = "4s"
      [cluster]
      segment_size = "4MB"
      log_memory = "4MB"
      failure_timeout = "500ms"
      [links]
      spin = false
      [market]
      symbols = 10
      rates = [{ from = "0s", ticks_per_second = 1000, orders_per_second = 40 }]
      [[strategies]]
      kind = "market-maker"
      count = 2
      symbols = 5
      """;

  @TempDir Path directory;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final PrintStream console = new PrintStream(output, true, StandardCharsets.UTF_8);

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
  void everyPromiseHoldsAtAFixVenueThroughTheLossOfNorth() throws IOException {
    Path out = directory.resolve("out");
    String text =
        SMALL.replace("\"4s\"", "\"8s\"")
            + """
            [exchange]
            protocol = "fix"
            surprise_ratio = 0.2
            [[faults]]
            at = "1s"
            do = "kill"
            target = "north"
            for = "5s"
            """;

    int exitCode =
        Lab.run(Files.writeString(directory.resolve("fix.toml"), text), out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(Files.readAllLines(out.resolve("exchange.csv")))
        .anyMatch(row -> row.matches("\\d+,order,market-maker-\\d,0,south,.*,tick,\\d+,accepted"));
    assertThat(out.resolve("logins.csv"))
        .content()
        .contains("logon,ORDERS1,south", "logon,ORDERS2,south")
        .as("the logins beside an ITCH feed")
        .doesNotContain("DATA");
    assertThat(Files.readAllLines(out.resolve("stages.csv"))).hasSizeGreaterThan(1);
  }

  @Test
  void everyPromiseHoldsOnAnItchFeedThroughTheLossOfNorth() throws IOException {
    Path out = directory.resolve("out");
    Path file =
        scenario(
            "[exchange]\nfeed = 'moldudp64'\n[[faults]]\nat = '1s'\ndo = 'kill'\ntarget = 'north'\nfor = '2s'\n");

    int exitCode = Lab.run(file, out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(Files.readAllLines(out.resolve("exchange.csv")))
        .anyMatch(
            row -> row.matches("\\d+,order,market-maker-\\d,\\d+,south,.*,tick,\\d+,accepted"));
  }

  @Test
  void withTwoLogNodesASiteOneChoiceSettlesASplit() throws IOException {
    Path out = directory.resolve("out");
    String text =
        SMALL
                .replace("[cluster]", "[cluster]\nlanes = 4\nlog_nodes_per_site = 2")
                .replace("count = 2", "count = 4")
                .replace("\"4s\"", "\"12s\"")
            + """
            [[faults]]
            at = "0s"
            do = "cut"
            target = "north"
            peer = "south"
            for = "6s"
            [[faults]]
            at = "10s"
            do = "kill"
            target = "north.log2"
            """;

    int exitCode =
        Lab.run(Files.writeString(directory.resolve("t.toml"), text), out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(out.resolve("logs/witness.log")).content().contains("is chosen to lead all lanes");
    assertThat(out.resolve("status.csv"))
        .content()
        .contains("north.log/1", "north.log2/2", "south.log2/3")
        .doesNotContain("north.log/2");
    assertThat(Files.readAllLines(out.resolve("stages.csv")).stream().skip(1))
        .map(row -> row.substring(0, row.indexOf(',')))
        .as("the strategies with traced orders")
        .contains("market-maker-0", "market-maker-1", "market-maker-2", "market-maker-3");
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

  private Path scenario(String more) throws IOException {
    return Files.writeString(directory.resolve("test.toml"), SMALL + more);
  }
}
