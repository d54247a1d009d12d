package dev.twinlane.desk.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.HaltOutcome;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.desk.http.Response;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HaltCallTest {
  @Test
  void whatStillRestsIsSaidOnlyIfThereIsAny() throws Exception {
    for (List<String> resting : List.of(List.<String>of(), List.of("six"))) {
      var outcome =
          new HaltOutcome(List.of(), Map.of(), true, true, false, false, false, resting, List.of());
      String json = Json.write(outcome);
      assertThat(json.contains("stillResting")).isEqualTo(!resting.isEmpty());
      assertThat(Json.parse(json.getBytes(StandardCharsets.UTF_8), HaltOutcome.class))
          .isEqualTo(outcome);
    }
  }

  @Test
  void theTwoSidesOfASplitAddUpToAWholeHalt() {
    HaltOutcome north =
        new HaltOutcome(
            List.of("north.log"),
            Map.of("south.log", "silent"),
            false,
            true,
            false,
            false,
            false,
            List.of(),
            List.of("7"));
    HaltOutcome south =
        new HaltOutcome(
            List.of("south.log"),
            Map.of("north.log", "silent"),
            false,
            false,
            false,
            false,
            false,
            List.of(),
            List.of("7"));

    assertThat(north.complete()).isFalse();
    assertThat(HaltCall.add(north, south))
        .isEqualTo(
            new HaltOutcome(
                List.of("north.log", "south.log"),
                Map.of(),
                false,
                true,
                false,
                false,
                false,
                List.of(),
                List.of("7")));
    assertThat(HaltCall.add(north, north).complete()).isFalse();
  }

  @Test
  void oneWayToTheGatewayConfirmsALoggedHalt() {
    assertThat(HaltCall.add(logged(true), logged(true)).complete()).isFalse();
    assertThat(HaltCall.add(logged(true), logged(false)).complete()).isTrue();
  }

  @Test
  void oneWaysRefusalCountsOnlyIfNoOtherCanHaveHalted() {
    Way refuses = () -> Response.problem(400, "no strategy is named late");
    Way down =
        () -> {
          throw new ApiClient.NotSent("connection refused", null);
        };
    Way silent =
        () -> {
          throw new IOException("read timed out");
        };

    assertThatThrownBy(() -> halt(refuses, down)).isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> halt(refuses, silent))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("no strategy is named late", "read timed out");
  }

  private interface Way extends ApiClient {
    Response answer() throws IOException;

    @Override
    default Response send(String target, byte[] body, Duration timeout) throws IOException {
      return answer();
    }

    @Override
    default String name() {
      return "a desk";
    }

    @Override
    default void close() {}
  }

  private static void halt(Way... desks) throws IOException {
    new HaltCall(HaltRoutes.Halt.once("late", false, "", 3), Duration.ofSeconds(30))
        .send(new ApiClients(List.of(desks), Optional.empty(), 1));
  }

  private static HaltOutcome logged(boolean gatewayUnconfirmed) {
    return new HaltOutcome(
        List.of("north.log"),
        Map.of(),
        true,
        false,
        false,
        false,
        gatewayUnconfirmed,
        List.of(),
        List.of("7"));
  }
}
