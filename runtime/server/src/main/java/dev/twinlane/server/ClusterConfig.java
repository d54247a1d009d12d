package dev.twinlane.server;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.own.OwnFeedSettings;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.host.Address;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where everything in a cluster is. {@link ClusterFiles} keeps it in {@code cluster.json}.
 *
 * @param version the version of the file's format, {@link #VERSION}
 * @param nodes each of {@link #nodeNames}
 * @param endpoints each of every node's {@link #endpointsOf}
 * @param exchange the settings of the {@link VenueProvider}, if this cluster runs an exchange
 * @param revoked the serials of certificates that were replaced
 * @param desks by name. They are clients of the nodes, and no part of the topology
 * @param venues the one that the gateway trades at, if the topology has a gateway
 * @param feeds feed 0, if the topology has handlers for that
 * @param origins one for each of the topology's named feeds
 */
public record ClusterConfig(
    int version,
    Topology topology,
    Map<String, Node> nodes,
    Map<String, Endpoint> endpoints,
    @Nullable JsonNode exchange,
    List<String> revoked,
    Map<String, DeskConfig> desks,
    List<FixSettings> venues,
    List<FeedSettings> feeds,
    List<FeedOrigin> origins) {
  public static final int VERSION = 1;
  public static final String GATEWAY_DIRECTORY = "gateway";

  /**
   * One process. Each of its endpoints has a directory of its own below these three.
   *
   * @param routes the addresses that this node dials, by endpoint, in place of the usual ones. For
   *     the gateway, that of {@link Names#EXCHANGE} leads to its venue
   */
  public record Node(Path data, Path archive, Path scratch, Map<String, Address> routes) {
    public Node {
      List<Path> directories = List.of(data, archive, scratch);
      for (Path directory : directories) {
        check(directory.isAbsolute(), "the directory " + directory + " is not an absolute path");
        check(
            directories.stream()
                    .filter(other -> other.normalize().startsWith(directory.normalize()))
                    .count()
                == 1,
            "a node's data, archive and scratch directories overlap at " + directory);
      }
      routes = Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(routes)));
    }

    /** Returns the usual layout: {@code <root>/<node>} twice, and scratch space in memory. */
    public static Node under(Path dataRoot, Path archiveRoot, int clusterId, String node) {
      Path memory = Path.of("/dev/shm");
      Path scratchRoot = Files.isDirectory(memory) ? memory : Path.of("/tmp");
      return new Node(
          dataRoot.toAbsolutePath().normalize().resolve(node),
          archiveRoot.toAbsolutePath().normalize().resolve(node),
          scratchRoot.resolve("twinlane-" + clusterId + "-" + node),
          Map.of());
    }

    public Node withRoutes(Map<String, Address> newRoutes) {
      return new Node(data, archive, scratch, newRoutes);
    }
  }

  /** Where an agent listens, and where others and the operator reach it. */
  public record Endpoint(Address listen, Address dial) {
    public Endpoint {
      check(listen != null && dial != null, "an endpoint lacks an address");
    }
  }

  public ClusterConfig {
    check(
        version == VERSION,
        "the format has version " + version + "; this program reads " + VERSION);
    check(
        topology.lanes() >= 1 && topology.lanes() <= OrderIds.MAX_LANES,
        "a cluster has from 1 to " + OrderIds.MAX_LANES + " lanes");
    check(
        topology.logNodesPerSite() >= 1 && topology.logNodesPerSite() <= topology.lanes(),
        "a site has at least one log node, and no more than there are lanes");
    int foundingNodes = topology.logNodesPerSite() - topology.addedLanes().size();
    check(
        foundingNodes >= 1
            && foundingNodes <= topology.logNodes().foundingLanes()
            && topology.addedLanes().stream()
                .allMatch(lanes -> lanes >= 1 && lanes < topology.lanes()),
        "each log node has at least one lane");
    check(topology.workersPerSite() >= 1, "a cluster has at least one worker a site");
    check(
        topology.clusterId() >= 0 && topology.clusterId() < OrderIds.CLUSTER_IDS,
        "the cluster id is out of range");
    check(topology.workersPerSite() <= nodes.size(), "workers are missing from the nodes");
    int endpointCount = 0;
    for (String node : nodeNames(topology)) {
      check(nodes.get(node) != null, "the node " + node + " is missing");
      for (String endpoint : endpointsOf(topology, node)) {
        endpointCount++;
        check(endpoints.get(endpoint) != null, "the endpoint " + endpoint + " is missing");
      }
    }
    check(nodes.size() == nodeNames(topology).size(), "a node is listed that the topology lacks");
    check(endpoints.size() == endpointCount, "an endpoint is listed that the topology lacks");
    nodes = Collections.unmodifiableMap(new TreeMap<>(nodes));
    endpoints = Collections.unmodifiableMap(new TreeMap<>(endpoints));
    exchange = exchange == null || exchange.isNull() ? null : exchange;
    revoked = List.copyOf(revoked);
    venues = List.copyOf(venues);
    feeds = List.copyOf(feeds);
    check(feeds.size() == (topology.hasFeed() ? 1 : 0), "feed handlers read one feed");
    origins = List.copyOf(origins);
    check(origins.size() == topology.feeds().size(), "each named feed has one origin");
    check(
        origins.isEmpty() || (topology.hasGateway() && !topology.hasFeed()),
        "named feeds need a gateway, and no other feed");
    check(
        !topology.hasFeed() || venues.stream().allMatch(venue -> venue.dataLogins().isEmpty()),
        "ticks come either from a venue's logins for data or from a feed");
    check(
        topology.hasGateway() ? !venues.isEmpty() && exchange == null : venues.isEmpty(),
        "a cluster has a gateway with its venues, or else an exchange");
    check(desks.keySet().stream().allMatch(Names::isDesk), "a desk is north.desk or south.desk");
    desks = Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(desks)));
  }

  /** Makes a configuration that has no desk and revokes no certificate. */
  public ClusterConfig(
      int version,
      Topology topology,
      Map<String, Node> nodes,
      Map<String, Endpoint> endpoints,
      @Nullable JsonNode exchange) {
    this(
        version, topology, nodes, endpoints, exchange, List.of(), Map.of(), List.of(), List.of(),
        List.of());
  }

  public ClusterConfig withRevoked(List<String> serials) {
    return new ClusterConfig(
        version, topology, nodes, endpoints, exchange, serials, desks, venues, feeds, origins);
  }

  /** Returns the settings of a feed, if it is one of ITCH. */
  public Optional<FeedSettings> itch(int feed) {
    return feed == 0 ? feeds.stream().findAny() : Optional.ofNullable(origins.get(feed - 1).itch());
  }

  /** Returns the settings of a feed, if a firm's own adapter decodes it. */
  public Optional<OwnFeedSettings> own(int feed) {
    return feed == 0 ? Optional.empty() : Optional.ofNullable(origins.get(feed - 1).own());
  }

  /** Returns the operator's way to the gateway, if there is one. */
  public Optional<GatewayVenue> gateway() {
    return venues.isEmpty() ? Optional.empty() : Optional.of(new GatewayVenue(topology, venues));
  }

  /** Returns each venue's calendar. */
  public List<TradingCalendar> calendars() {
    return venues.stream().map(venue -> venue.session().calendar()).toList();
  }

  /** Names the venues that have no field for the mark by which they would prevent self-trades. */
  public List<String> venuesWithoutSelfTradeMarks() {
    return venues.stream()
        .filter(venue -> venue.orders().selfTradeTag() == 0)
        .map(FixSettings::name)
        .toList();
  }

  /** Returns the venues that a process connects to, each at the address that it dials. */
  public List<FixSettings> venuesOf(String process) {
    if (!isGateway(topology, Names.endpoint(process, topology.gatewayLog()))) {
      return List.of();
    }
    Address route = node(process).routes().get(Names.EXCHANGE);
    return venues.stream().map(v -> route == null ? v : v.at(route.host(), route.port())).toList();
  }

  /** Returns the names of all nodes, and then of the desks. */
  public List<String> processes() {
    return Stream.concat(nodeNames(topology).stream(), desks.keySet().stream()).toList();
  }

  /** Returns a desk, or throws {@link BadInputException}. */
  public DeskConfig desk(String name) {
    DeskConfig desk = desks.get(name);
    if (desk == null) {
      throw new BadInputException("this cluster has no desk named " + name);
    }
    return desk;
  }

  /** Returns the names of all nodes: any exchange, the witness, then each site's. */
  public static List<String> nodeNames(Topology topology) {
    List<String> names = new ArrayList<>();
    if (!topology.hasGateway()) {
      names.add(Names.EXCHANGE);
    }
    names.add(Names.WITNESS);
    for (Site site : Site.values()) {
      for (int number = 1; number <= topology.logNodesPerSite(); number++) {
        names.add(Names.logNode(site, number));
      }
      for (int worker = 1; worker <= topology.workersPerSite(); worker++) {
        names.add(Names.worker(site, worker));
      }
    }
    return names;
  }

  /**
   * Returns a node's {@link #laneEndpointsOf}, and then any member of the gateway and any feed
   * handler.
   */
  public static List<String> endpointsOf(Topology topology, String node) {
    Stream<String> others =
        Names.siteOf(node).stream()
            .flatMap(
                site ->
                    Stream.concat(
                        Stream.of(topology.gatewayEndpoint(site)),
                        topology
                            .handledFeeds()
                            .mapToObj(feed -> topology.feedEndpoint(site, feed))))
            .distinct()
            .filter(endpoint -> Names.nodeOf(endpoint).equals(node))
            .filter(endpoint -> isGateway(topology, endpoint) || isFeedHandler(topology, endpoint));
    return Stream.concat(laneEndpointsOf(topology, node).stream(), others).toList();
  }

  /** Returns whether an endpoint is a feed handler, which is no lane and has no log. */
  public static boolean isFeedHandler(Topology topology, String endpoint) {
    return topology.feedServedAt(endpoint) >= 0;
  }

  /** Returns whether an endpoint is a member of the gateway, which is no lane. */
  public static boolean isGateway(Topology topology, String endpoint) {
    return topology.hasGateway()
        && Stream.of(Site.values()).map(topology::gatewayEndpoint).anyMatch(endpoint::equals);
  }

  /**
   * Returns a node's endpoints but for the gateway's and the feed's, in the order of their lanes.
   */
  public static List<String> laneEndpointsOf(Topology topology, String node) {
    Site site = Names.siteOf(node).orElse(null);
    if (site == null) {
      return List.of(node);
    }
    return IntStream.range(0, topology.lanes())
        .filter(lane -> !Names.isLogNode(node) || topology.logNodes().name(site, lane).equals(node))
        .mapToObj(lane -> Names.endpoint(node, lane))
        .toList();
  }

  /** Returns a node, or throws {@link BadInputException}. */
  public Node node(String name) {
    Node node = nodes.get(name);
    if (node == null) {
      throw new BadInputException(
          "no node is named "
              + name
              + "; this cluster has "
              + String.join(", ", Names.isDesk(name) ? nodes.keySet() : processes()));
    }
    return node;
  }

  /** Throws {@link BadInputException} unless this configuration can run the node or desk. */
  public void checkRunnable(String name) {
    if (!desks.containsKey(name)) {
      node(name);
    }
    check(
        exchange != null || !name.equals(Names.EXCHANGE),
        "this cluster has no simulated exchange: it was made without a market");
  }

  public Endpoint endpoint(String name) {
    return Objects.requireNonNull(endpoints.get(name), name);
  }

  /** Returns the host at which others reach a node or desk. */
  public String host(String node) {
    return Names.isDesk(node)
        ? desk(node).host()
        : endpoint(endpointsOf(topology, node).get(0)).dial().host();
  }

  /** Returns the address at which {@code from}, a node, desk or operator, reaches an endpoint. */
  public Address dialAddress(String from, String endpoint) {
    Node node = nodes.get(from);
    Address usual = endpoint(endpoint).dial();
    if (node != null) {
      return node.routes().getOrDefault(endpoint, usual);
    }
    return desks.containsKey(from) ? desk(from).routes().getOrDefault(endpoint, usual) : usual;
  }

  /** Returns the directory behind an endpoint's {@code Environment.disk()}. */
  public Path dataDirectory(String endpoint) {
    return node(Names.nodeOf(endpoint)).data().resolve(directoryName(endpoint));
  }

  /** Returns the directory behind an endpoint's {@code Environment.archive()}. */
  public Path archiveDirectory(String endpoint) {
    return node(Names.nodeOf(endpoint)).archive().resolve(directoryName(endpoint));
  }

  /** Returns those of a lane's data and archive directories, of both sites, that are here. */
  public List<Path> logDirectories(int lane) {
    return Stream.of(Site.values())
        .map(site -> topology.logNodes().endpoint(site, lane))
        .flatMap(log -> Stream.of(dataDirectory(log), archiveDirectory(log)))
        .filter(Files::isDirectory)
        .toList();
  }

  /** Returns those of a lane's directories at the workers of both sites that are here. */
  public List<Path> workerDirectories(int lane) {
    return nodeNames(topology).stream()
        .filter(node -> Names.workerOf(node) > 0)
        .map(node -> dataDirectory(Names.endpoint(node, lane)))
        .filter(Files::isDirectory)
        .toList();
  }

  /** The gateway's is no lane's, so that no reader of logs takes it for one. */
  String directoryName(String endpoint) {
    if (isGateway(topology, endpoint)) {
      return GATEWAY_DIRECTORY;
    } else if (isFeedHandler(topology, endpoint)) {
      return Topology.feedAt(endpoint) == 0 ? "feed" : "feed" + Topology.feedAt(endpoint);
    }
    int slash = endpoint.indexOf('/');
    return slash < 0 ? "main" : "lane" + endpoint.substring(slash + 1);
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw new BadInputException(problem);
    }
  }
}
