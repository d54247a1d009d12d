package dev.twinlane.gateway;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.log.LogConfig;
import dev.twinlane.wire.Topology;

/** One site's member of the gateway. */
public final class Gateway implements Agent {
  public Gateway(
      Environment environment,
      Topology topology,
      LogConfig config,
      Site site,
      FixSettings venue,
      Passwords passwords) {}

  @Override
  public long poll(long nowNs) {
    return Long.MAX_VALUE;
  }
}
