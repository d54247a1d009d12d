package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewStrategyPlacerTest {
  private final NewStrategyPlacer placer =
      new NewStrategyPlacer(
          new Layout(
              2,
              List.of(
                  new Layout.Pair(1, 20 << 20, "", false), new Layout.Pair(2, 20 << 20, "", false)),
              List.of(new Layout.Tenant(4, "old", 0, 1, 0, 8 << 20, 0, false))),
          SymbolNames.orNumbers(null),
          List.of(new Entry.Claim("begun", 9, 0)));

  @Test
  void eachIsPlacedInViewOfThoseBeforeItUntilThereIsNoRoom() {
    assertThat(place("a", "north")).isEqualTo("lane 0, north, worker 2");
    assertThat(place("b", "")).isEqualTo("lane 1, south, worker 1");
    assertThat(place("c", "south")).isEqualTo("lane 1, south, worker 2");
    assertThatThrownBy(() -> place("d", "")).hasMessageContaining("no worker can take d");
  }

  @Test
  void nameThatAnEarlierAttemptClaimedKeepsItsLaneUnlessItWantsTheOtherSite() {
    assertThat(place("begun", "")).startsWith("lane 0, north");
    assertThat(place("begun", "south")).startsWith("lane 1, south");
  }

  private String place(String name, String home) {
    Deployment first =
        placer.place(
            new Spec(
                "",
                name,
                "",
                "",
                List.of("0"),
                List.of(),
                home,
                0,
                Map.of(),
                Map.of(),
                null,
                null));
    return "lane %d, %s, worker %d".formatted(first.lane(), first.home().label(), first.worker());
  }
}
