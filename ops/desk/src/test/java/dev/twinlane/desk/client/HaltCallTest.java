package dev.twinlane.desk.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.HaltOutcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HaltCallTest {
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
                List.of("7")));
    assertThat(HaltCall.add(north, north).complete()).isFalse();
  }

  @Test
  void oneWayToTheGatewayConfirmsALoggedHalt() {
    assertThat(HaltCall.add(logged(true), logged(true)).complete()).isFalse();
    assertThat(HaltCall.add(logged(true), logged(false)).complete()).isTrue();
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
        List.of("7"));
  }
}
