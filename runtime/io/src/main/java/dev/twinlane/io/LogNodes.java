package dev.twinlane.io;

/**
 * Which log node holds which lane. Each takes a run of neighbouring lanes, so that with crossed
 * lanes it leads half of them. Both sites are laid out alike. A log that is numbered past the
 * lanes, as the gateway's is, lies with the last lane.
 */
public record LogNodes(int lanes, int perSite) {
  /** Returns the name of the log node that holds a lane at a site. */
  public String name(Site site, int lane) {
    return Names.logNode(site, 1 + Math.min(lane, lanes - 1) * perSite / lanes);
  }

  /** Returns the endpoint of a lane's member at a site. */
  public String endpoint(Site site, int lane) {
    return Names.endpoint(name(site, lane), lane);
  }
}
