package dev.twinlane.node;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;

/** One lane of one worker. */
public record WorkerSeat(Site site, int worker, int lane) {
  /** Returns the endpoint of the log node that feeds it. */
  public String logEndpoint() {
    return Names.endpoint(Names.logNode(site), lane);
  }
}
