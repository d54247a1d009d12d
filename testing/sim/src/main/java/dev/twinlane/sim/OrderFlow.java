package dev.twinlane.sim;

import dev.twinlane.api.Denial;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.Guards;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Requires orders, and a status that tells of them. It keeps the market open for that, with as many
 * further days as it takes.
 */
final class OrderFlow {
  /** Enough for most strategies to decide on an order. */
  private static final int TICKS = 40;

  private static final Set<Denial> BY_GROUPS =
      Set.of(Denial.GROUP_GROSS, Denial.GROUP_NET, Denial.GROUP_POSITION, Denial.RESTRICTED);

  private final Stage stage;
  private boolean ringing;

  OrderFlow(Stage stage) {
    this.stage = stage;
  }

  /** Returns a goal: new ticks are logged, and what sound strategies make of them is sent. */
  Supplier<String> fromNow() {
    stage.operator.refreshAll();
    stage.checks.orders().startTally();
    return new Goal()::obstacle;
  }

  /** Opens another day if the last has ended. */
  void keepOpen() {
    ExchangeControl.Status exchange = stage.operator.exchangeStatus();
    if (exchange != null && exchange.settled()) {
      ring(new ExchangeControl.Open(exchange.day() + 1));
    }
  }

  /** Returns what stands in the way of closing a day that {@link #keepOpen} has added. */
  String close() {
    ExchangeControl.Status exchange = stage.operator.exchangeStatus();
    if (exchange == null || ringing) {
      return "the exchange does not answer";
    } else if (exchange.closed() || exchange.day() <= stage.plan.exchange().days()) {
      return "";
    }
    ring(new ExchangeControl.Close(exchange.day()));
    return "the market is open";
  }

  /** Returns whether the emitter is latched off, and so is every replica that has caught up. */
  static boolean isLatchedOff(List<ReplicaStatus> replicas, boolean standbyReady) {
    return replicas.stream()
        .filter(ReplicaStatus::emitting)
        .anyMatch(
            emitter ->
                replicas.stream()
                    .filter(replica -> standbyReady || replica.position() >= emitter.position())
                    .allMatch(replica -> replica.denials().runaway()));
  }

  static boolean isDeniedByAGroupSince(List<ReplicaStatus> replicas, long sinceNs) {
    return replicas.stream()
        .filter(ReplicaStatus::emitting)
        .map(ReplicaStatus::denials)
        .anyMatch(denials -> denials.lastNs() >= sinceNs && BY_GROUPS.contains(denials.last()));
  }

  private void ring(ExchangeControl bell) {
    if (!ringing) {
      ringing = true;
      stage.operator.askExchange(bell, status -> ringing = false);
    }
  }

  private final class Goal {
    private final long[] firstPositions =
        IntStream.range(0, stage.plan.topology().lanes())
            .mapToLong(stage.checks.facts()::position)
            .toArray();
    private long firstTicks = -1;
    private long firstNs = Long.MAX_VALUE;
    private long feedSequence = Long.MAX_VALUE;

    String obstacle() {
      keepOpen();
      ExchangeControl.Status exchange = stage.operator.exchangeStatus();
      if (exchange != null && firstTicks < 0) {
        firstTicks = exchange.ticksSent();
        firstNs = exchange.timeNs();
      } else if (exchange != null && exchange.ticksSent() >= firstTicks + TICKS) {
        feedSequence = Math.min(feedSequence, exchange.nextFeedSequence());
      }
      for (int number = 0; number < stage.plan.topology().lanes(); number++) {
        LaneStatus lane = stage.operator.survey().lane(number).orElse(null);
        if (lane == null || lane.nextFeedSequence() < feedSequence) {
          return "lane " + number + " logs no ticks: " + lane;
        }
        for (StrategyStatus strategy : lane.strategies()) {
          String problem = isSound(strategy) ? obstacle(strategy) : "";
          if (!problem.isEmpty()) {
            return problem;
          }
        }
      }
      return "";
    }

    private String obstacle(StrategyStatus strategy) {
      int number = strategy.strategy();
      if (stage.checks.orders().isHeldUp(number)
          && !isRunaway(strategy)
          && !isDeniedByItsGroup(number)
          && !hasMetPlantedBug(number)) {
        return "no ordinary order arrives from " + strategy;
      }
      return strategy.trading() ? "" : "the status does not show as trading " + strategy;
    }

    /** A healthy way takes well under one failure timeout, and a shorter limit may not be met. */
    private boolean isSound(StrategyStatus strategy) {
      long maxAgeNs = stage.plan.deployments().get(strategy.strategy()).limits().maxAgeNs();
      return strategy.stopped().isEmpty()
          && strategy.suspended().isEmpty()
          && maxAgeNs >= stage.plan.timeoutNs();
    }

    /** Tight guards may latch a strategy off before any fresh decision of it can be sent. */
    private boolean isRunaway(StrategyStatus strategy) {
      Guards guards = stage.plan.deployments().get(strategy.strategy()).limits().guards();
      return !guards.equals(Strategies.ANY_PRICE)
          && isLatchedOff(replicas(strategy.strategy()), strategy.standbyReady());
    }

    /**
     * What has expired was decided on old entries, as it caught up, and since then it is denied.
     */
    private boolean isDeniedByItsGroup(int strategy) {
      int lane = stage.plan.deployments().get(strategy).lane();
      return stage.checks.orders().isFinished(strategy)
          && stage.checks.orders().lastDecisionAt(strategy) <= firstPositions[lane]
          && isDeniedByAGroupSince(replicas(strategy), firstNs);
    }

    /** It decides nothing more, and a lasting fault can hold up the jar that would mend it. */
    private boolean hasMetPlantedBug(int strategy) {
      return !stage
              .checks
              .facts()
              .changes()
              .latest(strategy)
              .parameters()
              .getOrDefault(Juggler.BUG, "")
              .isEmpty()
          && stage.checks.orders().isFinished(strategy)
          && replicas(strategy).stream()
              .anyMatch(
                  replica -> replica.emitting() && replica.problem().endsWith(Juggler.BUG_MESSAGE));
    }

    private List<ReplicaStatus> replicas(int strategy) {
      return stage.operator.survey().workers().values().stream()
          .flatMap(worker -> worker.replicas().stream())
          .filter(replica -> replica.strategy() == strategy)
          .toList();
    }
  }
}
