package dev.twinlane.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.setup.ClusterToml;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.market.Reading;
import dev.twinlane.wire.Settings;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets a {@code cluster.toml} name a scenario, whose market the simulated exchange then plays. */
public final class ScenarioMarkets implements ClusterToml.Markets {
  @Override
  public JsonNode load(Path file, boolean closes, Settings settings, @Nullable JsonNode earlier) {
    // A cluster reads its market's file as it always has.
    Reading reading =
        earlier == null
            ? Reading.LATEST
            : new SimulatedExchange.Provider().read(earlier).config().market().options().reading();
    return SimulatedExchange.settings(
        Scenario.load(file, reading).exchange(closes, settings, List.of()));
  }
}
