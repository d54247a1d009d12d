package dev.twinlane.lab;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Run;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.rig.Rig;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.lab.shaper.Shaper;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.server.Operator;
import dev.twinlane.server.Survey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Gathers from a cluster's nodes, while they still run, what the evidence is made of. */
record Collector(Workload workload, Rig rig, Operator operator, Conditions.IdleSync idleSync) {
  /**
   * Asks the replicas, then the exchange, then the log, so that the log covers all that the other
   * two have seen.
   *
   * @param unsettled why the cluster did not settle, or empty
   */
  Run collect(
      long openNs,
      List<Fault> faults,
      List<Run.LastReplica> replicas,
      String unsettled,
      Duration patience)
      throws IOException, InterruptedException {
    ExchangeDesk desk = new ExchangeDesk(operator);
    Optional<ExchangeControl.Status> exchange = desk.status(true, patience);
    Map<Integer, Map<Integer, Long>> positions = new TreeMap<>();
    if (exchange.isPresent()) {
      desk.writeCsv(rig.space().root());
      for (ExchangeControl.Position held : exchange.get().positions()) {
        positions
            .computeIfAbsent(held.strategy(), key -> new TreeMap<>())
            .put(held.symbol(), held.quantity());
      }
    }
    Survey survey = operator.survey(patience);
    List<Run.LaneLog> lanes = new ArrayList<>();
    for (int lane = 0; lane < rig.config().topology().lanes(); lane++) {
      lanes.add(laneLog(lane, survey));
    }
    long ticksSent = exchange.map(ExchangeControl.Status::ticksSent).orElse(0L);
    return new Run(
        conditions(faults, unsettled, survey, ticksSent),
        rig.config().topology().clusterId(),
        openNs,
        workload.scenario().symbols(),
        lanes,
        workload.jars(),
        rig.space().hashLogs(),
        replicas,
        positions);
  }

  private Conditions conditions(List<Fault> faults, String unsettled, Survey survey, long ticksSent)
      throws InterruptedException {
    Scenario scenario = workload.scenario();
    Scenario.Links links = scenario.links();
    List<Conditions.Member> members = new ArrayList<>();
    for (Map.Entry<String, MemberStatus> member : Readiness.members(survey).entrySet()) {
      AdminMessage.LaneStatus lane = survey.lanes().get(member.getKey());
      members.add(
          new Conditions.Member(
              Names.nodeOf(member.getKey()), member.getValue(), lane == null ? "" : lane.halt()));
    }
    Shaper.Lateness late = rig.shaper().takeLateness().orElse(new Shaper.Lateness(0, 0, 0));
    return new Conditions(
        scenario.name(),
        scenario.seed(),
        scenario.durationNs(),
        scenario.measure().fromNs(),
        scenario.measure().toNs(),
        new Conditions.RoundTrips(
            links.northSouthNs(),
            links.northExchangeNs(),
            links.southExchangeNs(),
            links.jitterNs()),
        faults,
        unsettled,
        members,
        ticksSent,
        idleSync,
        new Conditions.ShaperError(late.p50Ns(), late.p99Ns(), late.maxNs()),
        rig.usage());
  }

  /** Lists the lane's directories, starting with the site that has committed most. */
  private Run.LaneLog laneLog(int lane, Survey survey) throws IOException {
    Function<String, Long> committed =
        endpoint -> {
          AdminMessage.LaneStatus status = survey.lanes().get(endpoint);
          return status == null ? 0 : status.position();
        };
    List<String> endpoints =
        Arrays.stream(Site.values())
            .map(site -> Names.endpoint(Names.logNode(site), lane))
            .sorted(Comparator.comparing(committed).reversed())
            .toList();
    List<Disk> disks = new ArrayList<>();
    for (String endpoint : endpoints) {
      disks.add(new DirectoryDisk(rig.config().dataDirectory(endpoint)));
      disks.add(new DirectoryDisk(rig.config().archiveDirectory(endpoint)));
    }
    return new Run.LaneLog(disks, committed.apply(endpoints.get(0)));
  }
}
