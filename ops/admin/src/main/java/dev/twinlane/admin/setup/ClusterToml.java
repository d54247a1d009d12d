package dev.twinlane.admin.setup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.toml.ClusterTable;
import dev.twinlane.admin.toml.Section;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.host.Address;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.DeskConfig;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import io.netty.util.NetUtil;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A checked {@code cluster.toml}: what it describes, and where in the file each part stands. */
public final class ClusterToml {
  public static final int MAX_WORKERS = 1000;

  static final int MAX_PORT = 65_535;
  private static final int BASE_PORT = 7400;
  private static final String LABEL = "[A-Za-z0-9_]([A-Za-z0-9_-]{0,62})";
  private static final long MEGABYTE = 1 << 20;

  /** The last label of a name is never a number, so that a mistyped address is no name. */
  private static final Pattern HOST_NAME =
      Pattern.compile("(" + LABEL + "\\.){0,20}(?!\\d+\\.?$)" + LABEL + "\\.?");

  /** Makes the settings of a cluster's own venue from the file that {@code market} names. */
  public interface Markets {
    /** {@code earlier} is what the venue has had so far, or null if it is new. */
    JsonNode load(Path file, boolean closes, Settings settings, @Nullable JsonNode earlier);
  }

  final Section top;

  /** It has room for every symbol of every venue. */
  private static final int MAX_BYTES = 32 << 20;

  private final Topology topology;
  private final int basePort;
  private final Ports ports;
  private final Map<String, ClusterConfig.Node> nodes = new TreeMap<>();
  private final Map<String, ClusterConfig.Endpoint> endpoints = new TreeMap<>();
  private final Map<Address, String> taken = new HashMap<>();
  private final ClusterConfig config;

  /** Reads the file, or throws {@link BadInputException} with the line and the cause. */
  public ClusterToml(Path file, int clusterId, Markets markets, @Nullable ClusterConfig before) {
    top = Section.read(file, "cluster", MAX_BYTES);
    top.allow(
        "data",
        "archive",
        "base_port",
        "cluster",
        "north",
        "south",
        "witness",
        "exchange",
        "venues",
        "feed",
        "feeds",
        NamedFeedTables.DATA_HANDLERS,
        "nodes");
    Path data = directory(top, "data");
    Path archive = directory(top, "archive");
    basePort = top.count("base_port", 1, MAX_PORT, BASE_PORT);
    int laneCount = ClusterTable.lanes(top.table("cluster"));
    int logNodes = count("logs", laneCount, ", one for each lane");
    Settings usual = Settings.DEFAULTS.sizedFor(logNodes, laneCount);
    ClusterTable table = ClusterTable.read(top.table("cluster"), usual);
    checkWorkable(top.table("cluster"), table);
    top.table("witness").allow("host");
    top.table("exchange").allow("host", "market", "closes");
    List<FixSettings> venues = VenueTable.read(top, before == null ? List.of() : before.venues());
    top.require(
        top.has("exchange") || !venues.isEmpty(),
        "exchange",
        "the cluster needs a [venues.NAME] to trade at, or an [exchange] with a host");
    Topology lanes = table.topology(clusterId, count("workers", MAX_WORKERS, ""), logNodes);
    List<FeedSettings> feeds = FeedTable.read(top, venues);
    Topology trading = venues.isEmpty() ? lanes : lanes.withGateway();
    Topology asNew = feeds.isEmpty() ? trading : trading.withFeed();
    Topology shape = before == null ? asNew : grown(before.topology(), asNew);
    NamedFeedTables named = new NamedFeedTables(top, venues, shape, before);
    topology = shape.withFeeds(named.feeds);
    ports = new Ports(topology, basePort, before == null ? Map.of() : before.endpoints());
    List<String> names = ClusterConfig.nodeNames(topology);
    for (String name : top.table("nodes").keys()) {
      top.table("nodes")
          .require(
              names.contains(name) || Names.isDesk(name),
              name,
              "no node is named "
                  + name
                  + "; write a node's name in quotes, as in [nodes.\"north.log\"]");
    }
    for (String name : names) {
      Section own = own(name).allow("data", "archive", "scratch", "port", "listen");
      addDirectories(name, own, data, archive);
      addEndpoints(name, own);
    }
    Map<String, DeskConfig> desks = new TreeMap<>();
    for (Site site : Site.values()) {
      desks.put(Names.desk(site), desk(site, data));
    }
    config =
        new ClusterConfig(
            ClusterConfig.VERSION,
            topology,
            nodes,
            endpoints,
            exchange(markets, before == null ? null : before.exchange()),
            List.of(),
            desks,
            venues,
            feeds,
            named.origins);
  }

  public ClusterConfig config() {
    return config;
  }

  /** Returns the error for a node, placed where the file names its host. */
  BadInputException refusal(String node, String cause) {
    return hostTable(node).refusal(hostKey(node), cause);
  }

  /** Returns a node's own table, which is empty if it has none. */
  Section own(String node) {
    return top.table("nodes").table(node);
  }

  private Topology grown(Topology was, Topology is) {
    int lanes = is.lanes() - was.lanes();
    int logNodes = is.logNodesPerSite() - was.logNodesPerSite();
    Section cluster = top.table("cluster");
    Section north = top.table(Site.NORTH.label());
    cluster.require(
        lanes >= 0, "lanes", "lanes can be added but not removed; there are " + was.lanes());
    north.require(
        logNodes >= 0,
        "logs",
        "log nodes can be added but not removed; each site has " + was.logNodesPerSite());
    north.require(
        logNodes <= lanes,
        "logs",
        "a lane stays on its log node, so each new log node needs a new lane; raise lanes");
    cluster.require(
        lanes == 0 || logNodes > 0,
        "lanes",
        "new lanes need a new log node; add a host to each site's logs, which may be one that is there already");
    return is.grownFrom(was);
  }

  /** Refuses values that a scenario may use for a few seconds, but on which no cluster can live. */
  private static void checkWorkable(Section cluster, ClusterTable table) {
    Settings settings = table.settings();
    if (cluster.has("witness_quota")) {
      long least =
          Math.max(
              table.lanes() * MEGABYTE, cluster.has("segment_size") ? settings.segmentBytes() : 0);
      cluster.require(
          settings.witnessQuotaBytes() >= least,
          "witness_quota",
          "witness_quota must hold a segment, and 1MB for each lane: at least "
              + Section.Units.BYTES.show(least));
    }
    // Snapshots are trusted at checkpoints, which come twice a second.
    cluster.require(
        settings.snapshotIntervalMs() >= 500,
        "snapshot_interval",
        "snapshot_interval must be at least 500ms");
    cluster.require(
        settings.archiveRetentionMs() >= 1000,
        "archive_retention",
        "archive_retention must be at least 1s");
  }

  private Section hostTable(String node) {
    return top.table(Names.siteOf(node).map(Site::label).orElse(node));
  }

  private static String hostKey(String node) {
    return Names.isLogNode(node) ? "logs" : Names.workerOf(node) > 0 ? "workers" : "host";
  }

  /** Returns how many hosts each site lists under a key. */
  private int count(String key, int most, String why) {
    int count = 0;
    for (Site site : Site.values()) {
      Section table = top.table(site.label()).allow("logs", "workers", "desk");
      int listed = table.texts(key).size();
      table.require(
          listed >= 1 && listed <= most,
          key,
          "[%s] needs %s: a list of 1 to %d hosts%s".formatted(site.label(), key, most, why));
      table.require(
          count == 0 || count == listed,
          key,
          "both sites need as many %s: north has %d, and south %d".formatted(key, count, listed));
      count = listed;
    }
    return count;
  }

  private void addDirectories(String name, Section own, Path dataRoot, Path archiveRoot) {
    ClusterConfig.Node usual =
        top.at(
            "archive",
            () -> ClusterConfig.Node.under(dataRoot, archiveRoot, topology.clusterId(), name));
    Path data = own.has("data") ? directory(own, "data").resolve(name) : usual.data();
    Path archive = own.has("archive") ? directory(own, "archive").resolve(name) : usual.archive();
    Path scratch =
        own.has("scratch")
            ? directory(own, "scratch").resolve(usual.scratch().getFileName())
            : usual.scratch();
    nodes.put(
        name, own.at("archive", () -> new ClusterConfig.Node(data, archive, scratch, Map.of())));
  }

  private void addEndpoints(String name, Section own) {
    Section table = hostTable(name);
    String key = hostKey(name);
    int index = Math.max(Names.workerOf(name), Names.logNodeOf(name)) - 1;
    String host = host(table, key, index < 0 ? table.text(key) : table.texts(key).get(index));
    String listen = own.has("listen") ? host(own, "listen", own.text("listen")) : host;
    List<String> all = ClusterConfig.endpointsOf(topology, name);
    int firstPort = own.count("port", 1, MAX_PORT, 0);
    Section portTable = own.has("port") ? own : top;
    String portKey = own.has("port") ? "port" : "base_port";
    for (String endpoint : all) {
      int port =
          firstPort == 0
              ? ports.of(endpoint)
              : ports.chosen(endpoint, firstPort + all.indexOf(endpoint));
      portTable.require(
          port <= MAX_PORT,
          portKey,
          endpoint + " would need the port " + port + ", above " + MAX_PORT);
      Address dial = new Address(host, port);
      String other = taken.put(dial, endpoint);
      if (other != null) {
        throw (own.has("port") ? own : own(Names.nodeOf(other)))
            .refusal("port", other + " and " + endpoint + " would both listen at " + dial);
      }
      endpoints.put(endpoint, new ClusterConfig.Endpoint(new Address(listen, port), dial));
    }
  }

  /** The desks have the two ports below the others, and by default their first log node's host. */
  private DeskConfig desk(Site site, Path dataRoot) {
    String name = Names.desk(site);
    Section table = top.table(site.label());
    Section own = own(name).allow("data", "port", "listen");
    String host =
        table.has("desk") ? host(table, "desk", table.text("desk")) : table.texts("logs").get(0);
    String listen = own.has("listen") ? host(own, "listen", own.text("listen")) : "127.0.0.1";
    int port = own.count("port", 1, MAX_PORT, basePort - 2 + site.ordinal());
    top.require(port >= 1, "base_port", "the desks need the two ports below base_port");
    String other = taken.put(new Address(host, port), name);
    if (other != null) {
      throw (own.has("port") ? own : own(Names.nodeOf(other)))
          .refusal("port", other + " and " + name + " would both listen at " + host + ":" + port);
    }
    Path data = own.has("data") ? directory(own, "data") : dataRoot;
    DeskConfig desk = new DeskConfig(host, new Address(listen, port), data.resolve(name), Map.of());
    table.require(
        !desk.usesTls() || (URI.create(desk.url()).getHost() != null && !host.endsWith(".")),
        table.has("desk") ? "desk" : "logs",
        ("%s would serve HTTPS as %s, a name that clients refuse; set desk to an address, or a name"
                + " of letters, digits and inner hyphens with no final dot")
            .formatted(name, Section.quote(host)));
    return desk;
  }

  private @Nullable JsonNode exchange(Markets markets, @Nullable JsonNode earlier) {
    Section table = top.table("exchange");
    // It gives a trial an end after which its record can be judged. It is off so that a cluster
    // trades on. Turn it on for `lab audit`, as in journal/power-loss.md. No gain was measured.
    boolean closes = table.flag("closes", false);
    if (!table.has("market")) {
      table.require(!closes, "closes", "closes needs a market");
      return null;
    }
    Path scenario = table.path("market");
    return table.at("market", () -> markets.load(scenario, closes, topology.settings(), earlier));
  }

  static String host(Section table, String key, String host) {
    table.require(
        HOST_NAME.matcher(host).matches()
            || NetUtil.isValidIpV4Address(host)
            || (!host.startsWith("[") && NetUtil.isValidIpV6Address(host)),
        key,
        Section.quote(host) + " is not a host name or an IP address");
    return host;
  }

  /** The directory is on another machine, so it is not looked for here. */
  private static Path directory(Section table, String key) {
    String text = table.text(key);
    table.require(
        text.startsWith("/") && text.chars().noneMatch(Character::isISOControl),
        key,
        key + " must be an absolute path, not " + Section.quote(text));
    return Path.of(text).normalize();
  }
}
