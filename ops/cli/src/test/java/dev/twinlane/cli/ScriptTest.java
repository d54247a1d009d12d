package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code ./twinlane} in a small checkout, with stand-ins for the JDK and Maven. */
class ScriptTest {
  private static final List<String> TOOLS =
      List.of(
          "cat",
          "cksum",
          "cp",
          "dirname",
          "find",
          "flock",
          "head",
          "ls",
          "mkdir",
          "mv",
          "readlink",
          "rm",
          "sed",
          "sleep",
          "sort",
          "tail",
          "tr");

  @TempDir Path directory;
  private Path checkout;
  private Path bin;
  private Path source;

  @BeforeEach
  void makeCheckout() throws IOException {
    checkout = directory.resolve("my checkout");
    bin = Files.createDirectories(directory.resolve("jdk/bin"));
    source = Files.createDirectories(checkout.resolve("ops/cli/src/main")).resolve("A.java");
    Files.writeString(source, "1");
    Files.copy(Outcome.ROOT.resolve("twinlane"), checkout.resolve("twinlane"));
    for (String tool : TOOLS) {
      for (String place : System.getenv("PATH").split(File.pathSeparator, -1)) {
        if (Files.isExecutable(Path.of(place, tool)) && !Files.exists(bin.resolve(tool))) {
          Files.copy(Path.of(place, tool), bin.resolve(tool));
        }
      }
    }
    java("17.0.15");
    tool("javac", "");
    tool(
        "mvn",
        """
        echo built >>builds
        sleep 0.3
        mkdir -p ops/cli/target/lib sdk/examples/target
        : >ops/cli/target/twinlane-cli.jar
        : >sdk/examples/target/twinlane-examples.jar
        """);
  }

  @Test
  void buildsOnceForEachStateOfTheSources() throws Exception {
    Process first = start("status", "two words");
    Process second = start("status");
    assertThat(Outcome.of(first).succeeded())
        .endsWith("[status][two words]")
        .doesNotContain("examples");
    Outcome.of(second).succeeded();
    assertThat(Outcome.of(start("sim")).succeeded()).contains("twinlane-examples.jar");
    assertThat(builds()).hasSize(1);
    Files.writeString(source, "2");
    Outcome.of(start()).succeeded();
    Files.delete(source);
    Outcome.of(start()).succeeded();
    assertThat(builds()).hasSize(3);
  }

  @Test
  void aFailedBuildRunsNothingAndIsTriedAgain() throws Exception {
    tool("mvn", "echo built >>builds; echo 'A.java: error'; exit 1");
    for (int i = 0; i < 2; i++) {
      Outcome outcome = Outcome.of(start("demo"));
      assertThat(outcome.exitCode()).isEqualTo(1);
      assertThat(outcome.err()).contains("A.java: error", "the build failed");
      assertThat(outcome.out()).isEmpty();
    }
    assertThat(builds()).hasSize(2);
  }

  @Test
  void eachMissingToolGetsOneLine() throws Exception {
    Files.delete(bin.resolve("javac"));
    Outcome.of(start("demo")).refused("only a JRE");
    Files.delete(bin.resolve("mvn"));
    Outcome.of(start("demo")).refused("install Maven");
    java("1.8.0_402");
    Outcome.of(start("demo")).refused("is Java 8; Twinlane needs Java 17");
    java("11.0.2");
    Outcome.of(start("demo")).refused("is Java 11");
    Files.delete(bin.resolve("java"));
    Outcome.of(start("demo")).refused("no java on the PATH");
  }

  @Test
  void javaIsNotStartedToLearnAVersionThatItsReleaseFileGives() throws Exception {
    tool("java", "printf '[%s]' \"$@\"");
    Path release = bin.resolveSibling("release");
    Files.writeString(release, "IMPLEMENTOR=\"Any\"\nJAVA_VERSION=\"21.0.2\"\n");
    assertThat(Outcome.of(start("halt")).succeeded()).endsWith("[halt]");
    java("11.0.2");
    Files.writeString(release, "JAVA_VERSION=\"11.0.2\"\n");
    Outcome.of(start("halt")).refused("is Java 11");
  }

  private List<String> builds() throws IOException {
    return Files.readAllLines(checkout.resolve("builds"));
  }

  private void java(String version) throws IOException {
    tool(
        "java",
        """
        if [ "$2" = -version ]; then
          printf '    java.home = %%s\\nopenjdk version "%s"\\n' "$PATH/.." >&2
        else
          printf '[%%s]' "$@"
        fi
        """
            .formatted(version));
  }

  private void tool(String name, String body) throws IOException {
    Files.writeString(bin.resolve(name), "#!/bin/sh\n" + body);
    Files.setPosixFilePermissions(bin.resolve(name), PosixFilePermissions.fromString("rwx------"));
  }

  private Process start(String... arguments) throws IOException {
    ProcessBuilder script = new ProcessBuilder("/bin/sh", checkout.resolve("twinlane").toString());
    script.command().addAll(List.of(arguments));
    script.environment().clear();
    script.environment().put("PATH", bin.toString());
    return script.start();
  }
}
