package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.node.admin.WorkerPath;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Works out each strategy's state, and what it waits for, from what the log and its replicas say.
 */
final class StrategyDiagnosis {
  private final Topology topology;
  private final Survey survey;
  private final RiskHealth.Index risks;
  private final GatewayHealth gateway;
  private final RunningReplicas running;
  private final Map<Integer, String> problems = new HashMap<>();

  private record Verdict(StrategyState state, String detail) {}

  /** What a strategy waits for, and whether that keeps it from trading. */
  private record Wait(boolean stops, String words) {
    static final Wait NONE = new Wait(false, "");

    static Wait held(boolean flowing, String cause) {
      return new Wait(!flowing, (flowing ? "delayed: " : Health.NOT_TRADING) + cause);
    }
  }

  StrategyDiagnosis(Topology topology, Survey survey) {
    this.topology = topology;
    this.survey = survey;
    gateway = new GatewayHealth(topology, survey);
    risks = new RiskHealth.Index(survey);
    running = new RunningReplicas(survey);
    survey.workers().values().stream()
        .flatMap(worker -> worker.replicas().stream())
        .filter(replica -> !replica.problem().isEmpty())
        .forEach(replica -> problems.putIfAbsent(replica.strategy(), replica.problem()));
  }

  StrategyHealth of(LaneStatus view, StrategyStatus status) {
    int lane = view.member().lane();
    RiskHealth risk = risks.of(status);
    String stopped = risks.stopped(status, risk);
    Wait waiting = stopped.equals("retired") ? Wait.NONE : waiting(status, lane);
    Verdict verdict = judge(view, status, stopped, risk, waiting);
    return new StrategyHealth(
        status.strategy(),
        status.name(),
        verdict.state,
        withDoubt(detail(verdict, status, risk), status),
        lane,
        status.worker(),
        status.movingTo(),
        status.home().label(),
        status.emitter(),
        status.epoch(),
        verdict.state == StrategyState.TRADING,
        status.trading(),
        standbyReady(status, lane),
        status.twins().standbyLagNs(),
        hashes(status),
        status.twins().agreedPosition(),
        status.cancelledUnsent(),
        status.mishaps().unacknowledged(),
        status.code(),
        status.emission().away(),
        stopped,
        waiting.words,
        risk,
        risks.ration(status));
  }

  private boolean standbyReady(StrategyStatus status, int lane) {
    return status.standbyReady() && !running.lacks(emitter(status).other(), lane, status);
  }

  private static Site emitter(StrategyStatus status) {
    Site away = status.home().other();
    return status.emitter().equals(away.label()) ? away : status.home();
  }

  private static boolean isCopied(StrategyStatus status) {
    return status.mishaps().loneStateCopied() && !status.stopped().equals("retired");
  }

  private static String hashes(StrategyStatus status) {
    String verdict = status.twins().hashes().name().toLowerCase(Locale.ROOT);
    return isCopied(status) && !verdict.equals("differ") ? LoneState.HASHES : verdict;
  }

  private static String withDoubt(String detail, StrategyStatus status) {
    return isCopied(status) ? (detail.isEmpty() ? "" : detail + "; ") + LoneState.DOUBT : detail;
  }

  /** A strategy has one state, so its detail names whatever else would keep it from trading. */
  private String detail(Verdict verdict, StrategyStatus status, RiskHealth risk) {
    List<String> others = new ArrayList<>(risk.restraints());
    if (!status.suspended().isEmpty()) {
      others.add(StrategyState.SUSPENDED.label());
    }
    others.remove(verdict.state.label());
    if (others.isEmpty() || verdict.state == StrategyState.RETIRED) {
      return verdict.detail;
    }
    return (verdict.detail.isEmpty() ? "" : verdict.detail + "; ")
        + "also "
        + String.join(", ", others);
  }

  private Verdict judge(
      LaneStatus view, StrategyStatus status, String stopped, RiskHealth risk, Wait waiting) {
    int lane = view.member().lane();
    String problem = problems.getOrDefault(status.strategy(), "");
    if (!stopped.equals("retired") && survey.mayBeLedUnseen(topology, lane)) {
      String unseen = "lane " + lane + " has no leader in reach";
      return new Verdict(StrategyState.UNKNOWN, risk.halt().isEmpty() ? unseen : risk.halt());
    } else if (!stopped.isEmpty()) {
      StrategyState state = StrategyState.valueOf(stopped.toUpperCase(Locale.ROOT));
      return new Verdict(state, state == StrategyState.RUNAWAY ? risk.lastDenial() : risk.halt());
    } else if (!status.suspended().isEmpty()) {
      return new Verdict(StrategyState.SUSPENDED, status.suspended());
    } else if (!problem.isEmpty()) {
      return new Verdict(StrategyState.FAULTED, problem);
    }
    String detail = risk.halt().isEmpty() ? waiting.words : "a halt is on its way " + risk.halt();
    if (waiting.stops) {
      return new Verdict(StrategyState.WAITING, detail);
    } else if (status.groupStopped()) {
      return new Verdict(
          StrategyState.REDUCE_ONLY,
          view.losses().unjudged().isEmpty()
              ? "its group is stopped for its loss"
              : "its group's loss cannot be judged, or has stopped it");
    } else if (status.reduceOnly()) {
      return new Verdict(StrategyState.REDUCE_ONLY, detail);
    } else if (status.emission().afterHours()) {
      return new Verdict(
          StrategyState.TRADING,
          detail.isEmpty() ? "it sends orders while the market is closed" : detail);
    }
    return new Verdict(view.marketOpen() ? StrategyState.TRADING : StrategyState.CLOSED, detail);
  }

  private Wait waiting(StrategyStatus status, int lane) {
    Site emitter = emitter(status);
    if (!status.suspended().isEmpty()) {
      return new Wait(false, Health.SUSPENDED + status.suspended());
    }
    boolean flowing = status.emission().flowing() && !status.emission().expiring();
    Map.Entry<String, LaneStatus> log = survey.leader(lane).orElse(null);
    if (log == null) {
      return Wait.held(false, "lane " + lane + " has no leader");
    }
    boolean feedSilent = status.emission().feedSilent() && log.getValue().marketOpen();
    MemberStatus member = log.getValue().member();
    String leader = Names.nodeOf(log.getKey()) + ", the leader of lane " + lane;
    if (member.has(Trouble.Kind.DISK_FULL)) {
      return Wait.held(false, leader + ", has a full disk, and logs no ticks");
    } else if (!gateway.obstacle(status).isEmpty()) {
      return Wait.held(false, gateway.obstacle(status));
    } else if (!log.getValue().hasInputs()) {
      return Wait.held(flowing && !feedSilent, leader + ", does not hear the exchange");
    } else if (feedSilent && !status.emission().lostFeeds().isEmpty()) {
      String feeds = String.join(" and the feed ", status.emission().lostFeeds());
      return Wait.held(false, "it has no prices from the feed " + feeds + ": silent or late");
    } else if (feedSilent) {
      return Wait.held(
          false, "the feed is silent or catching up; only cancels, hedges and closing orders pass");
    }
    if (!status.trading()) {
      return Wait.held(flowing, status.emission().obstacle());
    }
    if (running.lacks(emitter, lane, status)) {
      return Wait.held(flowing, obstacle(emitter, status, lane));
    }
    if (running.missedReports(status) > 0) {
      return Wait.held(
          false,
          "it hears no ticks until it has heard "
              + running.missedReports(status)
              + " missed reports, at its order rate");
    }

    if (status.emission().expiring()) {
      return Wait.held(false, "all its intents for over a second have been cancelled unsent");
    }
    if (standbyReady(status, lane) && !gateway.delay(status).isEmpty()) {
      return Wait.held(true, gateway.delay(status));
    }
    return new Wait(
        false,
        standbyReady(status, lane)
            ? Copies.single(topology, survey, lane, status)
            : "no standby: " + obstacle(emitter.other(), status, lane));
  }

  /** Returns the first thing amiss on the way from the log to one site's replica. */
  private String obstacle(Site site, StrategyStatus status, int lane) {
    String logEndpoint = topology.logNodes().endpoint(site, lane);
    String endpoint = Names.endpoint(Names.worker(site, status.worker()), lane);
    LaneStatus log = survey.lanes().get(logEndpoint);
    WorkerStatus worker = survey.workers().get(endpoint);
    if (log == null) {
      return logEndpoint + " is unreachable";
    } else if (!log.member().waiting().isEmpty()) {
      return logEndpoint + " is not serving";
    } else if (worker == null) {
      return endpoint + " is unreachable";
    } else if (worker.replicas().stream()
        .anyMatch(r -> r.strategy() == status.strategy() && r.overloaded())) {
      return "its code needs more than a core, so it falls behind at " + endpoint;
    } else if (worker.loading() > 0) {
      return endpoint + " is loading or catching up";
    }
    return log.paths().stream()
        .filter(path -> path.worker().equals(Names.nodeOf(endpoint)) && !path.sickness().isEmpty())
        .map(WorkerPath::sickness)
        .findAny()
        .orElse(endpoint + " is starting or behind");
  }
}
