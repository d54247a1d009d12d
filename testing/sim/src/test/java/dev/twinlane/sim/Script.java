package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Health;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNetwork;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.sim.check.ChangeCheck;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A whole cluster that has traded for a second, for a test to inflict chosen faults on. The
 * simulator's safety checks watch every step, and stopped nodes restart by themselves.
 */
final class Script {
  static final long PATIENCE_NS = 30 * SECOND_NS;
  static final String NORTH_LOG = "north.log";
  static final String SOUTH_LOG = "south.log";
  static final String NORTH_WORKER = "north.worker1";
  static final String SOUTH_WORKER = "south.worker1";

  final World world;
  final FakeNetwork network;
  final Stage stage;
  final Tap tap;
  private final Progress progress;
  private int callers;

  Script(Setting setting) {
    world = new World(setting.seed);
    network = world.network();
    stage =
        new Stage(
            world,
            new Dice(world.random()),
            setting.plan(),
            setting.founding(),
            new Events(world, Boolean.getBoolean("trace") ? System.out : null));
    stage.cluster.levelSites();
    if (setting.sitesAlike) {
      stage.cluster.levelWorkersAndDisks();
    }
    tap = new Tap(world, stage.checks);
    world.observe(tap);
    progress = new Progress(stage);
    stage.plan.deployments().stream()
        .limit(stage.plan.deployments().size() - setting.leftOut)
        .forEach(d -> stage.operator.deploy(d, Strategies.jar(), () -> {}));
    await(progress::trading);
    if (setting.namesLeader) {
      await(this::ledFromHome);
    }
    if (setting.opens) {
      stage.operator.openMarket();
      runMs(1000);
    }
  }

  long nowNs() {
    return world.nowNs();
  }

  /** Runs on, with the checks told of the network as it now is. */
  void runMs(long durationMs) {
    stage.checks.emitters().review();
    world.runFor(durationMs * MILLISECOND_NS);
  }

  void runUntil(BooleanSupplier condition) {
    stage.checks.emitters().review();
    world.runUntil(condition, PATIENCE_NS);
  }

  /** Returns how often one of the simulator's events has occurred. */
  long count(String event) {
    return stage.events.counts().getOrDefault(event, 0L);
  }

  FakeNode node(String name) {
    return world.node(name);
  }

  FakeEndpoint<?> firstLane(String node) {
    return stage.cluster.endpoints(node(node)).get(0);
  }

  /** Cuts the power of nodes, which start again after the time given. */
  void powerOff(long downMs, String... nodes) {
    for (String name : nodes) {
      stage.keepDown(node(name), downMs * MILLISECOND_NS);
      node(name).powerLoss();
    }
  }

  /** Gives a command to every lane, and waits until it is committed. */
  void command(Entry entry) {
    List<Integer> done = new ArrayList<>();
    int lanes = stage.plan.topology().lanes();
    IntStream.range(0, lanes)
        .forEach(lane -> stage.operator.command(lane, entry, () -> done.add(lane)));
    runUntil(() -> done.size() == lanes);
  }

  /** Returns the next change of strategy 0. */
  Entry.Change change(Consumer<Draft> edit) {
    return change(0, edit);
  }

  Entry.Change change(int strategy, Consumer<Draft> edit) {
    ChangeCheck changes = stage.checks.facts().changes();
    return new Entry.Change(
        Entry.Change.Action.REVISE,
        changes.latest(strategy).with(edit),
        changes.count(strategy) + 1,
        "kim");
  }

  /** Uploads files, and waits until lane 0 has committed an entry. */
  void submit(Entry entry, Operator.Files files) {
    List<Boolean> done = new ArrayList<>();
    stage.operator.submit(0, entry, files, () -> done.add(true));
    runUntil(() -> !done.isEmpty());
  }

  /** Returns a new endpoint of a node, which peers trust as they trust the node. */
  String extraEndpoint(String node) {
    return Names.endpoint(node, 100 + callers++);
  }

  AdminMessage ask(String endpoint, AdminMessage request) {
    List<AdminMessage> answers = new ArrayList<>();
    world
        .start(
            extraEndpoint(Names.OPERATOR),
            env -> new AdminLine<>(env, endpoint, AdminMessage.SERVICE, AdminMessage.CODEC))
        .call(line -> line.ask(request, answers::add));
    runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }

  StatusMessage.LaneStatus lane(String node) {
    return (StatusMessage.LaneStatus)
        ask(firstLane(node).name(), new StatusMessage.GetStatus(true));
  }

  StatusMessage.WorkerStatus worker(String node) {
    return (StatusMessage.WorkerStatus)
        ask(firstLane(node).name(), new StatusMessage.GetStatus(true));
  }

  /** Returns what {@code twinlane status} would say now. */
  Health health() {
    stage.operator.statuses().clear();
    stage.operator.refresh();
    runMs(20);
    return Health.of(stage.plan.topology(), stage.operator.survey());
  }

  /** Runs until every strategy has sent a new order from a site. */
  void awaitTradingFrom(Site site) {
    int from = tap.sent.size();
    await(
        () -> {
          long trading =
              tap.sent.subList(from, tap.sent.size()).stream()
                  .filter(seen -> seen.site() == site)
                  .map(seen -> seen.order().strategy)
                  .distinct()
                  .count();
          return trading == Setting.KINDS.size() ? "" : trading + " strategies trade from " + site;
        });
  }

  /** Runs until every strategy trades from home, with a ready standby. */
  void awaitHealth() {
    stage.operator.statuses().clear();
    await(progress::trading);
  }

  /**
   * Requires that the cluster mends in time to trade again, and that after the close every intent
   * has an outcome and both sites' positions equal the exchange's.
   */
  void finish() {
    awaitHealth();
    long mendedNs = nowNs();
    await(progress::settled);
    assertThat(tap.sentSince(mendedNs)).as("orders after the cluster mended").isNotEmpty();
  }

  /**
   * Either site may win the first election, and scripts name the first lane's leader by its site.
   */
  private String ledFromHome() {
    Topology topology = stage.plan.topology();
    String home = topology.logNodes().endpoint(topology.preferredLeaders().get(0), 0);
    return stage.operator.statuses().get(home) instanceof StatusMessage.LaneStatus status
            && status.member().role().equals("leader")
        ? progress.trading()
        : home + " does not lead yet";
  }

  private void await(Supplier<String> obstacle) {
    long endNs = nowNs() + PATIENCE_NS;
    for (String problem = obstacle.get(); !problem.isEmpty(); problem = obstacle.get()) {
      assertThat(nowNs()).as(problem).isLessThan(endNs);
      stage.operator.refresh();
      runMs(50);
    }
  }
}
