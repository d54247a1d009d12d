package dev.twinlane.lab;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Run;
import dev.twinlane.lab.faults.Injector;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.rig.Machine;
import dev.twinlane.lab.rig.Rig;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.server.Operator;
import dev.twinlane.server.Survey;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Takes a started cluster through a scenario: deploy, open, faults, settle. */
final class Trial {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long HOMECOMING_NS = 15 * SECOND_NS;
  private static final Duration START_PATIENCE = Duration.ofSeconds(90);
  private static final long SLOWEST_FILL_BYTES_PER_SECOND = 25 << 20;
  private static final long QUICK_LOOK_NS = SECOND_NS / 5;
  private static final Duration GLANCE = Duration.ofNanos(QUICK_LOOK_NS);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Workload workload;
  private final Scenario scenario;
  private final Rig rig;
  private final Operator operator;
  private final Console console;

  Trial(Workload workload, Rig rig, Operator operator, Console console) {
    this.workload = workload;
    this.scenario = workload.scenario();
    this.rig = rig;
    this.operator = operator;
    this.console = console;
  }

  /** Plays the scenario to its end. Throws {@link IOException} if trading never starts. */
  Run play(Conditions.IdleSync idleSync, long progressEveryNs)
      throws IOException, InterruptedException {
    long openNs = open();
    Timeline timeline = timeline();
    try (Injector injector = new Injector(scenario, rig, operator, timeline, console);
        Monitor monitor = new Monitor(samples(), operator, timeline, console, progressEveryNs)) {
      injector.start();
      while (console.failure().isEmpty()
          && (timeline.nowNs() < scenario.durationNs() || !injector.isDone())) {
        monitor.look(lookEveryNs(), GLANCE);
      }
      Settling settling =
          new Settling(
              rig.config().topology(),
              workload.deployments().stream().map(Settling.Seated::of).toList(),
              injector.happened());
      String unsettled = monitor.settle(settling);
      List<Run.LastReplica> replicas =
          settling.liveReplicas(operator.surveyWithPositions(PATIENCE));
      return new Collector(workload, rig, operator, idleSync)
          .collect(openNs, injector.happened(), replicas, unsettled, PATIENCE);
    }
  }

  /** Opens the market, plays the faults, and goes on until the thread is interrupted. */
  void stayUp(long progressEveryNs) throws IOException, InterruptedException {
    open();
    for (Machine machine : rig.machines()) {
      console.print("  " + machine.name() + " is process " + machine.pid());
    }
    console.print("The cluster is up. Ctrl-C stops it. To look at it:");
    console.print("  ./twinlane status --cluster " + rig.space().root());
    Timeline timeline = timeline();
    try (Injector injector = new Injector(scenario, rig, operator, timeline, console);
        Monitor monitor = new Monitor(samples(), operator, timeline, console, progressEveryNs)) {
      injector.start();
      while (true) {
        monitor.look(injector.isDone() ? SECOND_NS : lookEveryNs(), GLANCE);
      }
    }
  }

  /** A look costs the nodes time, which should not show in a run that only measures latency. */
  private long lookEveryNs() {
    return scenario.faults().isEmpty() ? SECOND_NS : QUICK_LOOK_NS;
  }

  private long open() throws IOException, InterruptedException {
    Readiness readiness = new Readiness(workload, rig.config().topology());
    await(START_PATIENCE, readiness::notServing);
    console.print("Deploying " + workload.deployments().size() + " strategies to both sites.");
    for (Map.Entry<String, byte[]> jar : workload.jars().entrySet()) {
      List<Deployment> users =
          workload.deployments().stream().filter(d -> d.jarHash().equals(jar.getKey())).toList();
      operator.deploy(jar.getValue(), users, START_PATIENCE);
    }
    long stateBytes = workload.deployments().stream().mapToLong(Deployment::stateBytes).sum();
    Duration patience = START_PATIENCE.plusSeconds(2 * stateBytes / SLOWEST_FILL_BYTES_PER_SECOND);
    Function<Survey, String> notReady =
        survey -> {
          readiness.brokenStrategy(survey).ifPresent(console::fail);
          return readiness.missing(survey);
        };
    await(patience, notReady);
    // Some links make home a bad place to trade from, so the wait for it is not insisted on.
    long giveUpNs = System.nanoTime() + HOMECOMING_NS;
    await(
        patience,
        survey ->
            readiness.isAtHome(survey) || System.nanoTime() > giveUpNs
                ? notReady.apply(survey)
                : "lanes and emitters are moving home");
    console.print("Every strategy is ready at both sites. The market opens.");
    rig.shaper().takeLateness();
    return new ExchangeDesk(operator).open();
  }

  private Samples samples() throws IOException {
    return new Samples(rig.space().root(), rig.config(), rig.machines());
  }

  private Timeline timeline() throws IOException {
    Timeline timeline = new ExchangeDesk(operator).timeline();
    console.countFrom(timeline);
    return timeline;
  }

  private void await(Duration patience, Function<Survey, String> missing)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    long tellAtNs = startNs + 10 * SECOND_NS;
    while (true) {
      String reason = missing.apply(operator.survey(PATIENCE));
      if (!console.failure().isEmpty()) {
        throw new IOException(console.failure());
      } else if (reason.isEmpty()) {
        return;
      } else if (System.nanoTime() - startNs > patience.toNanos()) {
        throw new IOException("not ready after " + patience.toSeconds() + " s: " + reason);
      } else if (System.nanoTime() > tellAtNs) {
        tellAtNs += 10 * SECOND_NS;
        console.print("Still waiting: " + reason);
      }
      TimeUnit.NANOSECONDS.sleep(QUICK_LOOK_NS);
    }
  }
}
