package dev.twinlane.node.lane;

import dev.twinlane.io.Agent;
import dev.twinlane.node.venue.Source;

/** A lane's two inputs. */
public record Inputs(Source feed, Source reports) implements Agent {
  boolean heard(long nowNs) {
    return feed.identity(nowNs) != null && reports.identity(nowNs) != null;
  }

  /** Returns whether a leader here would get its input in time to trade on it. */
  boolean fit(long nowNs) {
    return heard(nowNs) && feed.prompt(nowNs) && reports.prompt(nowNs);
  }

  @Override
  public long poll(long nowNs) {
    return Math.min(feed.poll(nowNs), reports.poll(nowNs));
  }
}
