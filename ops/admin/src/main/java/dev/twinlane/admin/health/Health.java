package dev.twinlane.admin.health;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.AdminMessage.LaneStatus;
import dev.twinlane.node.admin.AdminMessage.ReplicaStatus;
import dev.twinlane.node.admin.AdminMessage.StrategyStatus;
import dev.twinlane.node.admin.AdminMessage.WorkerStatus;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * What a {@link Survey} means.
 *
 * @param ready whether there are strategies, and each is trading and has a ready standby
 * @param tradingDay the last day whose open a lane has logged, or 0
 * @param waiting why the cluster or any of its members waits
 * @param alerts what needs an operator's attention, as far as one look can tell
 * @param drained the workers that an operator has moved emitters off
 * @param retired the workers that take no further strategies
 * @param members by node, each lane's place in the log
 */
public record Health(
    boolean ready,
    int tradingDay,
    List<String> waiting,
    List<Alert> alerts,
    List<String> drained,
    List<Integer> retired,
    List<StrategyHealth> strategies,
    Map<String, List<MemberStatus>> members,
    Map<String, WorkerHealth> workers,
    Map<String, String> unreachable) {
  /** How the {@code waiting} of a suspended strategy starts. */
  public static final String SUSPENDED = "suspended: ";

  /**
   * One strategy. {@code waiting} is empty if it trades and has a ready standby. {@code stopped} is
   * "halted", "runaway", "paused", "retired" or empty. {@code standbyLagNs} is -1 if it has no
   * standby. {@code hashes} is "agree", "differ" or "unchecked".
   */
  public record StrategyHealth(
      int number,
      String name,
      int lane,
      int worker,
      int movingTo,
      String home,
      String emitter,
      long epoch,
      boolean trading,
      boolean standbyReady,
      long standbyLagNs,
      String hashes,
      long agreedPosition,
      long cancelledUnsent,
      String stopped,
      String waiting,
      RiskHealth risk) {}

  /** One lane of one worker. */
  public record WorkerHealth(long position, long lagNs, int replicas, int loading, int emitting) {}

  /** Returns the alerts as lines of text. */
  @JsonProperty("alarms")
  List<String> alarms() {
    return alerts.stream().map(Alert::line).toList();
  }

  public static Health of(Topology topology, Survey survey) {
    List<String> waiting = new ArrayList<>();

    List<StrategyHealth> strategies = new ArrayList<>();
    Set<String> drained = new TreeSet<>();
    Set<Integer> retired = new TreeSet<>();
    RiskHealth.Index risks = new RiskHealth.Index(survey);
    boolean allLanesKnown = true;
    for (int lane = 0; lane < topology.lanes(); lane++) {
      LaneStatus view = survey.lane(lane).orElse(null);
      if (view == null) {
        waiting.add("lane " + lane + ": neither log node answers");
      } else {
        retired.addAll(view.retiredWorkers());
        drained.addAll(view.drainedWorkers());
        if (!survey.hasLeader(lane)) {
          waiting.add("lane " + lane + ": no leader; two of the three members must serve");
        }
        view.strategies()
            .forEach(status -> strategies.add(strategy(topology, survey, view, status, risks)));
      }
      allLanesKnown &= survey.hasLeader(lane);
    }
    strategies.sort(Comparator.comparingInt(StrategyHealth::number));
    if (strategies.isEmpty() && allLanesKnown) {
      waiting.add("no strategy is deployed");
    }
    Map<String, List<MemberStatus>> members = members(survey);
    members.forEach(
        (node, lanes) -> {
          for (MemberStatus member : lanes) {
            String place = Names.endpoint(node, member.lane()) + ": ";

            if (!member.waiting().isEmpty()) {
              waiting.add(place + member.waiting());
            }
          }
        });
    survey
        .lanes()
        .forEach(
            (endpoint, lane) -> {
              if (!lane.hasInputs()) {
                waiting.add(endpoint + ": it does not hear the exchange's feed and reports");
              }
            });
    IntPredicate spare =
        worker ->
            retired.contains(worker) && strategies.stream().noneMatch(s -> s.worker == worker);
    List<Alert> alerts = new ArrayList<>(NodeAlerts.of(topology, survey, members, spare));
    alerts.addAll(StrategyAlerts.of(topology.lanes(), survey, strategies));
    Map<String, WorkerHealth> workers = new TreeMap<>();
    survey.workers().forEach((endpoint, worker) -> workers.put(endpoint, worker(worker)));
    boolean ready =
        allLanesKnown
            && !strategies.isEmpty()
            && strategies.stream().allMatch(s -> s.waiting.isEmpty());
    return new Health(
        ready,
        tradingDay(survey),
        waiting,
        Alert.tidy(alerts),
        List.copyOf(drained),
        List.copyOf(retired),
        strategies,
        members,
        workers,
        survey.unreachable());
  }

  private static int tradingDay(Survey survey) {
    return survey.lanes().values().stream()
        .filter(lane -> lane.nextFeedSequence() > 0)
        .mapToInt(lane -> Sequences.day(lane.nextFeedSequence() - 1))
        .max()
        .orElse(0);
  }

  private static Map<String, List<MemberStatus>> members(Survey survey) {
    Map<String, List<MemberStatus>> members = new TreeMap<>();
    survey
        .lanes()
        .forEach(
            (endpoint, lane) ->
                members
                    .computeIfAbsent(Names.nodeOf(endpoint), node -> new ArrayList<>())
                    .add(lane.member()));
    if (survey.witness() != null) {
      members.put(Names.WITNESS, survey.witness().lanes());
    }
    return members;
  }

  private static WorkerHealth worker(WorkerStatus worker) {
    int emitting = 0;
    for (ReplicaStatus replica : worker.replicas()) {
      emitting += replica.emitting() ? 1 : 0;
    }
    return new WorkerHealth(
        worker.position(), worker.lagNs(), worker.replicas().size(), worker.loading(), emitting);
  }

  private static StrategyHealth strategy(
      Topology topology,
      Survey survey,
      LaneStatus view,
      StrategyStatus status,
      RiskHealth.Index risks) {
    Site emitter =
        status.emitter().equals(status.home().other().label())
            ? status.home().other()
            : status.home();
    int lane = view.member().lane();
    String waiting = "";
    if (!status.suspended().isEmpty()) {
      waiting = SUSPENDED + status.suspended();
    } else if (!status.trading()) {
      waiting = "not trading: " + obstacle(topology, survey, emitter, status, lane);
    } else if (!status.standbyReady()) {
      waiting = "no standby: " + obstacle(topology, survey, emitter.other(), status, lane);
    }
    RiskHealth risk = risks.of(status);
    return new StrategyHealth(
        status.strategy(),
        status.name(),
        lane,
        status.worker(),
        status.movingTo(),
        status.home().label(),
        status.emitter(),
        status.epoch(),
        status.trading(),
        status.standbyReady(),
        status.twins().standbyLagNs(),
        status.twins().hashes().name().toLowerCase(Locale.ROOT),
        status.twins().agreedPosition(),
        status.cancelledUnsent(),
        risks.stopped(status, risk),
        waiting,
        risk);
  }

  /** Returns the first thing amiss on the way from the log to one site's replica. */
  private static String obstacle(
      Topology topology, Survey survey, Site site, StrategyStatus status, int lane) {
    String logEndpoint = topology.logNodes().endpoint(site, lane);
    String endpoint = Names.endpoint(Names.worker(site, status.worker()), lane);
    LaneStatus log = survey.lanes().get(logEndpoint);
    WorkerStatus worker = survey.workers().get(endpoint);
    if (!survey.hasLeader(lane)) {
      return "lane " + lane + " has no leader";
    } else if (log == null) {
      return logEndpoint + " is unreachable";
    } else if (!log.member().waiting().isEmpty()) {
      return logEndpoint + " is not serving";
    } else if (worker == null) {
      return endpoint + " is unreachable";
    } else if (worker.replicas().stream()
        .anyMatch(r -> r.strategy() == status.strategy() && r.apart())) {
      return "its code is slow, and " + endpoint + " may be behind with it";
    } else if (worker.loading() > 0) {
      return endpoint + " is loading or catching up";
    }
    return endpoint
        + " has no fresh lease and grant: it is starting, behind, or cannot reach the exchange";
  }
}
