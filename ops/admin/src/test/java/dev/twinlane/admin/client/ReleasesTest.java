package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Versions;
import java.util.List;
import java.util.Map;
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
  void aSilentNodeIsLeftBehindOnlyByConsent() {
    Releases half = new Releases(List.of(4, 3), Map.of("north.log", NEW), Set.of("south.log"));

    assertThat(List.of(half.version(), half.target())).as("it is not done").containsExactly(3, 4);
    assertThatThrownBy(() -> half.requireAllUpgraded(false))
        .hasMessageContaining("no answer from south.log");
    assertThatCode(() -> half.requireAllUpgraded(true)).doesNotThrowAnyException();
  }
}
