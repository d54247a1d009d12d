package dev.twinlane.sim;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.MaintenanceCover;
import dev.twinlane.admin.health.SiteLoss;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.sim.check.LogFacts;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.util.List;

/** Machines that are lost for good, with all their disks, and are replaced by empty ones. */
final class MachineFaults {
  static final String ALLOWED_LOSS = "loss that the status allows";

  private final Stage stage;
  private final Dice dice;
  private final Topology topology;
  private final LossBudget budget;
  private final long stepNs;
  private boolean asking;
  private boolean draining;

  MachineFaults(Stage stage, LossBudget budget) {
    this.stage = stage;
    this.budget = budget;
    dice = stage.dice;
    topology = stage.plan.topology();
    stepNs = stage.plan.timeoutNs() / 2;
  }

  List<Fault> all() {
    return List.of(
        new Fault(ALLOWED_LOSS, this::loseWhenAllowed),
        new Fault("worker that never returns", this::loseWorker));
  }

  /**
   * Destroys a site or a machine at the first moment at which the status says that it can be lost,
   * whatever the {@link LossBudget} thinks. The trial's checks then show whether that was true.
   */
  private boolean loseWhenAllowed(FakeNode node, long durationNs) {
    if (asking || node.name().equals(Names.EXCHANGE)) {
      return false;
    }
    asking = true;
    Site site = Names.siteOf(node.name()).orElse(null);
    List<FakeNode> nodes = site != null && dice.oneIn(2) ? stage.cluster.site(site) : List.of(node);
    ask(nodes, durationNs, 20, stage.begin());
    return true;
  }

  private void ask(List<FakeNode> nodes, long downNs, int tries, Runnable ended) {
    long upheavals = upheavals();
    stage.operator.refreshAll();
    stage.world.after(
        stepNs,
        () -> {
          boolean allowed = upheavals == upheavals() && statusAllows(nodes);
          if (allowed && budget.spendOnTheStatus(nodes)) {
            stage.events.log(nodes.get(0).name(), "lost with the status's leave", nodes.size());
            nodes.forEach(lost -> destroy(lost, downNs));
          } else if (tries > 1) {
            ask(nodes, downNs, tries - 1, ended);
            return;
          }
          asking = false;
          ended.run();
        });
  }

  /** Counts what may have made a status out of date since it was given. */
  private long upheavals() {
    return List.of("restart", "entry Deploy", "entry Change", "entry Moved", "entry SiteGone")
        .stream()
        .mapToLong(event -> stage.events.counts().getOrDefault(event, 0L))
        .sum();
  }

  private boolean statusAllows(List<FakeNode> nodes) {
    Survey survey = stage.operator.survey();
    String first = nodes.get(0).name();
    return nodes.size() == 1
        ? new MaintenanceCover(topology, first, survey).ifLost().isEmpty()
        : SiteLoss.obstacles(topology, Names.siteOf(first).orElseThrow(), survey).isEmpty();
  }

  private void destroy(FakeNode node, long downNs) {
    stage.keepDown(node, downNs);
    node.powerLoss();
    node.data().wipe();
    if (Cluster.isLogMember(node.name())) {
      stage.wipeArchive(node);
    }
  }

  /** The worker is replaced only once its strategies have moved away without it. */
  private boolean loseWorker(FakeNode node, long durationNs) {
    List<FakeNode> lost = List.of(node);
    if (draining
        || Names.workerOf(node.name()) == 0
        || topology.workersPerSite() == 1
        || !budget.spendOpenly(lost)) {
      return false;
    }
    draining = true;
    budget.pin(lost, true);
    Runnable ended = stage.begin();
    destroy(node, 1);
    stay(
        node,
        stage.world.nowNs() + durationNs,
        () -> {
          budget.pin(lost, false);
          draining = false;
          ended.run();
        });
    return true;
  }

  /** Orders again any move that another command has called off. */
  private void stay(FakeNode dead, long drainAtNs, Runnable replaced) {
    int worker = Names.workerOf(dead.name());
    LogFacts facts = stage.checks.facts();
    List<Deployment> left =
        stage.plan.deployments().stream()
            .filter(d -> facts.epoch(d.strategy()) > 0 && facts.needs(d.strategy(), worker))
            .toList();
    boolean due = stage.world.nowNs() >= drainAtNs;
    if (due && (left.isEmpty() || awaitsSecondRebuild())) {
      stage.events.log(dead.name(), "dead worker replaced");
      replaced.run();
      return;
    }
    for (Deployment deployment : left) {
      if (due && facts.target(deployment.strategy()) == worker) {
        Entry move = new Entry.Move(deployment.strategy(), worker % topology.workersPerSite() + 1);
        stage.operator.command(deployment.lane(), move, stage.begin());
      }
    }
    stage.operator.refresh();
    stage.keepDown(dead, 8 * stepNs);
    stage.world.after(4 * stepNs, () -> stay(dead, drainAtNs, replaced));
  }

  /** The operator gives that only once all is calm. */
  private boolean awaitsSecondRebuild() {
    return stage.operator.statuses().values().stream()
        .anyMatch(
            status ->
                status instanceof StatusMessage.LaneStatus lane
                    && lane.strategies().stream()
                        .anyMatch(s -> s.suspended().contains("not deterministic")));
  }
}
