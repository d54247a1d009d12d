package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Run;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.faults.Commands;
import dev.twinlane.lab.faults.OutsideFaults;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.remote.Meters;
import dev.twinlane.lab.rig.Workspace;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.market.Reading;
import dev.twinlane.server.HostedVenue;
import dev.twinlane.wire.Sequences;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Takes a cluster that runs on other machines through a scenario, and judges it like a lab run.
 * Faults of machines are made by someone else, and are timed here.
 */
public final class Audit {
  /** Holds the exchange's time of the open, which ties the evidence to the nodes' own output. */
  public static final String OPEN_FILE = "open-ns.txt";

  private static final Duration GLANCE = Duration.ofMillis(200);
  private static final long PROGRESS_EVERY_NS = 10_000_000_000L;

  private record Played(Run run, Gatherer lanes) {}

  private final Operator operator;
  private final Scenario scenario;
  private final Workload workload;
  private final OutsideFaults outside;
  private final Console console;

  /** Throws {@link BadInputException} unless the cluster plays the scenario's market. */
  public Audit(Path scenarioFile, Operator operator, PrintStream out) {
    this.operator = operator;
    ExchangeConfig exchange =
        HostedVenue.of(operator.config()).orElse(null) instanceof SimulatedExchange simulated
            ? simulated.config()
            : null;
    Reading reading = exchange == null ? Reading.LATEST : exchange.market().options().reading();
    scenario =
        Scenario.load(scenarioFile.toAbsolutePath().normalize(), reading)
            .on(operator.config().topology());
    workload = Workload.of(scenario);
    outside = new OutsideFaults(scenario);
    console = new Console(out);
    if (exchange == null
        || exchange.durationNs() == ExchangeConfig.ENDLESS
        || exchange.days() == Sequences.MAX_DAYS) {
      throw new BadInputException("the market never closes; set closes in cluster.toml");
    } else if (exchange.durationNs() != scenario.venue().days().openNs()
        || exchange.days() != scenario.venue().days().count()
        || exchange.seed() != scenario.seed()
        || !exchange.market().equals(scenario.venue().market())) {
      throw new BadInputException(scenarioFile + ": the cluster was made with another market");
    }
  }

  /** Returns whether the cluster settled and kept its promises. {@code keep} spares the log. */
  public boolean run(Path out, boolean keep) throws IOException, InterruptedException {
    try (Workspace space = Workspace.claim(out)) {
      Played played = play(space, keep);
      Lab.replay(played.run, played.lanes, space, console);
      return Lab.judge(space, console, keep);
    }
  }

  private Played play(Workspace space, boolean keep) throws IOException, InterruptedException {
    ExchangeDesk desk = new ExchangeDesk(operator);
    Opening opening = new Opening(workload, operator, console);
    opening.awaitNodes();
    Conditions.IdleSync idleSync = Meters.probe(operator);
    opening.deploy();
    long openNs = desk.open();
    Files.writeString(space.root().resolve(OPEN_FILE), openNs + "\n");
    Timeline timeline = desk.timeline();
    console.countFrom(timeline);
    space.noteOpen(timeline.openNanoTime());
    try (Meters meters = new Meters(operator, space.hashLogs(), timeline);
        Commands commands = new Commands(scenario, operator, timeline, console::say);
        Monitor monitor =
            new Monitor(
                new Samples(space.root(), operator.config().topology(), meters, Map::of),
                operator,
                timeline,
                console,
                PROGRESS_EVERY_NS)) {
      watch(monitor, timeline);
      List<Fault> faults =
          Stream.concat(outside.happened().stream(), commands.happened().stream())
              .sorted(Comparator.comparingLong(Fault::startNs))
              .toList();
      Collector collector = new Collector(workload, operator, space, openNs, faults);
      Collector.Ending ending = collector.settle(monitor);
      Collector.Measured measured =
          new Collector.Measured(idleSync, new Conditions.ShaperError(0, 0, 0), meters.finish());
      Gatherer gatherer = new Gatherer(operator, space, ending.last(), console, keep);
      console.print("Copying the log and the exchange's record.");
      if (ending.last().exchange().isPresent()) {
        gatherer.copyExchangeCsv();
      }
      return new Played(collector.collect(ending, gatherer.copies(), measured), gatherer);
    }
  }

  private void watch(Monitor monitor, Timeline timeline) throws IOException, InterruptedException {
    while (timeline.nowNs() < scenario.durationNs()
        || (!outside.pending().isEmpty() && timeline.nowNs() < outside.deadlineNs())) {
      Monitor.Look look = monitor.look(GLANCE.toNanos(), GLANCE);
      outside.see(look.askedNs(), look.answering()::contains);
    }
    if (!outside.pending().isEmpty()) {
      console.fail(outside.pending());
    }
  }
}
