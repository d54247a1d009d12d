package dev.twinlane.node.lane;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.Retention;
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
      AdminMessage.GetStatus get,
      ReplicatedLog log,
      boolean aside,
      Inputs inputs,
      Reported reported,
      boolean caughtUp,
      LaneState state,
      LeaseTraffic traffic,
      LogRetention retention,
      long nowNs) {
    WorkerHealth seats = traffic.seats;
    // The renewals are of the present, so they say nothing of a state that is behind.
    boolean present = log.serving() && caughtUp;
    long flowAtNs = nowNs - inputs.gapBetweenBurstsNs(nowNs);
    // Strategies only ever join at the end of the list.
    List<StrategyRecord> all = state.strategies();
    int from = Math.min(get.from(), all.size());
    int to = from + Math.min(get.most(), all.size() - from);
    AdminMessage status =
        new AdminMessage.LaneStatus(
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
            state.halt,
            state.halts.all().halt(),
            state.gone == null ? "" : state.gone.label(),
            workers(state::drained, seats.workers()),
            workers(state.absences::handedOver, seats.workers()),
            state.absences.maintenance(),
            List.copyOf(state.retired),
            from == 0 ? retention.report(state, nowNs) : Retention.NONE,
            from == 0 ? shortestAgeNs(all) : 0,
            from == 0 ? new EmissionReport(state, seats, nowNs).paths() : List.of(),
            all.subList(from, to).stream()
                .filter(StrategyRecord::isListed)
                .map(h -> strategy(h, state, traffic, present, flowAtNs, nowNs))
                .toList(),
            state.stakes.groupStops());
    return to == all.size()
        ? status
        : new AdminMessage.Part(AdminMessage.CODEC.toBytes(status), to);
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

  private static AdminMessage.StrategyStatus strategy(
      StrategyRecord hosted,
      LaneState state,
      LeaseTraffic traffic,
      boolean present,
      long flowAtNs,
      long nowNs) {
    WorkerHealth seats = traffic.seats;
    boolean flowing = !hosted.isBetweenLanes() && traffic.flows.flowing(hosted, flowAtNs);
    Deployment deployment = hosted.current();
    GrantState right = hosted.right;
    WorkerHealth.Seat emitter = seats.at(right.site(), hosted.worker());
    WorkerHealth.Seat standby = seats.at(right.site().other(), hosted.worker());
    String suspension = state.suspension(hosted);
    Emission emission =
        present
            ? new EmissionReport(state, seats, nowNs).of(hosted, flowing)
            : new Emission(-1, "the log node is catching up", flowing, "", false, false, 0);
    return new AdminMessage.StrategyStatus(
        deployment.strategy(),
        hosted.listedName(),
        hosted.version(),
        deployment.home(),
        hosted.worker(),
        hosted.hosting().target(),
        hosted.memoryBytes(),
        right.holder() == 0 ? "" : right.site().label(),
        right.epoch(),
        emission.obstacle().isEmpty(),
        present && !standby.guest() && standby.ready(deployment.strategy(), nowNs),
        emission,
        twins(hosted, present, emitter, standby, nowNs),
        hosted.mishaps,
        right.cancellations(),
        hosted.stopped(),
        hosted.reduceOnly,
        suspension,
        hosted.hold.halt(),
        hosted.changes.paused(),
        hosted.peakLoadNs(),
        hosted.fills,
        state.stakes.isStopped(hosted));
  }

  private static AdminMessage.Twins twins(
      StrategyRecord hosted,
      boolean present,
      WorkerHealth.Seat emitter,
      WorkerHealth.Seat standby,
      long nowNs) {
    int strategy = hosted.strategy();
    boolean hasStandby = present && standby.measured(strategy, nowNs);
    AdminMessage.Hashes hashes = AdminMessage.Hashes.UNCHECKED;
    if (hosted.agreement.differs()) {
      hashes = AdminMessage.Hashes.DIFFER;
    } else if (hasStandby && emitter.able(strategy, nowNs) && hosted.agreement.recent()) {
      hashes = AdminMessage.Hashes.AGREE;
    }
    return new AdminMessage.Twins(
        hasStandby ? standby.lagNs(strategy) : -1, hashes, hosted.agreement.agreed());
  }
}
