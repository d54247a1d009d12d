package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionTest {
  private static final int OWN = Versions.OWN.newest();

  private final GatewayState state = new GatewayState(new byte[0], null);

  @Test
  void onlyFinalizeRaisesItAndASummaryKeepsIt() {
    state.join(
        Site.NORTH, 1, new Input.Join(0, new Versions("former", OWN - 1, OWN - 1), List.of()));
    state.join(Site.SOUTH, 3, new Input.Join(0, new Versions("this", OWN - 1, OWN), List.of()));
    assertThat(state.version()).isEqualTo(OWN - 1);

    state.apply(Site.SOUTH, new Input.Finalize(OWN, "this"));
    state.apply(Site.SOUTH, new Input.Finalize(OWN - 1, "former"));
    assertThat(new GatewayState(state.summary().get(), null).version()).isEqualTo(OWN);
  }

  @Test
  void aMemberThatWasLeftBehindNamesTheReleaseThatItNeeds() {
    assertThatThrownBy(() -> state.apply(Site.SOUTH, new Input.Finalize(OWN + 1, "next")))
        .hasMessageContaining("install release next or later");

    var unreadable = new Summary.Packed(new Summary.Version(OWN + 1, "next"), new byte[9]);
    byte[] summary = Codec.of(Summary.Packed.class).toBytes(unreadable);
    assertThatThrownBy(() -> GatewayState.check(summary))
        .hasMessageContaining("install release next or later");
  }
}
