package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.server.GatewayVenue;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Finalize;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReleasesTest {
  private static final Versions OLD = new Versions("0.4.0", 3, 3);
  private static final Versions NEW = new Versions("0.5.0", 3, 4);

  @Test
  void aNodeOfTheFormerReleaseBarsTheFinalizing() {
    Releases mixed =
        new Releases(List.of(3, 3), Map.of("north.log", NEW, "witness", OLD), Set.of());

    assertThatThrownBy(() -> mixed.requireAllUpgraded(true))
        .hasMessageEndingWith("release: witness");
  }

  @Test
  void finalizingGoesOnToEitherSitesGatewayAndFailsIfThatRefuses() {
    Releases ready = new Releases(List.of(3, 3), Map.of("south.log", NEW), Set.of("north.log"));
    Topology topology = new Topology(7, 1, List.of(Site.SOUTH), Settings.DEFAULTS).withGateway();
    List<Object> heard = new ArrayList<>();
    Venue.Client onlySouth =
        new Venue.Client() {
          @Override
          public <T> T ask(
              String endpoint, String service, Codec<T> codec, T request, Duration timeout)
              throws IOException {
            if (!endpoint.equals(topology.gatewayEndpoint(Site.SOUTH))) {
              throw new IOException("no answer");
            }
            heard.add(request);
            return codec.fromBytes(
                GatewayControl.CODEC.toBytes(new GatewayControl.Refused("it is too old", false)));
          }
        };

    assertThatThrownBy(
            () ->
                ready.raiseAllLogs(
                    "ann",
                    (entry, timeout) -> heard.add(entry),
                    Optional.of(new GatewayVenue(topology, List.of())),
                    onlySouth,
                    Duration.ofSeconds(10)))
        .hasMessage("it is too old");
    assertThat(heard).containsExactly(new Finalize(4, "ann"), new GatewayControl.Finalize(4));
  }

  @Test
  void aSilentNodeIsLeftBehindOnlyByConsent() {
    Releases half = new Releases(List.of(4, 3), Map.of("north.log", NEW), Set.of("south.log"));

    assertThat(List.of(half.version(), half.target())).as("it is not done").containsExactly(3, 4);
    assertThatThrownBy(() -> half.requireAllUpgraded(false))
        .hasMessageContaining("no answer from south.log");
    assertThatCode(() -> half.requireAllUpgraded(true)).doesNotThrowAnyException();
  }
}
