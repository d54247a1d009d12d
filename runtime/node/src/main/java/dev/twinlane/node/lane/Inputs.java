package dev.twinlane.node.lane;

import dev.twinlane.io.Agent;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.venue.Source;

/** A lane's two inputs, and the ticks that it shares with the node's other lanes. */
public record Inputs(Source feed, Source reports, RecentFeed recent) implements Agent {
  boolean heard(long nowNs) {
    return feed.identity(nowNs) != null && reports.identity(nowNs) != null;
  }

  boolean venueHasOneCopy(long nowNs) {
    return reports.identity(nowNs) != null && reports.hasOneCopy();
  }

  /** Returns how late the slower of the two is. */
  long delayNs(long nowNs) {
    return Math.max(feed.delayNs(nowNs), reports.delayNs(nowNs));
  }

  @Override
  public long poll(long nowNs) {
    return Math.min(feed.poll(nowNs), reports.poll(nowNs));
  }
}
