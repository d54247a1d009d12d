package dev.twinlane.sim;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.sim.check.LogFacts;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An operator halts a strategy or a lane at some of the nodes, and lifts that later. */
final class HaltFaults {
  static final String HALT = "halt";

  private final Stage stage;
  private final Set<Integer> busyLanes = new HashSet<>();

  HaltFaults(Stage stage) {
    this.stage = stage;
  }

  List<Fault> all() {
    return List.of(new Fault(HALT, this::strike));
  }

  /** Gives a halt to one lane of some nodes. */
  void give(int lane, Entry.Halt halt, List<String> nodes) {
    stage.checks.facts().halts().given(lane, halt);
    nodes.forEach(node -> latch(Names.endpoint(node, lane), halt));
  }

  private boolean strike(FakeNode node, long durationNs) {
    Dice dice = stage.dice;
    Deployment deployment = dice.pick(stage.plan.deployments());
    int lane = deployment.lane();
    if (!busyLanes.add(lane)) {
      return false;
    }
    String scope = dice.oneIn(2) ? Entry.Halt.ALL : deployment.name();
    var halt = new Entry.Halt(dice.random().nextLong(), scope, dice.oneIn(2), "nemesis", "");
    List<String> site =
        stage.cluster.site(stage.siteNear(node)).stream().map(FakeNode::name).toList();
    give(lane, halt, dice.oneIn(2) ? site : List.of(dice.pick(site)));
    Runnable ended = stage.begin();
    stage.world.after(durationNs, () -> lift(lane, halt, ended));
    return true;
  }

  private void latch(String endpoint, Entry.Halt halt) {
    stage.operator.ask(
        endpoint,
        new HaltMessage.Latch(halt, false),
        reply -> {
          HaltMessage.Latched latched = (HaltMessage.Latched) reply;
          if (latched.stage() == HaltMessage.HaltStage.LATCHED && latched.problem().isEmpty()) {
            stage.events.log(endpoint, "halt latched ahead of the log");
            stage.checks.facts().halts().confirmed(endpoint, diskOf(endpoint), halt);
          }
        });
  }

  private FakeDisk diskOf(String endpoint) {
    return stage.cluster.endpoints(stage.world.node(Names.nodeOf(endpoint))).stream()
        .filter(one -> one.name().equals(endpoint))
        .findAny()
        .orElseThrow()
        .disk();
  }

  /**
   * The nodes that got the halt may not have known the strategy, or may have lost their disks. Only
   * then is it given again: any other must reach the log by itself, or the trial never settles.
   */
  private void lift(int lane, Entry.Halt halt, Runnable ended) {
    LogFacts facts = stage.checks.facts();
    if (!facts.halts().isLogged(lane, halt)) {
      if (!facts.halts().isKept(halt)) {
        latch(Names.endpoint(Names.logNode(stage.dice.pick(List.of(Site.values()))), lane), halt);
      }
      stage.world.after(2 * stage.plan.timeoutNs(), () -> lift(lane, halt, ended));
      return;
    }
    // Nothing else halts this lane meanwhile, but a strategy may still be deployed under the halt.
    var lift = new Entry.Lift(halt.strategy(), Long.MAX_VALUE, "nemesis");
    stage.operator.command(
        lane,
        lift,
        () -> {
          busyLanes.remove(lane);
          ended.run();
        });
  }
}
