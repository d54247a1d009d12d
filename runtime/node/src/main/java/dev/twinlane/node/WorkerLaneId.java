package dev.twinlane.node;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;

/** One lane of one worker. */
public record WorkerLaneId(Site site, int worker, int lane) {
  /** Returns the endpoint of its own site's log node. */
  public String logEndpoint(Topology topology) {
    return topology.logNodes().endpoint(site, lane);
  }
}
