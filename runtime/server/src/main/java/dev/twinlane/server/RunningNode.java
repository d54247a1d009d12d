package dev.twinlane.server;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.FeedWarmup;
import dev.twinlane.feed.own.OwnFeedHandler;
import dev.twinlane.feed.own.OwnFeedSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.session.FixDataHandler;
import dev.twinlane.gateway.warmup.Warmup;
import dev.twinlane.host.Address;
import dev.twinlane.host.Console;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.host.Identity;
import dev.twinlane.host.OwnCores;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.lane.LogLane;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.lane.grant.TradingSide;
import dev.twinlane.node.worker.WorkerLoad;
import dev.twinlane.state.MemoryBudget;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.TrailService;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One node's agents, each on a host of its own. */
final class RunningNode implements Closeable {
  private static final int CORES_TO_WARM_UP_ON = 6;

  private final ClusterConfig config;
  private final String node;
  private final Decorators decorators;
  private final NodeDirectories directories;
  private final @Nullable RecentFeed recentFeed;
  private final TradingSide tradingSide = new TradingSide();
  private final WorkerLoad workerLoad = new WorkerLoad();
  private final AddressBook addresses;
  private final Passwords passwords;
  private final List<Host> hosts = new ArrayList<>();
  private final List<RestartingHost> handlers = new ArrayList<>();

  /** Starts the node. {@code onFailure} gets the endpoint that stopped, and why. */
  RunningNode(
      Path clusterDirectory,
      String node,
      Decorators decorators,
      Console console,
      BiConsumer<String, Throwable> onFailure)
      throws IOException {
    this.config = ClusterFiles.read(clusterDirectory);
    this.node = node;
    this.decorators = decorators;
    config.checkRunnable(node);
    Identity identity = ClusterFiles.identity(clusterDirectory, config, node);
    recentFeed = Names.isLogNode(node) ? new RecentFeed(config.topology().settings()) : null;
    passwords = PasswordFile.read(clusterDirectory, config, node);
    directories = new NodeDirectories(config, node);
    addresses = new AddressBook(clusterDirectory, config, node, identity, console);
    if (Names.workerOf(node) > 0) {
      KernelPages.installOnLinux();
      MemoryBudget.limitTo(NodeJvm.stateBytes());
    }
    BiFunction<String, @Nullable Address, HostConfig> hostConfig =
        (thread, listen) ->
            new HostConfig(
                thread,
                identity,
                listen,
                addresses::find,
                config.topology().settings().spin() && OwnCores.has(thread),
                alarm -> console.alarm(thread, alarm),
                failure -> onFailure.accept(thread, failure));
    List<String> endpoints = ClusterConfig.endpointsOf(config.topology(), node);
    if (recentFeed != null && Nodes.tapsRunApart(config.topology())) {
      HostEnvironment.Disks disks = directories.disks(endpoints.get(0));
      startTap(hostConfig.apply(Nodes.tapThread(node), null), recentFeed, disks, console);
    }
    for (String endpoint : endpoints) {
      HostConfig own = hostConfig.apply(endpoint, config.endpoint(endpoint).listen());
      if (ClusterConfig.isFeedHandler(config.topology(), endpoint)) {
        handlers.add(
            new RestartingHost(own, (host, failure) -> start(host, own, console, failure)));
      } else {
        hosts.add(Host.start(own, host -> start(host, own, console, "")));
      }
    }
    if (Names.isLogNode(node)) {
      ClassPreloader.start(LogLane.class, ReplicatedLog.class, Topology.class, Host.class);
    }
  }

  /** {@code failure} says why the endpoint's former agent ended, or is empty. */
  private Agent start(Host host, HostConfig own, Console console, String failure)
      throws IOException {
    String endpoint = own.endpoint();
    int socketThreads = node.equals(Names.EXCHANGE) ? HostedVenue.socketThreadsOf(config) : 0;
    if (socketThreads > 0) {
      host.startSocketThreads(socketThreads);
    }
    HostEnvironment real =
        new HostEnvironment(host, endpoint, directories.disks(endpoint), console);
    Agent agent = agent(decorators.environment(endpoint, real), Names.laneOf(endpoint));
    EchoService.listen(host.network());
    TelemetryService.listen(real, config.dataDirectory(endpoint), own.identity().endMs());
    real.event(Event.Kind.START, About.ALL, "listening at " + own.listen());
    if (!failure.isEmpty()) {
      int feed = config.topology().feedServedAt(endpoint);
      String name = feed > 0 ? " " + config.topology().feed(feed).name() : "";
      real.alarm("the handler of the feed" + name + " failed, and has started anew: " + failure);
    }
    return decorators.agent(endpoint, agent);
  }

  private void startTap(
      HostConfig tap, RecentFeed recent, HostEnvironment.Disks disks, Console console) {
    Site site = Names.siteOf(node).orElseThrow();
    hosts.add(
        Host.start(
            tap,
            host -> {
              Environment real = new HostEnvironment(host, tap.endpoint(), disks, console);
              Environment seen = decorators.environment(tap.endpoint(), real);
              return Nodes.feedTap(seen, config.topology(), site, recent);
            }));
  }

  @Override
  public void close() throws IOException {
    hosts.forEach(Host::close);
    handlers.forEach(RestartingHost::close);
    addresses.close();
    directories.close();
  }

  private Agent feedHandler(Environment environment, Site site, int feed) {
    OwnFeedSettings own = config.own(feed).orElse(null);
    if (own != null) {
      return new OwnFeedHandler(environment, config.topology(), site, feed, own);
    }
    if (feed > 0 && config.topology().feed(feed).kind() == NamedFeed.Kind.FIX) {
      return new FixDataHandler(environment, config.topology(), site, feed, config.venues());
    }
    FeedSettings itch = config.itch(feed).orElseThrow();
    FeedWarmup.run(environment, itch);
    return Nodes.feedHandler(environment, config.topology(), site, feed, itch, passwords);
  }

  private Agent agent(Environment environment, int lane) {
    Topology topology = config.topology();
    if (node.equals(Names.EXCHANGE)) {
      return HostedVenue.of(config).orElseThrow().start(environment);
    } else if (node.equals(Names.WITNESS)) {
      return Nodes.witness(environment, topology);
    }
    Site site = Names.siteOf(node).orElseThrow();
    int worker = Names.workerOf(node);
    if (ClusterConfig.isGateway(topology, Names.endpoint(node, lane))) {
      warmUpTheGateway(environment);
      return Nodes.gateway(environment, topology, site, config.venuesOf(node), passwords);
    } else if (ClusterConfig.isFeedHandler(topology, Names.endpoint(node, lane))) {
      return feedHandler(environment, site, topology.feedServedAt(Names.endpoint(node, lane)));
    } else if (worker == 0) {
      String endpoint = Names.endpoint(node, lane);
      List<Disk> disks =
          List.of(
              new ReadOnlyDisk(config.dataDirectory(endpoint)), environment.archive().readOnly());
      TrailService.listen(
          environment, Names::mayOperate, new StoredTrail(disks, topology.clusterId(), lane));
      return Nodes.logLane(
          environment,
          topology,
          site,
          lane,
          Objects.requireNonNull(recentFeed),
          tradingSide,
          config.calendars(),
          new LaneHooks() {});
    }
    WorkerHooks hooks = decorators.workerHooks(Names.endpoint(node, lane));
    return Nodes.workerLane(
        environment, topology, new WorkerLaneId(site, worker, lane), workerLoad, hooks);
  }

  /** On few cores the rest of the warm-up would take more from trading than it gives. */
  private static void warmUpTheGateway(Environment environment) {
    Background.Work<Integer> rest = Warmup.run(environment::nowNs);
    if (Runtime.getRuntime().availableProcessors() >= CORES_TO_WARM_UP_ON) {
      environment.bulkBackground("warm-up").submit(rest, days -> {});
    }
  }
}
