package dev.twinlane.admin.health;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.engine.TickRation;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.io.Names;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Survey} means.
 *
 * @param ready whether there are strategies, and each that is not retired has a ready standby and
 *     trades, or waits only for the market to open
 * @param tradingDay the last day whose open a lane has logged, or 0
 * @param waiting why the cluster or any of its members waits
 * @param alerts what needs an operator's attention, as far as one look can tell
 * @param drained the workers that an operator has moved emitters off
 * @param handedOver those of them that a handover keeps so
 * @param maintenance the nodes that are in maintenance
 * @param retired the workers that take no further strategies
 * @param logins at the venue, if the cluster has a gateway and that has a leader
 * @param feeds by endpoint, the feed handlers that answer
 * @param siteLoss by venue, what a site that falls silent would cost there
 * @param members by node, each lane's place in the log
 */
public record Health(
    boolean ready,
    int tradingDay,
    List<String> waiting,
    List<Alert> alerts,
    List<String> drained,
    List<String> handedOver,
    List<String> maintenance,
    List<Integer> retired,
    List<StrategyHealth> strategies,
    List<GatewayHealth.Login> logins,
    Map<String, String> siteLoss,
    Map<String, FeedControl.Status> feeds,
    Map<String, List<MemberStatus>> members,
    Map<String, WorkerHealth> workers,
    Map<String, String> unreachable,
    @Nullable WitnessRoom witness) {
  /** How the {@code waiting} of a suspended strategy starts. */
  static final String SUSPENDED = "suspended: ";

  /** The same of one whose orders have stopped, and are not merely delayed. */
  static final String NOT_TRADING = "not trading: ";

  /**
   * One strategy.
   *
   * @param detail why it is in its state, or empty
   * @param trading whether its state is {@link StrategyState#TRADING}
   * @param canSend whether a site could send its orders now, if it made any
   * @param standbyLagNs -1 if it has no standby
   * @param hashes "agree", "differ", "unchecked" or {@link LoneState#HASHES}
   * @param unacknowledged how many of its intents that were cancelled unsent nobody has
   *     acknowledged
   * @param code the start of its jar's hash, or empty if it is retired
   * @param away why it does not emit from home, or empty
   * @param stopped "halted", "runaway", "paused", "retired" or empty
   * @param waiting why its orders are delayed or stopped, or it has no ready standby, or empty
   */
  public record StrategyHealth(
      int number,
      String name,
      StrategyState state,
      String detail,
      int lane,
      int worker,
      int movingTo,
      String home,
      String emitter,
      long epoch,
      boolean trading,
      boolean canSend,
      boolean standbyReady,
      long standbyLagNs,
      String hashes,
      long agreedPosition,
      long cancelledUnsent,
      long unacknowledged,
      String code,
      String away,
      String stopped,
      String waiting,
      RiskHealth risk,
      TickRation.Summary ration) {}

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
    Set<String> handedOver = new TreeSet<>();
    Set<Integer> retired = new TreeSet<>();
    StrategyDiagnosis diagnosis = new StrategyDiagnosis(topology, survey);
    boolean allLanesKnown =
        topology.lanes() == OrderIds.MAX_LANES || survey.atWitness(topology.lanes()).isEmpty();
    if (!allLanesKnown) {
      waiting.add(Survey.LACKS_LANES);
    }
    for (int lane = 0; lane < topology.lanes(); lane++) {
      LaneStatus view = survey.lane(lane).orElse(null);
      if (view == null) {
        waiting.add("lane " + lane + ": neither log node answers");
      } else {
        retired.addAll(view.retiredWorkers());
        drained.addAll(view.drainedWorkers());
        handedOver.addAll(view.handedOver());
        if (!survey.hasLeader(lane)) {
          waiting.add("lane " + lane + ": no leader; two of the three members must serve");
        }
        view.strategies().forEach(status -> strategies.add(diagnosis.of(view, status)));
      }
      allLanesKnown &= survey.hasLeader(lane);
    }
    strategies.sort(Comparator.comparingInt(StrategyHealth::number));
    List<StrategyHealth> live = live(strategies);
    if (live.isEmpty() && allLanesKnown) {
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
    List<Alert> slow = SlowParts.of(topology, survey, members);
    alerts.addAll(slow);
    GatewayHealth gateway = new GatewayHealth(topology, survey);
    alerts.addAll(gateway.alerts(strategies));
    alerts.addAll(FeedAlerts.of(survey.feeds()));
    alerts.addAll(StrategyAlerts.of(topology.lanes(), survey, strategies, slow));
    Map<String, WorkerHealth> workers = new TreeMap<>();
    Set<Integer> ended =
        strategies.stream()
            .filter(s -> s.state == StrategyState.RETIRED)
            .map(StrategyHealth::number)
            .collect(Collectors.toSet());
    survey.workers().forEach((endpoint, worker) -> workers.put(endpoint, worker(worker, ended)));
    List<String> maintenance = maintenance(topology, survey);
    List<String> unspread = maintenance.isEmpty() ? gateway.handovers() : List.of();
    waiting.addAll(unspread);
    if (maintenance.isEmpty() && survey.gateways().size() > 1) {
      alerts.addAll(gateway.imbalanceAlerts());
    }
    boolean ready =
        allLanesKnown
            && unspread.isEmpty()
            && survey.lanes().values().stream().allMatch(lane -> lane.goneSite().isEmpty())
            && !live.isEmpty()
            && live.stream()
                .allMatch(s -> s.state.sound() && s.standbyReady && s.waiting.isEmpty());
    return new Health(
        ready,
        tradingDay(survey),
        waiting,
        Alert.tidy(alerts),
        List.copyOf(drained),
        List.copyOf(handedOver),
        maintenance,
        List.copyOf(retired),
        strategies,
        gateway.logins(),
        gateway.siteLoss(),
        survey.feeds(),
        members,
        workers,
        survey.unreachable(),
        WitnessRoom.of(survey));
  }

  static List<StrategyHealth> live(List<StrategyHealth> strategies) {
    return strategies.stream().filter(s -> s.state != StrategyState.RETIRED).toList();
  }

  private static List<String> maintenance(Topology topology, Survey survey) {
    Set<String> nodes = new TreeSet<>();
    for (int lane = 0; lane < topology.lanes(); lane++) {
      for (Entry.Maintenance one :
          survey.lane(lane).map(LaneStatus::maintenance).orElse(List.of())) {
        nodes.add(one.node(topology.logNodes().name(one.site(), lane)));
      }
    }
    return List.copyOf(nodes);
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
    survey
        .gateways()
        .forEach(
            (endpoint, gateway) ->
                members
                    .computeIfAbsent(Names.nodeOf(endpoint), node -> new ArrayList<>())
                    .add(gateway.member()));
    if (survey.witness() != null) {
      members.put(Names.WITNESS, survey.witness().lanes());
    }
    return members;
  }

  /** A retired strategy keeps its right to emit, but sends nothing. */
  private static WorkerHealth worker(WorkerStatus worker, Set<Integer> retired) {
    int emitting = 0;
    for (ReplicaStatus replica : worker.replicas()) {
      emitting += replica.emitting() && !retired.contains(replica.strategy()) ? 1 : 0;
    }
    return new WorkerHealth(
        worker.position(), worker.lagNs(), worker.replicas().size(), worker.loading(), emitting);
  }
}
