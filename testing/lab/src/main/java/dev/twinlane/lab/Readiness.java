package dev.twinlane.lab;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges from a survey whether a new cluster is ready for the open. */
record Readiness(Workload workload, Topology topology) {
  /** Returns every strategy that the lanes know of. */
  static List<StatusMessage.StrategyStatus> strategies(Survey survey, Topology topology) {
    return IntStream.range(0, topology.lanes())
        .mapToObj(survey::lane)
        .flatMap(Optional::stream)
        .flatMap(lane -> lane.strategies().stream())
        .toList();
  }

  /** Returns each lane at each member that answered, by endpoint. */
  static Map<String, MemberStatus> members(Survey survey) {
    Map<String, MemberStatus> members = new TreeMap<>();
    survey.lanes().forEach((endpoint, lane) -> members.put(endpoint, lane.member()));
    StatusMessage.WitnessStatus witness = survey.witness();
    if (witness != null) {
      witness.lanes().forEach(l -> members.put(Names.endpoint(Names.WITNESS, l.lane()), l));
    }
    return members;
  }

  /** Returns why a strategy's code cannot run, if one's cannot. Waiting will not help then. */
  Optional<String> brokenStrategy(Survey survey) {
    return survey.workers().values().stream()
        .flatMap(worker -> worker.replicas().stream())
        .filter(replica -> !replica.problem().isEmpty())
        .map(r -> workload.deployments().get(r.strategy()).name() + " failed: " + r.problem())
        .findFirst();
  }

  /** Returns which node does not yet answer or serve, or nothing. */
  String notServing(Survey survey) {
    return Stream.concat(
            survey.unreachable().entrySet().stream()
                .map(silent -> silent.getKey() + " does not answer: " + silent.getValue()),
            members(survey).entrySet().stream()
                .filter(member -> member.getValue().role().equals("recovering"))
                .map(member -> member.getKey() + " is recovering: " + member.getValue().waiting()))
        .findFirst()
        .orElse("");
  }

  /** Returns what still keeps a strategy from trading with a ready standby, or nothing. */
  String missing(Survey survey) {
    long ready =
        strategies(survey, topology).stream().filter(s -> s.trading() && s.standbyReady()).count();
    int all = workload.deployments().size();
    return ready == all ? "" : ready + " of " + all + " strategies trade with a ready standby";
  }

  /** Returns whether every lane and every emitter is where it belongs. */
  boolean isAtHome(Survey survey) {
    Map<String, MemberStatus> members = members(survey);
    for (int lane = 0; lane < topology.lanes(); lane++) {
      String leader = topology.logNodes().name(topology.preferredLeaders().get(lane), lane);
      MemberStatus member = members.get(Names.endpoint(leader, lane));
      if (member == null || !member.role().equals("leader")) {
        return false;
      }
    }
    return strategies(survey, topology).stream()
        .allMatch(s -> s.emitter().equals(s.home().label()));
  }
}
