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
 */
public record Topology(
    int clusterId,
    int workersPerSite,
    List<Site> preferredLeaders,
    Settings settings,
    int logNodesPerSite,
    boolean hasGateway,
    boolean hasFeed) {
  /** Makes a topology that trades at the simulated exchange. */
  public Topology(
      int clusterId,
      int workersPerSite,
      List<Site> preferredLeaders,
      Settings settings,
      int logNodesPerSite) {
    this(clusterId, workersPerSite, preferredLeaders, settings, logNodesPerSite, false, false);
  }

  /** Makes a topology with one log node a site. */
  public Topology(
      int clusterId, int workersPerSite, List<Site> preferredLeaders, Settings settings) {
    this(clusterId, workersPerSite, preferredLeaders, settings, 1);
  }

  public LogNodes logNodes() {
    return new LogNodes(lanes(), logNodesPerSite);
  }

  public Topology withGateway() {
    return new Topology(
        clusterId, workersPerSite, preferredLeaders, settings, logNodesPerSite, true, hasFeed);
  }

  public Topology withFeed() {
    return new Topology(
        clusterId, workersPerSite, preferredLeaders, settings, logNodesPerSite, hasGateway, true);
  }

  /**
   * Returns how many endpoints a site's log nodes have: the lanes, any gateway and any feed
   * handler.
   */
  public int logEndpoints() {
    return lanes() + (hasGateway ? 1 : 0) + (hasFeed ? 1 : 0);
  }

  /** Returns the endpoint at which a site reads its ticks. */
  public String feedEndpoint(Site site) {
    return hasFeed ? logNodes().endpoint(site, logEndpoints() - 1) : venueEndpoint(site);
  }

  /** Returns the number of the gateway's log, which follows those of the lanes. */
  public int gatewayLog() {
    return lanes();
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
