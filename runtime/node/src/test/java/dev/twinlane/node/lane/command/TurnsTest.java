package dev.twinlane.node.lane.command;

import static dev.twinlane.node.admin.DeployMessage.TakeTurn.LASTS_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.admin.DeployMessage;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Turns turns = new Turns();

  @Test
  void aTurnLastsUntilItsHolderEndsItOrFallsSilent() {
    assertThat(gets(1, false, 0)).isTrue();
    assertThat(gets(2, true, 0)).isFalse();
    assertThat(gets(1, false, LASTS_NS)).isTrue();
    assertThat(gets(2, false, 2 * LASTS_NS)).isFalse();
    assertThat(gets(2, false, 2 * LASTS_NS + 1)).isTrue();
    assertThat(gets(2, true, 2 * LASTS_NS + 1)).isTrue();
    assertThat(gets(3, false, 2 * LASTS_NS + 1)).isTrue();
  }

  private boolean gets(long id, boolean ends, long nowNs) {
    return turns
        .onRequest(new DeployMessage.TakeTurn(id, ends), true, nowNs)
        .equals(new DeployMessage.Turn(true));
  }
}
