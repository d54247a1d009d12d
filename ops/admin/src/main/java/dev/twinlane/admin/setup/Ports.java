package dev.twinlane.admin.setup;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives endpoints their ports. No two are alike, so any nodes can share a host, and adding workers
 * or lanes moves none. The founding lanes have a row of ports for each site's log nodes and for
 * each worker. What has no place in those rows gets the next port above all others, and keeps it.
 */
final class Ports {
  private final int basePort;
  private final int lanes;
  private final int foundingLanes;

  /** The numbers of the endpoints in a row. */
  private final List<Integer> columns;

  private final Map<String, Integer> earlier = new HashMap<>();
  private final boolean hasSpares;
  private int nextSpare;

  Ports(Topology topology, int basePort, Map<String, ClusterConfig.Endpoint> before) {
    this.basePort = basePort;
    lanes = topology.lanes();
    foundingLanes = topology.logNodes().foundingLanes();
    hasSpares = lanes > foundingLanes || !topology.feeds().isEmpty();
    columns =
        ClusterConfig.nodeNames(topology).stream()
            .filter(Names::isLogNode)
            .flatMap(node -> ClusterConfig.endpointsOf(topology, node).stream())
            .filter(endpoint -> !isOfAddedLane(endpoint) && !isOfNamedFeed(endpoint))
            .map(Names::laneOf)
            .distinct()
            .toList();
    before.forEach((endpoint, address) -> earlier.put(endpoint, address.dial().port()));
    int lastOfRows = rowStart(2 * topology.workersPerSite() + 2) - 1;
    nextSpare = earlier.values().stream().reduce(lastOfRows, Math::max) + 1;
  }

  /** Returns the port of an endpoint whose node has chosen none. */
  int of(String endpoint) {
    if (isOfAddedLane(endpoint) || isOfNamedFeed(endpoint)) {
      return spare(endpoint);
    }
    Site site = Names.siteOf(endpoint).orElse(null);
    if (site == null) {
      return basePort + (endpoint.equals(Names.WITNESS) ? 1 : 0);
    }
    int worker = Names.workerOf(Names.nodeOf(endpoint));
    int usual = rowStart(2 * worker + site.ordinal()) + columns.indexOf(Names.laneOf(endpoint));
    // Lanes and feeds that were added before this worker may have the ports of its row.
    boolean taken =
        worker > 0
            && hasSpares
            && earlier.containsValue(usual)
            && earlier.getOrDefault(endpoint, 0) != usual;
    return taken ? spare(endpoint) : usual;
  }

  /** Likewise for a node that has. Behind a worker's chosen ports, another's may begin. */
  int chosen(String endpoint, int wish) {
    return isOfNamedFeed(endpoint)
            || (isOfAddedLane(endpoint) && !Names.isLogNode(Names.nodeOf(endpoint)))
        ? spare(endpoint)
        : wish;
  }

  private static boolean isOfNamedFeed(String endpoint) {
    return Topology.feedAt(endpoint) > 0;
  }

  private boolean isOfAddedLane(String endpoint) {
    return Names.siteOf(endpoint).isPresent()
        && Names.laneOf(endpoint) >= foundingLanes
        && Names.laneOf(endpoint) < lanes;
  }

  private int spare(String endpoint) {
    return earlier.computeIfAbsent(endpoint, absent -> nextSpare++);
  }

  private int rowStart(int row) {
    return basePort + 2 + row * columns.size();
  }
}
