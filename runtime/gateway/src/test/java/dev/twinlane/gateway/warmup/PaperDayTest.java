package dev.twinlane.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Sequences;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaperDayTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void southTakesEveryLoginAndEveryOrderEnds(boolean northDies) {
    PaperDay day = new PaperDay();
    day.play(northDies);

    assertThat(day.world.alarms).isEmpty();
    assertThat(day.state.logins())
        .hasSize(2)
        .allMatch(login -> login.holding().isOpen() && login.holding().isAt(Site.SOUTH));
    assertThat(day.state.isIdle()).isTrue();
    // Each of eight strategies has two fences, two replaces, and five orders that fill and end.
    assertThat(Sequences.number(day.state.reports().next()))
        .isGreaterThanOrEqualTo(8 * (2 + 2 + 5 * 3));
    // Each site hears 64 refreshes of three ticks.
    assertThat(day.state.feed().ticks()).isGreaterThanOrEqualTo(2 * 64 * 3);
  }
}
