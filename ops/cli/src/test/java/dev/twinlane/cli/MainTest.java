package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.desk.ShellCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @TempDir static Path directory;

  @BeforeAll
  static void initCluster() throws IOException {
    new LocalCluster(Files.createDirectory(directory.resolve("c")))
        .configure(LocalCluster.toml(directory))
        .succeeded();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          frobnicate | frobnicate
          set --cluster DIR/c a --param note=Z\uFFFDrich | the locale cannot read
          lab | Missing required subcommand
          lab run DIR/none.toml | --out
          lab run DIR/none.toml --out DIR/out | none.toml
          lab check DIR/none | none
          sim --seeds 1-5 | is not a range of seeds
          sim --seeds 99999999999999999999..1 | is not a range of seeds
          sim --seeds 9..1 | 9..1
          status --cluster DIR | has no cluster.json
          status --cluster DIR/c --timeout 0 | --timeout: 0 is not from 1
          node --cluster DIR/c east.log | no node is named east.log
          node --cluster DIR/c exchange | no simulated exchange
          vouch --cluster DIR/c north.worker1 | only a log node or the witness
          handover --cluster DIR/c north.worker2 | neither a site nor a worker
          doctor --cluster DIR/c east.log | no node is named east.log
          maintenance begin --cluster DIR/c north | no node is named north
          site-gone --cluster DIR/c east | east
          cluster configure DIR/none.toml --cluster DIR/new | none.toml: there is no such cluster file
          cluster configure DIR/c/cluster.json --cluster DIR/new | cluster.json:1:
          cluster configure DIR/c/cluster.toml --cluster DIR/c --renew east.log | no node is named east.log
          cluster configure DIR/c/cluster.toml --cluster DIR/c/nodes/witness | ca.key
          deploy --cluster DIR/c --jar DIR/none.jar --class A --name a --symbols 1 --home north | none.jar: no such file
          deploy --cluster DIR/c --jar DIR/c/cluster.json --class A --name =a --symbols 1 --home north | --name
          deploy --cluster DIR/c --jar DIR/c/cluster.json --class A --name a --symbols X --home north | --symbols
          """)
  void badInputGetsOneLineAndChangesNothing(String line, String cause) {
    Outcome.of(line, directory).refused(cause);
    assertThat(directory.toFile().list()).containsExactly("c");
  }

  @Test
  void theDoctorWarnsOfAbsentPeersAndFailsAnotherNodesFiles() {
    String line = "doctor operator --cluster DIR/c";
    assertThat(Outcome.of(line, directory).succeeded())
        .contains("nothing listens there", "Warnings: 6.");
    assertThat(Outcome.of(line + " --strict", directory).exitCode()).isEqualTo(1);
    Outcome wrong = Outcome.of("doctor witness --cluster DIR/c/nodes/north.log", directory);
    assertThat(wrong.exitCode()).isEqualTo(1);
    assertThat(wrong.out()).containsPattern("FAIL +certificate .*witness.crt").contains("NOT FIT");
  }

  @Test
  void withNoArgumentsItListsItsCommandsUnderHeadings() {
    assertThat(Outcome.of(List.of()).succeeded())
        .containsSubsequence(
            "Watch a cluster:",
            " status ",
            "mend nodes:",
            " site-gone ",
            "Try and test:",
            " demo ");
  }

  @Test
  void itTellsItsRelease() {
    assertThat(Outcome.of(List.of("--version")).succeeded())
        .matches("twinlane \\d+\\.\\d+\\.\\d+\\S*\\n");
  }

  @Test
  void aShellReadsQuotedWordsBackUnchanged() throws Exception {
    Random random = new Random(1);
    String characters = "a '\"\\$`*?;&|<>(){}#~!\n\t";
    List<String> words = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      StringBuilder word = new StringBuilder();
      random
          .ints(random.nextInt(5), 0, characters.length())
          .forEach(at -> word.append(characters.charAt(at)));
      words.add(word.toString());
    }
    String script =
        words.stream()
            .map(ShellCommand::quote)
            .collect(Collectors.joining(" ", "printf '%s,' ", ""));
    assertThat(
            Outcome.of(new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start())
                .succeeded())
        .isEqualTo(String.join(",", words) + ",");
  }
}
