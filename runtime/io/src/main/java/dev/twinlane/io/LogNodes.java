package dev.twinlane.io;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which log node holds which lane. Each takes a run of neighbouring lanes, so that with crossed
 * lanes it leads half of them. Both sites are laid out alike, and a lane never leaves its node. A
 * log that is numbered past the lanes, as the gateway's is, lies with the last founding lane.
 *
 * @param added for each log node that has joined since the cluster was made, how many lanes it
 *     brought. The other two numbers include them
 */
public record LogNodes(int lanes, int perSite, List<Integer> added) {
  /** Makes the layout of a cluster that has not grown. */
  public LogNodes(int lanes, int perSite) {
    this(lanes, perSite, List.of());
  }

  /** Returns this layout with further lanes, which further log nodes share evenly. */
  public LogNodes grownTo(int allLanes, int allPerSite) {
    int newNodes = allPerSite - perSite;
    Stream<Integer> shares =
        IntStream.rangeClosed(1, newNodes)
            .mapToObj(n -> (allLanes - lanes + newNodes - n) / newNodes);
    return new LogNodes(allLanes, allPerSite, Stream.concat(added.stream(), shares).toList());
  }

  /** Returns how many lanes the cluster was made with. */
  public int foundingLanes() {
    int founding = lanes;
    for (int i = 0; i < added.size(); i++) {
      founding -= added.get(i);
    }
    return founding;
  }

  /** Returns the name of the log node that holds a lane at a site. */
  public String name(Site site, int lane) {
    return Names.logNode(site, number(lane));
  }

  /** Returns the number of the log nodes that hold a lane, from 1. */
  public int number(int lane) {
    int end = foundingLanes();
    int node = perSite - added.size();
    if (lane < end) {
      return 1 + lane * node / end;
    }
    for (int i = 0; lane >= end && lane < lanes; i++) {
      end += added.get(i);
      node++;
    }
    return node;
  }

  /** Returns the endpoint of a lane's member at a site. */
  public String endpoint(Site site, int lane) {
    return Names.endpoint(name(site, lane), lane);
  }
}
