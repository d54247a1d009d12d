package dev.twinlane.sim;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The production agents of one trial, started in a world. */
public final class Cluster {
  /** A number that no lane has. */
  private static final int TAP_ENDPOINT = 99;

  private final World world;
  private final Plan plan;
  private final List<FakeEndpoint<?>> endpoints = new ArrayList<>();
  private final Topology founding;
  private final Build.Own ownBuild = new Build.Own();

  // By node, what it runs from its next start on, if that is not what the cluster began with.
  private final Map<String, Topology> topologies = new HashMap<>();
  private final Map<String, Build> builds = new HashMap<>();

  private final Map<List<String>, Long> delaysNs = new HashMap<>();
  private final List<FakeNode> nodes;
  private final List<String> adminEndpoints;

  /** {@code venue} makes the agent of the exchange's node. */
  Cluster(
      World world, Plan plan, Topology founding, Checks checks, FakeEndpoint.Factory<Agent> venue) {
    this.founding = founding;
    this.world = world;
    this.plan = plan;
    Topology topology = plan.topology();
    FixPlan fix = plan.fix();
    start(Names.EXCHANGE, venue);
    start(Names.WITNESS, env -> build(Names.WITNESS).witness(env, topology(Names.WITNESS)));
    for (Site site : Site.values()) {
      for (int lane = 0; lane < topology.lanes(); lane++) {
        startLane(site, lane, checks);
      }
    }
    adminEndpoints = endpoints.stream().skip(1).map(FakeEndpoint::name).toList();
    for (Site site : Site.values()) {
      for (int i = 1; Nodes.tapsRunApart(topology) && i <= topology.logNodesPerSite(); i++) {
        String node = Names.logNode(site, i);
        start(
            Names.endpoint(node, TAP_ENDPOINT), env -> ownBuild.feedTap(env, topology, site, node));
      }
    }
    if (fix != null) {
      for (Site site : Site.values()) {
        String name = topology.gatewayEndpoint(site);
        start(name, env -> build(name).gateway(env, topology(name), site, fix));
      }
    }
    nodes = world.nodes().stream().filter(node -> !endpoints(node).isEmpty()).toList();
    drawSpeeds(new Dice(world.random()));
  }

  public static boolean isLogMember(String node) {
    return !node.equals(Names.EXCHANGE) && Names.workerOf(node) == 0;
  }

  List<FakeNode> nodes() {
    return nodes;
  }

  List<FakeEndpoint<?>> endpoints(FakeNode node) {
    return endpoints.stream().filter(endpoint -> endpoint.node() == node).toList();
  }

  /** Returns every endpoint but the exchange and the gateway. */
  List<String> adminEndpoints() {
    return adminEndpoints;
  }

  /** Takes effect when the node next starts. */
  void configure(String node, Topology topology) {
    topologies.put(node, topology);
  }

  /** Takes effect when the node next starts. */
  void install(String node, Build build) {
    builds.put(node, build);
  }

  /** Returns whether an admin endpoint's node is configured to have it. */
  boolean has(String endpoint) {
    return endpoint.equals(Names.WITNESS) || Names.laneOf(endpoint) < topology(endpoint).lanes();
  }

  private Topology topology(String endpoint) {
    return topologies.getOrDefault(Names.nodeOf(endpoint), founding);
  }

  private Build build(String endpoint) {
    return builds.getOrDefault(Names.nodeOf(endpoint), ownBuild);
  }

  /** Returns a site's log node and workers. */
  List<FakeNode> site(Site site) {
    return nodes.stream().filter(node -> Names.siteOf(node.name()).orElse(null) == site).toList();
  }

  /** Makes a path this much slower each way than it normally is. */
  void addDelay(String a, String b, long extraNs) {
    long delayNs = Objects.requireNonNull(delaysNs.get(List.of(a, b)));
    world.network().delay(a, b, delayNs + extraNs, delayNs / 4);
  }

  /** Gives twins the same way to the exchange, and both log nodes the same disks. */
  void levelWorkersAndDisks() {
    for (int worker = 1; worker <= plan.topology().workersPerSite(); worker++) {
      level(Names.worker(Site.NORTH, worker), Names.worker(Site.SOUTH, worker), Names.EXCHANGE);
    }
    long syncNs = world.node(Names.logNode(Site.SOUTH)).syncNs();
    world.node(Names.logNode(Site.NORTH)).setSyncNs(syncNs);
  }

  /** Gives both log nodes the same links, so that neither is the better leader of any lane. */
  void levelSites() {
    for (String far : List.of(Names.EXCHANGE, Names.WITNESS)) {
      level(Names.logNode(Site.NORTH), Names.logNode(Site.SOUTH), far);
    }
  }

  private void level(String north, String south, String far) {
    Long delayNs = delaysNs.get(List.of(south, far));
    delaysNs.put(List.of(north, far), delayNs);
    delaysNs.put(List.of(far, north), delayNs);
    addDelay(north, far, 0);
  }

  private void startLane(Site site, int lane, Checks checks) {
    String log = plan.topology().logNodes().endpoint(site, lane);
    startIfConfigured(
        log,
        env ->
            build(log)
                .logLane(
                    env, withBusyWorkers(topology(log)), site, lane, checks.lane(lane).hooks(log)));
    for (int worker = 1; worker <= plan.topology().workersPerSite(); worker++) {
      WorkerLaneId id = new WorkerLaneId(site, worker, lane);
      String name = Names.endpoint(Names.worker(site, worker), lane);
      startIfConfigured(
          name,
          env -> build(name).workerLane(env, topology(name), id, checks.replicas().hooks(name)));
    }
  }

  /** A log node starts with only the workers that have strategies. Any others join it. */
  private Topology withBusyWorkers(Topology topology) {
    int known = plan.deployments().stream().mapToInt(Deployment::worker).max().orElse(1);
    Topology fewer =
        new Topology(
            topology.clusterId(),
            known,
            topology.preferredLeaders(),
            topology.settings(),
            topology.logNodesPerSite());
    return topology.hasGateway() ? fewer.withGateway() : fewer;
  }

  private void startIfConfigured(String endpoint, FakeEndpoint.Factory<Agent> factory) {
    start(endpoint, env -> has(endpoint) ? factory.create(env) : nowNs -> Long.MAX_VALUE);
  }

  private void start(String endpoint, FakeEndpoint.Factory<Agent> factory) {
    endpoints.add(world.start(endpoint, factory));
  }

  /** A healthy round trip or sync takes at most a tenth of the failure timeout. */
  private void drawSpeeds(Dice dice) {
    long slowestNs = plan.timeoutNs() / 25;
    world.network().setSocketBytes((int) dice.anyScale(8 << 10, 1 << 20));
    for (FakeNode a : nodes) {
      a.setSyncNs(dice.anyScale(50 * World.MICROSECOND_NS, slowestNs));
      for (FakeNode b : nodes.subList(0, nodes.indexOf(a))) {
        boolean local =
            Names.siteOf(a.name()).isPresent()
                && Names.siteOf(a.name()).equals(Names.siteOf(b.name()));
        long delayNs =
            dice.anyScale(
                50 * World.MICROSECOND_NS, local ? 200 * World.MICROSECOND_NS : slowestNs);
        delaysNs.put(List.of(a.name(), b.name()), delayNs);
        delaysNs.put(List.of(b.name(), a.name()), delayNs);
        addDelay(a.name(), b.name(), 0);
      }
    }
  }
}
