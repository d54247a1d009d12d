package dev.twinlane.sim;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerSeat;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.worker.WorkerLoad;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The production agents of one trial, started in a world. */
public final class Cluster {
  private final World world;
  private final Plan plan;
  private final List<FakeEndpoint<?>> endpoints = new ArrayList<>();
  private final Map<Site, RecentFeed> feeds = new EnumMap<>(Site.class);
  private final Map<String, WorkerLoad> loads = new HashMap<>();
  private final Map<List<String>, Long> delaysNs = new HashMap<>();
  private final List<FakeNode> nodes;
  private final List<String> adminEndpoints;

  /** {@code venue} makes the agent of the exchange's node. */
  Cluster(World world, Plan plan, Checks checks, FakeEndpoint.Factory<Agent> venue) {
    this.world = world;
    this.plan = plan;
    Topology topology = plan.topology();
    FixPlan fix = plan.fix();
    start(Names.EXCHANGE, venue);
    start(Names.WITNESS, env -> Nodes.witness(env, topology));
    for (Site site : Site.values()) {
      for (int lane = 0; lane < topology.lanes(); lane++) {
        startLane(site, lane, checks);
      }
    }
    adminEndpoints = endpoints.stream().skip(1).map(FakeEndpoint::name).toList();
    if (fix != null) {
      for (Site site : Site.values()) {
        start(
            topology.gatewayEndpoint(site),
            env -> Nodes.gateway(env, topology, site, fix.settings(), Passwords.NONE));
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
    Topology topology = plan.topology();
    String log = Names.endpoint(Names.logNode(site), lane);
    // It starts with only the workers that have strategies. Any others join it.
    int known = plan.deployments().stream().mapToInt(Deployment::worker).max().orElse(1);
    Topology fewer =
        new Topology(topology.clusterId(), known, topology.preferredLeaders(), topology.settings());
    Topology first = topology.hasGateway() ? fewer.withGateway() : fewer;
    RecentFeed recent = feeds.computeIfAbsent(site, any -> new RecentFeed(topology.settings()));
    start(log, env -> Nodes.logLane(env, first, site, lane, recent, checks.lane(lane).hooks(log)));
    for (int worker = 1; worker <= topology.workersPerSite(); worker++) {
      WorkerSeat seat = new WorkerSeat(site, worker, lane);
      String name = Names.endpoint(Names.worker(site, worker), lane);
      WorkerLoad load = loads.computeIfAbsent(Names.nodeOf(name), any -> new WorkerLoad());
      start(
          name, env -> Nodes.workerLane(env, topology, seat, load, checks.replicas().hooks(name)));
    }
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
