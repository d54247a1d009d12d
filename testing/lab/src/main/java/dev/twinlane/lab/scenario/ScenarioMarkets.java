package dev.twinlane.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.setup.ClusterToml;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.wire.Settings;
import java.nio.file.Path;
import java.util.List;

/** Lets a {@code cluster.toml} name a scenario, whose market the simulated exchange then plays. */
public final class ScenarioMarkets implements ClusterToml.Markets {
  @Override
  public JsonNode load(Path file, boolean closes, Settings settings) {
    return SimulatedExchange.settings(Scenario.load(file).exchange(closes, settings, List.of()));
  }
}
