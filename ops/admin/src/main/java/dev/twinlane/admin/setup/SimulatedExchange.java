package dev.twinlane.admin.setup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.exchange.Exchange;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Json;
import dev.twinlane.server.VenueProvider;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Joins the simulated exchange to a cluster's configuration, which holds its settings unread. */
public final class SimulatedExchange implements VenueProvider {
  /** Returns the exchange's settings, or null if the cluster runs none. */
  public static @Nullable ExchangeConfig of(ClusterConfig config) {
    if (config.exchange() == null) {
      return null;
    }
    JsonNode stored = config.exchange().deepCopy();
    // The first release wrote neither of these.
    if (stored.path("market") instanceof ObjectNode market) {
      market.putIfAbsent("listings", market.arrayNode());
      if (market.path("options") instanceof ObjectNode options) {
        options.putIfAbsent("timeZone", options.textNode(""));
      }
    }
    return Json.read(stored, ClusterFiles.CONFIG_FILE + ", exchange", ExchangeConfig.class);
  }

  @Override
  public Agent start(Environment environment, ClusterConfig config) {
    return new Exchange(environment, Objects.requireNonNull(of(config)));
  }
}
