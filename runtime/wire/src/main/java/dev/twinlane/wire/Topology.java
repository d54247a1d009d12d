package dev.twinlane.wire;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a cluster, without addresses or paths.
 *
 * @param clusterId drawn when the cluster is made, below {@link OrderIds#CLUSTER_IDS}
 * @param preferredLeaders for each lane, the site that leads it when all is well
 * @param logNodesPerSite how many log nodes share the lanes at each site
 */
public record Topology(
    int clusterId,
    int workersPerSite,
    List<Site> preferredLeaders,
    Settings settings,
    int logNodesPerSite) {
  /** Makes a topology with one log node a site. */
  public Topology(
      int clusterId, int workersPerSite, List<Site> preferredLeaders, Settings settings) {
    this(clusterId, workersPerSite, preferredLeaders, settings, 1);
  }

  public LogNodes logNodes() {
    return new LogNodes(lanes(), logNodesPerSite);
  }

  public int lanes() {
    return preferredLeaders.size();
  }

  /** Returns crossed lanes: even lanes hold North's strategies and are led from South. */
  public static List<Site> crossedLanes(int lanes) {
    return IntStream.range(0, lanes).mapToObj(i -> i % 2 == 0 ? Site.SOUTH : Site.NORTH).toList();
  }
}
