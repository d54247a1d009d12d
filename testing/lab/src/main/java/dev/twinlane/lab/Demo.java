package dev.twinlane.lab;

import dev.twinlane.lab.rig.Directories;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Runs {@code scenarios/demo.toml}, with an introduction for someone new. */
final class Demo {
  private static final String INTRODUCTION =
      """
      Twinlane keeps trading strategies running when a data center dies.

      This demo runs two data centers on this machine, north and south, with a witness that
      breaks ties and a simulated exchange. Every strategy runs at both sites: one copy sends
      orders while the other stands by. Watch south take over when north is killed, and hand
      back when it returns. Afterwards the exchange's own record is checked against the log.

      The verdicts use a few words of their own:
        log      every input, in one order, stored at two or more of north, south and the witness
        intent   an order, cancel or replace that a strategy has decided on
        replica  one site's copy of a strategy; the one that sends orders is the emitter
        epoch    a number that rises with each change of emitter, so the exchange can refuse an old one
      """;

  private static final String AT_A_FIX_VENUE =
      """
      This time the exchange is a FIX 4.4 venue, built on QuickFIX/J. It knows no epochs, and it
      would trade an order twice if it came twice. The cluster's gateway has to prevent that.
      """;

  private Demo() {}

  static int run(PrintStream console, boolean keepRunning, boolean fix) {
    try (InputStream file = Objects.requireNonNull(Demo.class.getResourceAsStream("/demo.toml"))) {
      String text = new String(file.readAllBytes(), StandardCharsets.UTF_8);
      Scenario scenario =
          Scenario.parse(
              fix
                  ? text.replace(
                      "[exchange]",
                      "[exchange]\nprotocol = 'fix'\nengine = 'quickfix'\nfeed = 'venue'")
                  : text,
              Path.of("demo.toml"));
      Path directory = Files.createTempDirectory("twinlane-demo-");
      console.println(fix ? INTRODUCTION + "\n" + AT_A_FIX_VENUE : INTRODUCTION);
      if (keepRunning) {
        console.println(
            "This time the market stays open until Ctrl-C, so there are no verdicts.\n");
        return Lab.up(scenario, directory, console, () -> remove(directory));
      }
      int exitCode = new Lab(scenario, console, () -> remove(directory)).run(directory, false);
      console.println("The evidence and the nodes' logs are in " + directory);
      console.println("To keep a cluster and its dashboard running: twinlane demo --keep-running");
      return exitCode;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void remove(Path directory) {
    try {
      Directories.delete(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
