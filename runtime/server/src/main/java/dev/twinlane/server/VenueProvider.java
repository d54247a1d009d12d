package dev.twinlane.server;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;

/**
 * Runs the node named "exchange". It comes from the class path, so that no other node carries one.
 */
public interface VenueProvider {
  Agent start(Environment environment, ClusterConfig config);
}
