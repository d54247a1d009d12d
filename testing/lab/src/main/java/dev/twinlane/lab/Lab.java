package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Evidence;
import dev.twinlane.evidence.Judgement;
import dev.twinlane.evidence.LaneSupply;
import dev.twinlane.evidence.Run;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.rig.Resources;
import dev.twinlane.lab.rig.Rig;
import dev.twinlane.lab.rig.Workspace;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.lab.stages.MeterTables;
import dev.twinlane.lab.stages.StageTable;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Runs clusters of real processes on this machine. Each method returns the exit code, 0 if every
 * promise held and 1 if not, and throws {@link BadInputException} before it starts anything.
 */
public final class Lab {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long PROGRESS_LINES = 20;

  /** What is done with a cluster once its processes are started. */
  private interface Use<T> {
    T apply(Trial trial) throws IOException, InterruptedException;
  }

  private final Workload workload;
  private final Console console;
  private final Runnable afterSignal;

  /** {@code afterSignal} runs once the nodes are gone, if this process is told to stop. */
  Lab(Scenario scenario, PrintStream out, Runnable afterSignal) {
    this.workload = Workload.of(scenario);
    this.console = new Console(out);
    this.afterSignal = afterSignal;
  }

  /** Runs a scenario and writes its evidence to {@code out}; {@code keep} spares the bulk data. */
  public static int run(Path scenario, Path out, boolean keep, PrintStream console) {
    int exitCode = new Lab(Scenario.load(scenario), console, () -> {}).run(out, keep);
    console.println("The evidence and the nodes' logs are in " + out);
    return exitCode;
  }

  /** Starts a scenario's cluster and leaves it trading until this process is told to stop. */
  public static int up(Path scenario, Path out, PrintStream console) {
    return up(Scenario.load(scenario), out, console, () -> {});
  }

  static int up(Scenario scenario, Path out, PrintStream console, Runnable afterSignal) {
    Lab lab =
        new Lab(
            scenario,
            console,
            () -> {
              afterSignal.run();
              // Ctrl-C is how this command is meant to end, so it is no failure.
              Runtime.getRuntime().halt(0);
            });
    try (Workspace space = lab.claim(out)) {
      return lab.withCluster(
          space,
          false,
          trial -> {
            trial.stayUp(10 * SECOND_NS);
            return 0;
          });
    } catch (IOException | InterruptedException e) {
      return lab.failed(e);
    }
  }

  /** Runs the built-in demonstration in a temporary directory. */
  public static int demo(PrintStream console, boolean keepRunning, boolean fix) {
    return Demo.run(console, keepRunning, fix);
  }

  int run(Path out, boolean keep) {
    long durationNs = workload.scenario().durationNs();
    long progressEveryNs = Math.max(1, durationNs / PROGRESS_LINES / SECOND_NS) * SECOND_NS;
    try (Workspace space = claim(out)) {
      Conditions.IdleSync idleSync = Resources.idleSync(space.root());
      Run run = withCluster(space, true, trial -> trial.play(idleSync, progressEveryNs));
      replay(run, LaneSupply.IN_PLACE, space, console);
      new StageTable(
              space.traces(), run.openNs(), ClusterFiles.read(space.root()), workload.deployments())
          .write(space.root());
      MeterTables.write(
          space.traces(),
          space.root(),
          space.openNanoTime(),
          workload.scenario().venue().market().bursts(),
          durationNs);
      return judge(space, console, keep) ? 0 : 1;
    } catch (IOException | InterruptedException e) {
      return failed(e);
    }
  }

  /** Writes a run's evidence. */
  static void replay(Run run, LaneSupply lanes, Workspace space, Console console)
      throws IOException {
    console.print("Replaying the log from its start, and checking the promises.\n");
    Evidence.write(run, space.root(), lanes);
  }

  /** Prints the verdicts, and returns whether the run passed. */
  static boolean judge(Workspace space, Console console, boolean keep) throws IOException {
    Judgement judgement = Evidence.judge(space.root());
    judgement.lines().forEach(console::print);
    if (judgement.passed() && !keep) {
      space.removeBulk();
    }
    return judgement.passed();
  }

  private Workspace claim(Path out) throws IOException {
    Workspace space = Workspace.claim(out);
    try {
      Resources.check(workload, space.root());
      return space;
    } catch (BadInputException e) {
      space.close();
      throw e;
    }
  }

  private <T> T withCluster(Workspace space, boolean ends, Use<T> use)
      throws IOException, InterruptedException {
    Scenario scenario = workload.scenario();
    console.print(
        "Starting " + scenario.cluster().nodes().size() + " nodes, each its own process.");
    try (Rig rig = new Rig(scenario, workload.exchange(ends), space, console::fail)) {
      Thread hook = new Thread(() -> onSignal(rig), "stop-lab");
      Runtime.getRuntime().addShutdownHook(hook);
      try {
        rig.start();
        try (Operator operator = new Operator(space.root())) {
          return use.apply(new Trial(workload, rig, operator, console));
        }
      } finally {
        dismiss(hook);
      }
    }
  }

  private static void dismiss(Thread hook) throws InterruptedException {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException alreadyStopping) {
      hook.join();
    }
  }

  private void onSignal(Rig rig) {
    console.print("Stopping the cluster.");
    console.mute();
    try {
      rig.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    afterSignal.run();
  }

  private int failed(Exception cause) {
    if (cause instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    console.print("FAIL: " + Objects.requireNonNullElse(cause.getMessage(), cause));
    return 1;
  }
}
