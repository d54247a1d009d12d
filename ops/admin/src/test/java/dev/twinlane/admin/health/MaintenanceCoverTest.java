package dev.twinlane.admin.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.io.Site;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MaintenanceCoverTest {
  private static final Topology TOPOLOGY =
      new Topology(1, 1, Topology.crossedLanes(1), Settings.DEFAULTS)
          .withFeeds(
              List.of(
                  new NamedFeed(
                      "vendor", NamedFeed.Kind.OWN, 1, SymbolRanges.of(IntStream.of(0)))));

  @Test
  void aNodeStaysWhileOnlyItsHandlerHearsAFeed() {
    assertThat(obstacles("north.log", handler(true), handler(false)))
        .containsExactly("south.log does not hear the feed vendor");
    assertThat(obstacles("south.log", handler(true), handler(false))).isEmpty();
  }

  @Test
  void oneLineIsEnoughAndAFeedThatIsSilentEverywhereHoldsNothingUp() {
    assertThat(obstacles("north.log", handler(true, true), handler(false, true))).isEmpty();
    assertThat(obstacles("north.log", handler(false), handler(false))).isEmpty();
  }

  @Test
  void norDoesAHandlerThatWaitsForItsTurnToConnect() {
    assertThat(obstacles("north.log", handler(true), handler())).isEmpty();
  }

  private static Stream<String> obstacles(
      String node, FeedControl.Status north, FeedControl.Status south) {
    Map<String, FeedControl.Status> feeds =
        Map.of(
            TOPOLOGY.feedEndpoint(Site.NORTH, 1), north,
            TOPOLOGY.feedEndpoint(Site.SOUTH, 1), south);
    Survey survey = new Survey(Map.of(), Map.of(), null, Map.of(), Map.of(), feeds);
    return new MaintenanceCover(TOPOLOGY, node, survey)
        .withoutIt().stream().filter(obstacle -> obstacle.contains("vendor"));
  }

  private static FeedControl.Status handler(Boolean... heard) {
    List<FeedControl.Line> lines =
        Stream.of(heard).map(one -> new FeedControl.Line("line", one, 1, "")).toList();
    return new FeedControl.Status(
        "", true, true, 1, 0, false, true, 0, 0, 0, 0, 0, lines, "vendor");
  }
}
