package dev.twinlane.wire;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a cluster, without addresses or paths.
 *
 * @param clusterId drawn when the cluster is made, below {@link OrderIds#CLUSTER_IDS}
 * @param preferredLeaders for each lane, the site that leads it when all is well
 * @param logNodesPerSite how many log nodes share the lanes at each site
 * @param hasGateway whether orders go through a gateway, and not to the simulated exchange
 * @param hasFeed whether ticks come from a feed handler at each site, and not from the venue
 * @param addedLanes see {@link LogNodes#added}
 * @param feeds the named feeds, from feed 1 on
 */
public record Topology(
    int clusterId,
    int workersPerSite,
    List<Site> preferredLeaders,
    Settings settings,
    int logNodesPerSite,
    boolean hasGateway,
    boolean hasFeed,
    List<Integer> addedLanes,
    List<NamedFeed> feeds) {
  /** The number of the gateway's log. No lane can have it, however many are added. */
  public static final int GATEWAY_LOG = OrderIds.MAX_LANES;

  private static final int FEED_HANDLER = GATEWAY_LOG + 1;

  /** Makes a topology that trades at the simulated exchange. */
  public Topology(
      int clusterId,
      int workersPerSite,
      List<Site> preferredLeaders,
      Settings settings,
      int logNodesPerSite) {
    this(
        clusterId,
        workersPerSite,
        preferredLeaders,
        settings,
        logNodesPerSite,
        false,
        false,
        List.of(),
        List.of());
  }

  /** Makes a topology with one log node a site. */
  public Topology(
      int clusterId, int workersPerSite, List<Site> preferredLeaders, Settings settings) {
    this(clusterId, workersPerSite, preferredLeaders, settings, 1);
  }

  public LogNodes logNodes() {
    return new LogNodes(lanes(), logNodesPerSite, addedLanes);
  }

  /** Returns this shape, with the lanes of an earlier one left on their log nodes. */
  public Topology grownFrom(Topology earlier) {
    List<Integer> added = earlier.logNodes().grownTo(lanes(), logNodesPerSite).added();
    return new Topology(
        clusterId,
        workersPerSite,
        preferredLeaders,
        settings,
        logNodesPerSite,
        hasGateway,
        hasFeed,
        added,
        feeds);
  }

  public Topology withGateway() {
    return new Topology(
        clusterId,
        workersPerSite,
        preferredLeaders,
        settings,
        logNodesPerSite,
        true,
        hasFeed,
        addedLanes,
        feeds);
  }

  public Topology withFeed() {
    return new Topology(
        clusterId,
        workersPerSite,
        preferredLeaders,
        settings,
        logNodesPerSite,
        hasGateway,
        true,
        addedLanes,
        feeds);
  }

  /** Returns the endpoint at which a site reads its ticks. */
  public String feedEndpoint(Site site) {
    return hasFeed ? logNodes().endpoint(site, FEED_HANDLER) : venueEndpoint(site);
  }

  public Topology withFeeds(List<NamedFeed> named) {
    return new Topology(
        clusterId,
        workersPerSite,
        preferredLeaders,
        settings,
        logNodesPerSite,
        hasGateway,
        hasFeed,
        addedLanes,
        List.copyOf(named));
  }

  /** Returns the endpoint at which a site serves a feed. See {@link NamedFeed} for the numbers. */
  public String feedEndpoint(Site site, int feed) {
    return feed == 0
        ? feedEndpoint(site)
        : Names.endpoint(Names.logNode(site, feed(feed).logNode()), FEED_HANDLER + handlerOf(feed));
  }

  /** Returns the number of a feed's handlers, which lasts while other feeds come and go. */
  public int handlerOf(int feed) {
    return feed == 0 ? 0 : feed + feed(feed).vacantBefore();
  }

  /** Returns the feed whose handler an endpoint is, or -1. */
  public int feedServedAt(String endpoint) {
    return handledFeeds()
        .filter(
            feed ->
                Names.siteOf(endpoint)
                    .filter(site -> feedEndpoint(site, feed).equals(endpoint))
                    .isPresent())
        .findAny()
        .orElse(-1);
  }

  public NamedFeed feed(int number) {
    return feeds.get(number - 1);
  }

  /** Returns the numbers of the feeds that have handlers. */
  public IntStream handledFeeds() {
    return IntStream.rangeClosed(hasFeed ? 0 : 1, feeds.size());
  }

  /**
   * Returns whether any feed takes its tickers from the cluster's settings, as FIX data does not.
   */
  public boolean hasListedFeed() {
    return hasFeed || feeds.stream().anyMatch(feed -> feed.kind() != NamedFeed.Kind.FIX);
  }

  /** Returns the {@link #handlerOf} that an endpoint would be. It is negative for any other. */
  public static int feedAt(String endpoint) {
    return Names.laneOf(endpoint) - FEED_HANDLER;
  }

  /** Returns the log node for a further feed. They take turns, and the gateway's comes last. */
  public int logNodeFor(int feed) {
    return 1 + (logNodes().number(GATEWAY_LOG) + feed - 1) % logNodesPerSite;
  }

  /** Returns the number of the gateway's log. */
  public int gatewayLog() {
    return GATEWAY_LOG;
  }

  /** Returns the endpoint of a site's member of the gateway. */
  public String gatewayEndpoint(Site site) {
    return logNodes().endpoint(site, gatewayLog());
  }

  /** Returns the endpoint at which a site sends its orders, and reads their reports. */
  public String venueEndpoint(Site site) {
    return hasGateway ? gatewayEndpoint(site) : Names.EXCHANGE;
  }

  public int lanes() {
    return preferredLeaders.size();
  }

  /** Returns crossed lanes: even lanes hold North's strategies and are led from South. */
  public static List<Site> crossedLanes(int lanes) {
    return IntStream.range(0, lanes).mapToObj(i -> i % 2 == 0 ? Site.SOUTH : Site.NORTH).toList();
  }
}
