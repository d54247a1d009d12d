package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Run;
import dev.twinlane.io.Names;
import dev.twinlane.lab.rig.Workspace;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Gathers from a cluster's nodes, while they still run, what the evidence is made of. */
record Collector(
    Workload workload, Operator operator, Workspace space, long openNs, List<Fault> faults) {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** How a run ended. {@code unsettled} is why the cluster did not settle, or empty. */
  record Ending(String unsettled, List<Run.LastReplica> replicas, FinalStatuses last) {}

  /** What was measured of the disk, the links and the processes. */
  record Measured(
      Conditions.IdleSync idleSync,
      Conditions.ShaperError shaperError,
      Map<String, Conditions.Usage> processes) {}

  /** Lets the cluster settle, and asks the nodes for their last states. */
  Ending settle(Monitor monitor) throws IOException, InterruptedException {
    NavigableMap<Integer, Settling.Placed> placed = placed(operator.survey(PATIENCE));
    Ending ending = settle(monitor, placed);
    // A deployment that ended meanwhile is in the log, so its replicas are evidence too.
    boolean grown = !placed.keySet().containsAll(placed(ending.last.survey()).keySet());
    return grown && ending.unsettled.isEmpty() ? settle(monitor) : ending;
  }

  private Ending settle(Monitor monitor, NavigableMap<Integer, Settling.Placed> placed)
      throws IOException, InterruptedException {
    Settling settling =
        new Settling(operator.config().topology(), List.copyOf(placed.values()), faults);
    String unsettled = monitor.settle(settling);
    List<Run.LastReplica> replicas = settling.liveReplicas(operator.surveyWithPositions(PATIENCE));
    List<String> names =
        IntStream.rangeClosed(0, placed.lastKey())
            .mapToObj(i -> placed.containsKey(i) ? placed.get(i).name() : "#" + i)
            .toList();
    return new Ending(unsettled, replicas, FinalStatuses.ask(operator, names, PATIENCE));
  }

  /** Returns the scenario's strategies by number, and those that an operator has added. */
  private NavigableMap<Integer, Settling.Placed> placed(Survey survey) {
    NavigableMap<Integer, Settling.Placed> placed = new TreeMap<>();
    workload.deployments().forEach(d -> placed.put(d.strategy(), Settling.Placed.of(d)));
    survey
        .lanes()
        .forEach(
            (endpoint, lane) -> {
              for (StatusMessage.StrategyStatus s : lane.strategies()) {
                placed.putIfAbsent(
                    s.strategy(),
                    new Settling.Placed(
                        s.strategy(), s.name(), Names.laneOf(endpoint), s.worker()));
              }
            });
    return placed;
  }

  /** Completes the run from the nodes' files, which lie where {@code layout} has them. */
  Run collect(Ending ending, ClusterConfig layout, Measured measured) throws IOException {
    // A FIX venue has no archive, and writes straight to the evidence.
    if (ending.last.exchange().isPresent() && !layout.topology().hasGateway()) {
      ExchangeDesk.takeCsv(layout, space.root());
    }
    return new Run(
        conditions(ending, measured),
        layout.topology().clusterId(),
        openNs,
        workload.scenario().venue().fix().numbered(workload.scenario().symbols()),
        ending.last.laneLogs(layout),
        workload.jars(),
        space.hashLogs(),
        ending.replicas,
        ending.last.positions());
  }

  private Conditions conditions(Ending ending, Measured measured) {
    Scenario scenario = workload.scenario();
    Scenario.Links links = scenario.links();
    return new Conditions(
        scenario.name(),
        scenario.seed(),
        scenario.durationNs(),
        scenario.measure().fromNs(),
        scenario.measure().toNs(),
        new Conditions.RoundTrips(
            links.northSouthNs(),
            links.northWitnessNs(),
            links.southWitnessNs(),
            links.northExchangeNs(),
            links.southExchangeNs(),
            links.jitterNs()),
        operator.config().topology().settings().failureTimeoutNs(),
        scenario.venue().reportDelayNs(),
        scenario.cluster().gateway(),
        operator.config().topology().logNodes(),
        faults,
        ending.unsettled,
        ending.last.members(),
        ending.last.ticksSent(),
        measured.idleSync,
        measured.shaperError,
        measured.processes);
  }
}
