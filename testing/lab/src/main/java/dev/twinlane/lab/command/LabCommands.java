package dev.twinlane.lab.command;

import dev.twinlane.evidence.Evidence;
import dev.twinlane.evidence.Judgement;
import dev.twinlane.lab.Lab;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that run whole clusters on this machine. */
@Command(
    name = "lab",
    description = "Runs scenarios on a cluster of real processes on this machine.")
public final class LabCommands {
  private final PrintStream out;

  public LabCommands(PrintStream out) {
    this.out = out;
  }

  @Command(
      name = "run",
      description = "Runs one scenario, checks the promises and writes the evidence.")
  int run(
      @Parameters(paramLabel = "FILE", description = "The scenario.") Path scenario,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "Where the evidence goes.")
          Path directory,
      @Option(names = "--keep", description = "Keeps the nodes' data after a passing run.")
          boolean keep) {
    return Lab.run(scenario, directory, keep, out);
  }

  @Command(
      name = "up",
      description = "Starts a scenario's cluster and leaves it trading until Ctrl-C.")
  int up(
      @Parameters(paramLabel = "FILE", description = "The scenario.") Path scenario,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "Where the cluster's files go.")
          Path directory) {
    return Lab.up(scenario, directory, out);
  }

  @Command(name = "check", description = "Judges the promises again from a run's evidence.")
  int check(@Parameters(paramLabel = "DIR", description = "The evidence.") Path directory)
      throws IOException {
    Judgement judgement = Evidence.judge(directory);
    judgement.lines().forEach(out::println);
    return judgement.passed() ? 0 : 1;
  }

  @Command(
      name = "demo",
      description = "Starts a small cluster, kills North, brings it back and judges each promise.")
  public static final class Demo implements Callable<Integer> {
    @Option(
        names = "--keep-running",
        description = "Leaves the cluster and its dashboard up until Ctrl-C, and judges nothing.")
    boolean keepRunning;

    @Option(
        names = "--fix",
        description = "Trades through the gateway, at a FIX venue that is built on QuickFIX/J.")
    boolean fix;

    private final PrintStream out;

    public Demo(PrintStream out) {
      this.out = out;
    }

    @Override
    public Integer call() {
      return Lab.demo(out, keepRunning, fix);
    }
  }
}
