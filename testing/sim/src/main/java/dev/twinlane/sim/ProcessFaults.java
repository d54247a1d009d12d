package dev.twinlane.sim;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.ReplicaCheck;
import dev.twinlane.wire.Deployment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Faults of processes, machines and their clocks. */
final class ProcessFaults {
  /** A clock that is this fast runs 10% ahead of one that is this slow. */
  private static final int MAX_DRIFT_PPM = 47_600;

  private final Stage stage;
  private final Dice dice;

  ProcessFaults(Stage stage) {
    this.stage = stage;
    dice = stage.dice;
  }

  List<Fault> all() {
    return List.of(
        new Fault("crash", (node, ns) -> stop(List.of(node), ns, this::crash)),
        new Fault("power loss", (node, ns) -> stop(List.of(node), ns, FakeNode::powerLoss)),
        new Fault("crash in a job", (node, ns) -> stopInJob(node, ns, this::crash)),
        new Fault("power loss in a job", (node, ns) -> stopInJob(node, ns, FakeNode::powerLoss)),
        new Fault("site outage", this::stopSite),
        new Fault("blackout", (node, ns) -> stop(stage.cluster.nodes(), ns, FakeNode::powerLoss)),
        new Fault("pause", (node, ns) -> pause(List.of(node), ns)),
        new Fault("site pause", (node, ns) -> pause(stage.cluster.site(stage.siteNear(node)), ns)),
        new Fault("standing clock", this::suspend),
        new Fault("slow agent", this::slow),
        new Fault("slow strategy", this::slowStrategy),
        new Fault("clock drift", this::drift),
        new Fault("wall clock jump", this::jump));
  }

  private void crash(FakeNode node) {
    if (dice.oneIn(2)) {
      node.crash();
    } else {
      node.crashSilently();
    }
  }

  private boolean stopSite(FakeNode node, long durationNs) {
    Consumer<FakeNode> how = dice.oneIn(2) ? this::crash : FakeNode::powerLoss;
    return stop(stage.cluster.site(stage.siteNear(node)), durationNs, how);
  }

  private boolean stop(List<FakeNode> nodes, long durationNs, Consumer<FakeNode> how) {
    for (FakeNode node : nodes) {
      stage.keepDown(node, durationNs + dice.anyScale(1000, stage.plan.timeoutNs()));
      how.accept(node);
    }
    return true;
  }

  private boolean stopInJob(FakeNode node, long durationNs, Consumer<FakeNode> how) {
    node.afterDiskCalls(
        (int) dice.anyScale(1, 60) - 1,
        () -> {
          stage.events.log(node.name(), "stopped between two disk calls");
          stop(List.of(node), durationNs, how);
        });
    return stage.mendAfter(
        World.SECOND_NS, "the wait for a disk call", () -> node.afterDiskCalls(0, () -> {}));
  }

  private boolean pause(List<FakeNode> nodes, long durationNs) {
    nodes.forEach(node -> node.pauseFor(durationNs));
    return stage.mendAfter(durationNs, "pause", () -> {});
  }

  /** The exchange is spared, since its clock defines the time. */
  private boolean suspend(FakeNode node, long durationNs) {
    if (node.name().equals(Names.EXCHANGE)) {
      return false;
    }
    node.suspendFor(durationNs);
    return stage.mendAfter(durationNs, "standing clock", () -> {});
  }

  private boolean slow(FakeNode node, long durationNs) {
    FakeEndpoint<?> endpoint = dice.pick(stage.cluster.endpoints(node));
    endpoint.slow(dice.anyScale(World.MILLISECOND_NS, 2 * stage.plan.timeoutNs()));
    return stage.mendAfter(durationNs, "slow " + endpoint.name(), () -> endpoint.slow(0));
  }

  /** One replica of a strategy turns slow, or both do. */
  private boolean slowStrategy(FakeNode node, long durationNs) {
    Deployment deployment = dice.pick(stage.plan.deployments());
    List<Site> sites = dice.oneIn(2) ? List.of(Site.values()) : List.of(stage.siteNear(node));
    long entryNs = dice.anyScale(100 * World.MICROSECOND_NS, 30 * World.MILLISECOND_NS);
    return slowDown(deployment, sites, entryNs, durationNs);
  }

  /** Both replicas of a strategy fall behind, for long enough that something is done about it. */
  Fault overload() {
    return new Fault(
        "overload",
        (node, ns) ->
            slowDown(
                dice.pick(stage.plan.deployments()),
                List.of(Site.values()),
                dice.anyScale(2, 20) * World.MILLISECOND_NS,
                dice.between(300, 1200) * World.MILLISECOND_NS));
  }

  private boolean slowDown(Deployment deployment, List<Site> sites, long entryNs, long durationNs) {
    ReplicaCheck replicas = stage.checks.replicas();
    sites.forEach(site -> replicas.slow(site, deployment.strategy(), entryNs));
    return stage.mendAfter(
        durationNs,
        "slow " + deployment.name(),
        () -> sites.forEach(site -> replicas.slow(site, deployment.strategy(), 0)));
  }

  private boolean drift(FakeNode node, long durationNs) {
    long ppm = dice.oneIn(3) ? dice.anyScale(100, MAX_DRIFT_PPM) : MAX_DRIFT_PPM;
    node.setDriftPpm(dice.oneIn(2) ? ppm : -ppm);
    return true;
  }

  private boolean jump(FakeNode node, long durationNs) {
    node.jumpWallClock(dice.anyScale(10, TimeUnit.DAYS.toMillis(30)) * (dice.oneIn(2) ? 1 : -1));
    return true;
  }
}
