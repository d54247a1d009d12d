package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Run;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the exchange, if it answered, and the log's members said at the end of a run. */
record FinalStatuses(Optional<ExchangeControl.Status> exchange, Survey survey) {
  /**
   * Asks the exchange, has it write its record, and asks the log. Call it after asking the
   * replicas, so that the log covers all that the other two have seen.
   */
  static FinalStatuses ask(Operator operator, List<String> strategyNames, Duration patience)
      throws IOException {
    ExchangeDesk desk = new ExchangeDesk(operator);
    // The record of a venue that traded on would lack orders that the log then holds as accepted.
    boolean stopped = desk.stopFixVenues();
    Optional<ExchangeControl.Status> exchange = desk.status(true, patience);
    Survey early = stopped ? operator.survey(patience) : null;
    if (exchange.isPresent()) {
      desk.writeCsv(strategyNames);
    }
    return new FinalStatuses(exchange, early == null ? operator.survey(patience) : early);
  }

  long ticksSent() {
    return exchange.map(ExchangeControl.Status::ticksSent).orElse(0L);
  }

  /** Returns the exchange's positions by strategy, then by symbol. */
  Map<Integer, Map<Integer, Long>> positions() {
    Map<Integer, Map<Integer, Long>> positions = new TreeMap<>();
    for (ExchangeControl.Position held :
        exchange.map(ExchangeControl.Status::positions).orElse(List.of())) {
      positions
          .computeIfAbsent(held.strategy(), key -> new TreeMap<>())
          .put(held.symbol(), held.quantity());
    }
    return positions;
  }

  List<Conditions.Member> members() {
    List<Conditions.Member> members = new ArrayList<>();
    for (Map.Entry<String, MemberStatus> member : Readiness.members(survey).entrySet()) {
      StatusMessage.LaneStatus lane = survey.lanes().get(member.getKey());
      members.add(
          new Conditions.Member(
              Names.nodeOf(member.getKey()), member.getValue(), lane == null ? "" : lane.halt()));
    }
    return members;
  }

  /** Returns each lane's log, in the directories that {@code layout} gives the log nodes. */
  List<Run.LaneLog> laneLogs(ClusterConfig layout) throws IOException {
    List<Run.LaneLog> lanes = new ArrayList<>();
    for (int lane = 0; lane < layout.topology().lanes(); lane++) {
      lanes.add(laneLog(lane, layout));
    }
    return lanes;
  }

  /** Returns a lane's endpoints at the two sites, starting with the one that committed most. */
  List<String> membersOf(int lane, Topology topology) {
    return Arrays.stream(Site.values())
        .map(site -> topology.logNodes().endpoint(site, lane))
        .sorted(Comparator.comparing(this::committed).reversed())
        .toList();
  }

  private long committed(String endpoint) {
    StatusMessage.LaneStatus status = survey.lanes().get(endpoint);
    return status == null ? 0 : status.position();
  }

  private Run.LaneLog laneLog(int lane, ClusterConfig layout) throws IOException {
    List<String> endpoints = membersOf(lane, layout.topology());
    List<Disk> disks = new ArrayList<>();
    for (String endpoint : endpoints) {
      disks.add(new DirectoryDisk(layout.dataDirectory(endpoint)));
      disks.add(new DirectoryDisk(layout.archiveDirectory(endpoint)));
    }
    return new Run.LaneLog(disks, committed(endpoints.get(0)));
  }
}
