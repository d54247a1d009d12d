package dev.twinlane.node.lane.grant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.grant.TradingSide.Count;
import dev.twinlane.node.lane.grant.TradingSide.Way;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lane 0 passes trading to the guests. Lane 1 runs on another log node. Times are in ms. */
class TradingSideTest {
  private static final long STALE = 200;
  private static final long LONGEST_LEASE = 1500;
  private static final long GUESTS_TURN = 1;

  private final TradingSide side = new TradingSide();

  private void hear(Count count, long now) {
    side.report(count, Way.DIRECT, now, now + STALE);
  }

  private boolean guestsMayStart(long now) {
    side.report(new Count(0, 0, 5, GUESTS_TURN, true, false), Way.LOCAL, now, now + STALE);
    assertThat(side.turn()).isEqualTo(GUESTS_TURN);
    return side.isClearFor(GUESTS_TURN, LONGEST_LEASE, now);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guestsWaitOutTheLeasesOfALaneThatFellSilent(boolean wasInTouch) {
    hear(wasInTouch ? Count.inTouch(1) : new Count(1, 0, 0, 0, true, false), 0);

    assertThat(guestsMayStart(STALE + 1)).isFalse();
    assertThat(guestsMayStart(LONGEST_LEASE)).isFalse();
    assertThat(guestsMayStart(STALE + LONGEST_LEASE)).isTrue();
  }

  @Test
  void aLaneThatClearedBeforeItFellSilentHoldsNothingUp() {
    guestsMayStart(0);
    hear(new Count(1, 0, 0, GUESTS_TURN, true, false), 0);

    assertThat(guestsMayStart(STALE + 1)).isTrue();
  }

  @Test
  void aLaneThatHearsTheOtherSiteHoldsNothingUp() {
    hear(new Count(1, 9, 0, 0, true, false), 0);
    hear(Count.inTouch(1), 5);

    assertThat(guestsMayStart(10)).isTrue();
  }
}
