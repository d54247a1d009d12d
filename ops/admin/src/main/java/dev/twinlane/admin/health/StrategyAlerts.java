package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Lifting;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.engine.TickRation;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.Mishaps;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.RationEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The alerts about strategies that one {@link Survey} shows. */
final class StrategyAlerts {
  /** For how much log time an alert outlasts a denial or a cancellation. */
  static final long RECENT_NS = TimeUnit.MINUTES.toNanos(2);

  /** A mismatch mends itself in a moment, but its cause does not. */
  static final long MISMATCH_RECENT_NS = TimeUnit.MINUTES.toNanos(15);

  /** One alert for all the strategies that a worker lets down. */
  private record Shared(AlertKind kind, String subject) {}

  private final Survey survey;
  private final List<Alert> slowParts;
  private final Map<Integer, StrategyHealth> byNumber = new HashMap<>();
  private final Map<Shared, List<StrategyHealth>> shared = new HashMap<>();
  private final List<Alert> alerts = new ArrayList<>();

  private StrategyAlerts(Survey survey, List<StrategyHealth> strategies, List<Alert> slowParts) {
    this.survey = survey;
    this.slowParts = slowParts;
    strategies.forEach(strategy -> byNumber.put(strategy.number(), strategy));
  }

  static List<Alert> of(
      int lanes, Survey survey, List<StrategyHealth> strategies, List<Alert> slowParts) {
    StrategyAlerts found = new StrategyAlerts(survey, strategies, slowParts);
    for (int lane = 0; lane < lanes; lane++) {
      boolean led = survey.hasLeader(lane);
      survey.lane(lane).ifPresent(view -> found.checkLane(view, led));
    }
    survey.workers().values().forEach(worker -> worker.replicas().forEach(found::checkReplica));
    found.shared.forEach(found::addShared);
    for (RiskHealth.Halt halt : RiskHealth.overNobody(survey, lanes)) {
      found.alerts.add(Alert.of(AlertKind.STRATEGY_HALTED, Lifting.NEWCOMERS, halt.describe()));
    }
    return found.alerts;
  }

  private void checkLane(LaneStatus view, boolean led) {
    for (StrategyStatus status : view.strategies()) {
      StrategyHealth strategy = byNumber.get(status.strategy());
      if (strategy != null && strategy.state() != StrategyState.RETIRED) {
        // A lane that is halted or has no leader says it once for all its strategies.
        if (led && view.halt().isEmpty()) {
          checkReadiness(strategy, status);
          checkHandover(strategy, view);
        }
        checkRisk(strategy, view.timeNs());
        checkRation(strategy, view.timeNs());
        checkMishaps(strategy, status.mishaps(), view.timeNs());
      }
    }
  }

  private void checkReadiness(StrategyHealth strategy, StrategyStatus status) {
    if (!status.suspended().isEmpty()) {
      add(AlertKind.STRATEGY_SUSPENDED, strategy, status.suspended());
    } else if (strategy.state() == StrategyState.WAITING
        || !(strategy.canSend() || status.emission().flowing())) {
      share(
          strategy.epoch() == 0 ? AlertKind.STRATEGY_NOT_STARTED : AlertKind.STRATEGY_NOT_TRADING,
          "worker " + strategy.worker(),
          strategy);
    } else if (!strategy.standbyReady()) {
      Site site = strategy.emitter().equals(Site.NORTH.label()) ? Site.SOUTH : Site.NORTH;
      AlertKind kind =
          strategy.standbyLagNs() < 0 ? AlertKind.STANDBY_MISSING : AlertKind.STANDBY_LAGGING;
      if (!survey.lost(site)) {
        share(kind, Names.worker(site, strategy.worker()), strategy);
      }
    }
  }

  private void checkHandover(StrategyHealth strategy, LaneStatus view) {
    for (Site site : Site.values()) {
      String worker = Names.worker(site, strategy.worker());
      if (strategy.emitter().equals(site.label()) && view.handedOver().contains(worker)) {
        share(AlertKind.SITE_STEPS_IN, worker, strategy);
      }
    }
  }

  private void checkRisk(StrategyHealth strategy, long logTimeNs) {
    RiskHealth risk = strategy.risk();
    if (!risk.halt().isEmpty()) {
      add(AlertKind.STRATEGY_HALTED, strategy, risk.halt());
    }
    if (risk.runaway()) {
      add(AlertKind.STRATEGY_RUNAWAY, strategy, "it is latched off for " + risk.lastDenial());
    } else if (risk.isLatelyDenied(logTimeNs)) {
      String text = risk.denials() + " denied so far, the last for " + risk.lastDenial();
      add(AlertKind.RISK_DENIALS, strategy, text);
    }
  }

  private void checkRation(StrategyHealth strategy, long logTimeNs) {
    TickRation.Summary ration = strategy.ration();
    if (ration.skipped() > 0 && within(RECENT_NS, ration.lastHeldNs(), logTimeNs)) {
      String now =
          ration.ticksPerSecond() == RationEntry.Ration.EVERY_TICK
              ? "every tick again"
              : "up to " + ration.ticksPerSecond() + " a second";
      add(AlertKind.TICKS_SKIPPED, strategy, ration.skipped() + " skipped so far; it gets " + now);
    }
  }

  private void checkMishaps(StrategyHealth strategy, Mishaps mishaps, long logTimeNs) {
    if (within(MISMATCH_RECENT_NS, mishaps.lastMismatchNs(), logTimeNs)) {
      String text = "its replicas' hashes differed; that makes " + mishaps.mismatches() + " so far";
      add(AlertKind.HASH_MISMATCH, strategy, text);
    }
    if (within(RECENT_NS, mishaps.lastCancelledNs(), logTimeNs)) {
      String text = strategy.cancelledUnsent() + " cancelled so far";
      add(AlertKind.INTENTS_CANCELLED_UNSENT, strategy, text);
    }
  }

  private void checkReplica(ReplicaStatus replica) {
    StrategyHealth strategy = byNumber.get(replica.strategy());
    boolean retired = strategy != null && strategy.state() == StrategyState.RETIRED;
    String name = strategy == null ? "strategy " + replica.strategy() : strategy.name();
    if (!replica.problem().isEmpty() && !retired) {
      alerts.add(
          Alert.of(AlertKind.STRATEGY_FAULTED, name, replica.problem()).about(List.of(name)));
    }
    if (replica.overloaded()) {
      String text =
          "its code needs " + replica.loadNs() / 10_000_000 + "% of a core, so it falls behind";
      alerts.add(Alert.of(AlertKind.STRATEGY_OVERLOADED, name, text).about(List.of(name)));
    }
  }

  static boolean within(long spanNs, long thenNs, long nowNs) {
    return thenNs != 0 && nowNs - thenNs < spanNs;
  }

  private void add(AlertKind kind, StrategyHealth strategy, String text) {
    alerts.add(Alert.of(kind, strategy.name(), text).about(List.of(strategy.name())));
  }

  private void share(AlertKind kind, String subject, StrategyHealth strategy) {
    shared.computeIfAbsent(new Shared(kind, subject), key -> new ArrayList<>()).add(strategy);
  }

  private void addShared(Shared key, List<StrategyHealth> group) {
    String why = group.get(0).waiting();
    if (key.kind == AlertKind.STANDBY_LAGGING) {
      long lagNs = group.stream().mapToLong(StrategyHealth::standbyLagNs).max().orElseThrow();
      why = "up to " + TimeUnit.NANOSECONDS.toMillis(lagNs) + " ms behind";
    } else if (key.kind == AlertKind.SITE_STEPS_IN) {
      why = "it is handed over, but emits since its twin cannot";
    } else if (key.kind == AlertKind.STRATEGY_NOT_TRADING) {
      // The reason already has what the worker measures. The log's members may know the root.
      Stream<String> roots =
          slowParts.stream().filter(part -> Names.workerOf(part.subject()) == 0).map(Alert::text);
      why = Alert.some(Stream.concat(Stream.of(why), roots).toList(), "; ");
    }
    List<String> names = group.stream().map(StrategyHealth::name).toList();
    alerts.add(Alert.of(key.kind, key.subject, Alert.some(names, ", ") + ": " + why).about(names));
  }
}
