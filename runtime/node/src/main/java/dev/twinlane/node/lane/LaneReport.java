package dev.twinlane.node.lane;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.Retention;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.grant.EmissionReport;
import dev.twinlane.node.lane.grant.LeaseTraffic;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.retention.LogRetention;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Describes a lane for operators. */
final class LaneReport {

  private LaneReport() {}

  static AdminMessage of(
      StatusMessage.GetStatus get,
      ReplicatedLog log,
      boolean aside,
      Inputs inputs,
      Reported reported,
      boolean caughtUp,
      LaneState state,
      LeaseTraffic traffic,
      LogRetention retention,
      long nowNs) {
    WorkerHealth health = traffic.health;
    // The renewals are of the present, so they say nothing of a state that is behind.
    boolean present = log.serving() && caughtUp;
    long flowAtNs = nowNs - inputs.gapBetweenBurstsNs(nowNs);
    // Strategies only ever join at the end of the list.
    List<StrategyRecord> all = state.strategies();
    int from = Math.min(get.from(), all.size());
    int to = from + Math.min(get.most(), all.size() - from);
    AdminMessage status =
        new StatusMessage.LaneStatus(
            log.status().inMaintenance(aside),
            inputs.heard(nowNs),
            state.session != null && state.session.open(),
            state.position,
            state.timeNs,
            state.cursors.next(Input.FEED),
            state.cursors.next(Input.REPORTS),
            reported,
            state.ticks,
            state.bytes,
            state.stopReason,
            state.halts.all().halt(),
            state.gone == null ? "" : state.gone.label(),
            workers(state::drained, health.workers()),
            workers(state.absences::handedOver, health.workers()),
            state.absences.maintenance(),
            List.copyOf(state.retired),
            from == 0 ? retention.report(state, nowNs) : Retention.NONE,
            from == 0 ? shortestAgeNs(all) : 0,
            from == 0 ? new EmissionReport(state, health, nowNs).paths() : List.of(),
            all.subList(from, to).stream()
                .filter(StrategyRecord::isListed)
                .map(h -> strategy(h, state, inputs, traffic, present, flowAtNs, nowNs))
                .toList(),
            state.stakes.groupStops(),
            state.stakes.losses);
    return to == all.size()
        ? status
        : new StatusMessage.Part(AdminMessage.CODEC.toBytes(status), to);
  }

  private static long shortestAgeNs(List<StrategyRecord> strategies) {
    return strategies.stream()
        .map(StrategyRecord::current)
        .filter(deployment -> !deployment.retired())
        .mapToLong(deployment -> deployment.limits().maxAgeNs())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static List<String> workers(BiPredicate<Site, Integer> wanted, int count) {
    List<String> workers = new ArrayList<>();
    for (Site site : Site.values()) {
      for (int worker = 1; worker <= count; worker++) {
        if (wanted.test(site, worker)) {
          workers.add(Names.worker(site, worker));
        }
      }
    }
    return workers;
  }

  private static StatusMessage.StrategyStatus strategy(
      StrategyRecord strategy,
      LaneState state,
      Inputs inputs,
      LeaseTraffic traffic,
      boolean present,
      long flowAtNs,
      long nowNs) {
    WorkerHealth health = traffic.health;
    boolean flowing = !strategy.isBetweenLanes() && traffic.flows.flowing(strategy, flowAtNs);
    Deployment deployment = strategy.current();
    GrantState right = strategy.right;
    WorkerHealth.Vitals emitter = health.at(right.site(), strategy.worker());
    WorkerHealth.Vitals standby = health.at(right.site().other(), strategy.worker());
    String suspension = state.suspension(strategy);
    Emission emission =
        present
            ? new EmissionReport(state, health, nowNs)
                .of(strategy, flowing, inputs.lostFeeds(state, deployment))
            : new Emission(-1, "the log node is catching up", flowing, "", false, false, 0);
    return new StatusMessage.StrategyStatus(
        deployment.strategy(),
        strategy.listedName(),
        strategy.version(),
        deployment.home(),
        strategy.worker(),
        strategy.hosting().target(),
        strategy.memoryBytes(),
        right.holder() == 0 ? "" : right.site().label(),
        right.epoch(),
        emission.obstacle().isEmpty(),
        present
            && !standby.guest()
            && standby.ready(deployment.strategy(), nowNs)
            && standby.harmfulLagNs(strategy, emitter, nowNs) == 0,
        emission,
        twins(strategy, present, emitter, standby, nowNs),
        strategy.mishaps,
        right.cancellations(),
        strategy.stopped(),
        strategy.reduceOnly,
        suspension,
        strategy.hold.halt(),
        strategy.changes.paused(),
        strategy.peakLoadNs(),
        strategy.fills,
        state.stakes.isStopped(strategy));
  }

  private static StatusMessage.Twins twins(
      StrategyRecord strategy,
      boolean present,
      WorkerHealth.Vitals emitter,
      WorkerHealth.Vitals standby,
      long nowNs) {
    int number = strategy.number();
    boolean hasStandby = present && standby.measured(number, nowNs);
    StatusMessage.Hashes hashes = StatusMessage.Hashes.UNCHECKED;
    if (strategy.agreement.differs()) {
      hashes = StatusMessage.Hashes.DIFFER;
    } else if (hasStandby && emitter.able(number, nowNs) && strategy.agreement.recent()) {
      hashes = StatusMessage.Hashes.AGREE;
    }
    long lagNs = Math.max(standby.lagNs(number), standby.harmfulLagNs(strategy, emitter, nowNs));
    return new StatusMessage.Twins(hasStandby ? lagNs : -1, hashes, strategy.agreement.agreed());
  }
}
