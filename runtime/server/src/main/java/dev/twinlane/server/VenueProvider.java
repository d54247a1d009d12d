package dev.twinlane.server;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * Supplies the node named "exchange". It comes from the class path, so that neither the other nodes
 * nor the operator's tools depend on any one venue.
 */
public interface VenueProvider {
  /** Reads {@link ClusterConfig#exchange}, which nothing else interprets. */
  HostedVenue read(JsonNode settings);
}
