package dev.twinlane.sim;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.Stream;

/** Operators' commands at bad times, and a replica that goes wrong. */
final class OperatorFaults {
  static final String MOVE = "move";

  private final Stage stage;
  private final Dice dice;
  private final LossBudget budget;

  /** For each strategy, how many rebuilds were ordered or provoked. */
  private final int[] upsets;

  OperatorFaults(Stage stage, LossBudget budget) {
    this.stage = stage;
    this.budget = budget;
    dice = stage.dice;
    upsets = new int[stage.plan.deployments().size()];
  }

  List<Fault> all() {
    return List.of(
        new Fault("drain", this::drain),
        new Fault(MOVE, this::move),
        new Fault("snapshot command", this::snapshot),
        new Fault("rebuild command", this::rebuild),
        new Fault("site declared gone", this::declareGone),
        new Fault("planted divergence", this::spoil));
  }

  private boolean drain(FakeNode node, long durationNs) {
    Site site = stage.siteNear(node);
    int worker = Names.workerOf(node.name());
    Entry.Handover order = new Entry.Handover(site, worker, true);
    Handovers handovers = stage.operator.handovers;
    handovers.onOrdered(order);
    Runnable lift =
        () -> command(new Entry.Handover(site, worker, false), () -> handovers.onUndone(order));
    command(order, () -> stage.mendAfter(durationNs, "drain", lift));
    return true;
  }

  /** It may name the present worker, or another while a move is under way. */
  private boolean move(FakeNode node, long durationNs) {
    Deployment deployment = dice.pick(stage.plan.deployments());
    boolean traded = stage.checks.facts().epoch(deployment.strategy()) > 0;
    if (traded) {
      int worker = dice.between(1, stage.plan.topology().workersPerSite());
      stage.operator.command(
          deployment.lane(), new Entry.Move(deployment.strategy(), worker), stage.begin());
    }
    return traded;
  }

  private boolean snapshot(FakeNode node, long durationNs) {
    command(new Entry.TakeSnapshots(stage.siteNear(node), Names.workerOf(node.name())), () -> {});
    return true;
  }

  private boolean rebuild(FakeNode node, long durationNs) {
    Deployment deployment = dice.pick(stage.plan.deployments());
    boolean traded = stage.checks.facts().epoch(deployment.strategy()) > 0;
    if (traded) {
      upsets[deployment.strategy()]++;
      rebuild(deployment);
    }
    return traded;
  }

  private void rebuild(Deployment deployment) {
    stage.operator.command(
        deployment.lane(), new Entry.Rebuild(deployment.strategy()), stage.begin());
  }

  /**
   * A replica spoiled during a rebuild looks like code that is not deterministic, which by design
   * waits for an operator. One upset alone earns no such help.
   */
  void rebuildIfSpoiledDuringRebuild() {
    for (Deployment deployment : stage.plan.deployments()) {
      int number = deployment.strategy();
      if (looksNotDeterministic(stage, number) && upsets[number] > 1 && stage.calm()) {
        upsets[number]--;
        stage.events.log(Names.OPERATOR, "second rebuild needed", deployment.name());
        rebuild(deployment);
      }
    }
  }

  static boolean looksNotDeterministic(Stage stage, int strategy) {
    for (AdminMessage status : stage.operator.statuses().values()) {
      if (status instanceof StatusMessage.LaneStatus lane
          && lane.strategies().stream()
              .anyMatch(
                  s -> s.strategy() == strategy && s.suspended().contains("not deterministic"))) {
        return true;
      }
    }
    return false;
  }

  private boolean spoil(FakeNode node, long durationNs) {
    return spoil(node, dice.pick(stage.plan.deployments()), stage.checks.replicas()::plant);
  }

  /** A way to spoil a replica. {@code cured} runs once it is right again. */
  interface Spoiler {
    void spoil(String endpoint, int strategy, Runnable cured);
  }

  /** A spoiled replica takes spoiled snapshots, so its worker's data counts as lost. */
  boolean spoil(FakeNode node, Deployment deployment, Spoiler spoiler) {
    Site site = stage.siteNear(node);
    String name = Names.worker(site, stage.checks.facts().host(deployment.strategy()));
    List<FakeNode> worker = List.of(stage.world.node(name));
    if (hasNoTrustedStart(deployment) || !budget.spend(worker)) {
      return false;
    }
    budget.pin(worker, true);
    upsets[deployment.strategy()]++;
    String endpoint = Names.endpoint(name, deployment.lane());
    spoiler.spoil(endpoint, deployment.strategy(), () -> budget.pin(worker, false));
    return true;
  }

  /** A wiped archive may have left nothing to rebuild it from. Both log nodes must say so. */
  private boolean hasNoTrustedStart(Deployment deployment) {
    return stage.events.counts().containsKey("archive wiped")
        && Stream.of(Site.values()).allMatch(site -> cannotRestore(site, deployment));
  }

  private boolean cannotRestore(Site site, Deployment deployment) {
    String member = Names.endpoint(Names.logNode(site), deployment.lane());
    return stage.operator.statuses().get(member) instanceof StatusMessage.LaneStatus view
        && view.retention().unrestorable().contains(deployment.strategy());
  }

  /** Nothing is kept for a site that is gone, so all its data counts as lost. */
  private boolean declareGone(FakeNode node, long durationNs) {
    Site site = stage.siteNear(node);
    List<FakeNode> nodes = stage.cluster.site(site);
    if (!budget.spendOpenly(nodes)) {
      return false;
    }
    budget.pin(nodes, true);
    for (FakeNode lost : nodes) {
      stage.keepDown(lost, durationNs + dice.anyScale(1, 3 * World.SECOND_NS));
      lost.powerLoss();
    }
    command(new Entry.SiteGone(site), () -> budget.pin(nodes, false));
    return true;
  }

  /** Gives a command to each lane in turn. */
  private void command(Entry entry, Runnable done) {
    Runnable ended = stage.begin();
    command(
        0,
        entry,
        () -> {
          done.run();
          ended.run();
        });
  }

  private void command(int lane, Entry entry, Runnable done) {
    if (lane == stage.plan.topology().lanes()) {
      done.run();
    } else {
      stage.operator.command(lane, entry, () -> command(lane + 1, entry, done));
    }
  }
}
