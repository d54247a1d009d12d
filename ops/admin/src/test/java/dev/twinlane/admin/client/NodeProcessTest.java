package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.host.Certificates;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Decorators;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.server.NodeProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes as real processes, started with the real JVM options. */
@Timeout(120)
class NodeProcessTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path directory;
  private ClusterConfig config;
  private final List<Process> processes = new ArrayList<>();

  /** Runs the exchange, which fails in the way named. */
  static final class Failing implements Decorators {
    private final boolean bug;

    private Failing(boolean bug) {
      this.bug = bug;
    }

    public static void main(String[] arguments) {
      NodeProcess.run(
          Path.of(arguments[0]), Names.EXCHANGE, new Failing(arguments[1].equals("bug")));
    }

    @Override
    public Environment environment(String endpoint, Environment real) {
      real.note("last words");
      real.background("disk")
          .submit(
              () -> {
                if (bug) {
                  throw new IllegalStateException("a broken invariant");
                }
                throw new IOException("cannot write /data/7.log: No space left on device");
              },
              never -> {});
      return real;
    }
  }

  @BeforeEach
  void writeCluster() throws IOException {
    config = TestCluster.write(directory, 7);
  }

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void aNodeServesAndKeepsItsDirectoryFromASecondProcess() throws Exception {
    assertThat(listens(start(NodeProcess.class, Names.EXCHANGE))).isTrue();
    Path data = config.node(Names.EXCHANGE).data();
    Files.move(data, data.resolveSibling("taken-away"));
    assertThat(outputOf(start(NodeProcess.class, Names.EXCHANGE), 2))
        .singleElement()
        .asString()
        .contains(data + " is in use by another process");
    try (Operator operator = new Operator(directory)) {
      assertThat(operator.survey(PATIENCE).unreachable()).hasSize(9);
      assertThatThrownBy(
              () ->
                  operator.ask(
                      Names.EXCHANGE,
                      "nothing",
                      ExchangeControl.CODEC,
                      new ExchangeControl.Open(),
                      PATIENCE))
          .hasMessage("exchange: refused: exchange has no service nothing");
    }
  }

  /** A process cannot be given another clock, so its certificates are given another date. */
  @ParameterizedTest
  @ValueSource(ints = {-20_000, 20_000})
  void aNodeThatBootsWithAWrongClockSaysSoAndStartsOnceItIsSet(int daysWrong) throws Exception {
    Path certificates = directory.resolve(ClusterFiles.CERTIFICATES);
    List<String> names = List.of(Names.EXCHANGE);
    Certificates.generate(certificates, 7, names, Instant.now().minus(Duration.ofDays(daysWrong)));

    assertThat(outputOf(start(NodeProcess.class, Names.EXCHANGE), 1))
        .singleElement()
        .asString()
        .contains("it is not valid at this machine's time");

    Certificates.generate(certificates, 7, names);
    assertThat(listens(start(NodeProcess.class, Names.EXCHANGE))).isTrue();
  }

  @Test
  void aFailedDiskStopsTheProcessWithOneLine() throws Exception {
    List<String> lines = outputOf(start(Failing.class, "disk"), 1);
    assertThat(lines).anyMatch(line -> line.endsWith("exchange note: last words"));
    assertThat(lines)
        .last()
        .asString()
        .endsWith("Z exchange STOPPED: cannot write /data/7.log: No space left on device");
  }

  @Test
  void aBugStopsTheProcessWithItsStackTrace() throws Exception {
    assertThat(outputOf(start(Failing.class, "bug"), 1))
        .anyMatch(
            line -> line.endsWith("STOPPED: java.lang.IllegalStateException: a broken invariant"))
        .anyMatch(line -> line.startsWith("\tat "));
  }

  private static boolean listens(Process node) {
    return node.inputReader(StandardCharsets.UTF_8)
        .lines()
        .anyMatch(line -> line.contains("listening at"));
  }

  private Process start(Class<?> main, String argument) throws IOException {
    List<String> arguments = List.of(directory.toString(), argument);
    Process process =
        NodeJvm.process(config.topology(), Names.EXCHANGE, main, arguments)
            .redirectErrorStream(true)
            .start();
    processes.add(process);
    return process;
  }

  private static List<String> outputOf(Process process, int exitCode) throws InterruptedException {
    List<String> lines =
        process
            .inputReader(StandardCharsets.UTF_8)
            .lines()
            .filter(line -> !line.startsWith("Picked up"))
            .toList();
    assertThat(process.waitFor()).as("%s", lines).isEqualTo(exitCode);
    return lines;
  }
}
