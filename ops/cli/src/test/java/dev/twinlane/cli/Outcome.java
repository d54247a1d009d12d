package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** What one command printed and returned. */
record Outcome(int exitCode, String out, String err) {
  static final Path ROOT = Path.of(System.getProperty("twinlane.root"));

  /** Runs the command in this JVM. */
  static Outcome of(List<String> arguments) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    int exitCode =
        Main.run(
            new PrintStream(out, true, StandardCharsets.UTF_8),
            new PrintStream(err, true, StandardCharsets.UTF_8),
            arguments.toArray(String[]::new));
    return new Outcome(
        exitCode, out.toString(StandardCharsets.UTF_8), err.toString(StandardCharsets.UTF_8));
  }

  /** Runs words separated by spaces, in which {@code DIR} and {@code ROOT} stand for paths. */
  static Outcome of(String line, Path directory) {
    return of(
        Arrays.stream(line.split(" ", -1))
            .map(word -> word.replace("DIR", directory.toString()).replace("ROOT", ROOT.toString()))
            .toList());
  }

  /** Waits for a process that prints little. */
  static Outcome of(Process process) throws IOException, InterruptedException {
    String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Outcome(process.waitFor(), out, err);
  }

  String succeeded() {
    assertThat(exitCode).as("%s", this).isZero();
    return out;
  }

  void refused(String cause) {
    assertThat(exitCode).as("%s", this).isEqualTo(2);
    assertThat(err).hasLineCount(1).contains(cause);
  }
}
