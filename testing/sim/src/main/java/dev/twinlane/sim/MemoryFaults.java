package dev.twinlane.sim;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.ReplicaCheck;
import dev.twinlane.wire.Deployment;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Workers whose memory runs out, or goes wrong. Only a flip that no check can see may send a wrong
 * order.
 */
final class MemoryFaults {
  private final Stage stage;
  private final Dice dice;
  private final LossBudget budget;
  private final ReplicaCheck replicas;
  private final OperatorFaults operator;
  private final ChangeFaults changes;

  MemoryFaults(Stage stage, LossBudget budget, OperatorFaults operator, ChangeFaults changes) {
    this.operator = operator;
    this.changes = changes;
    this.stage = stage;
    this.budget = budget;
    dice = stage.dice;
    replicas = stage.checks.replicas();
  }

  List<Fault> all() {
    return List.of(
        new Fault("no memory to load or change", this::starve),
        new Fault(
            "heap full in a callback",
            (node, unused) -> spoil(node, (lane, any) -> replicas.fillHeap(lane))),
        new Fault("damaged words", (node, unused) -> spoil(node, this::damage)),
        new Fault("divergence that changes orders", this::mislead));
  }

  /** Both sites may be short at once, as they hold the same strategies. */
  private boolean starve(FakeNode node, long durationNs) {
    Site site = stage.siteNear(node);
    replicas.starve(site, true);
    return stage.mendAfter(durationNs, "lack of memory", () -> replicas.starve(site, false));
  }

  private boolean mislead(FakeNode node, long durationNs) {
    Deployment deployment = dice.pick(stage.plan.deployments());
    int strategy = deployment.strategy();
    boolean struck =
        stage.checks.facts().changes().latest(strategy).className().equals("juggler")
            && changes.mayChange(strategy)
            && operator.spoil(node, deployment, replicas::mislead);
    if (struck) {
      changes.resumeWhenContradicted(strategy);
    }
    return struck;
  }

  private boolean damage(String endpoint, int strategy) {
    return replicas.damage(endpoint, strategy, dice.random());
  }

  /** A replica whose memory has gone wrong counts as its worker's lost disk. */
  private boolean spoil(FakeNode node, BiPredicate<String, Integer> harm) {
    Deployment deployment = dice.pick(stage.plan.deployments());
    int strategy = deployment.strategy();
    String name = Names.worker(stage.siteNear(node), stage.checks.facts().host(strategy));
    return budget.spend(List.of(stage.world.node(name)))
        && harm.test(Names.endpoint(name, deployment.lane()), strategy);
  }
}
