package dev.twinlane.log.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderChoiceTest {
  private static final long MS = 1_000_000;
  private static final long USUAL_MS = 3;

  private final LeaderChoice choice = new LeaderChoice(40 * MS, true);
  private long nowNs = 1000 * MS;
  private boolean moved;

  LeaderChoiceTest() {
    choice.onElected(false, nowNs);
  }

  @Test
  void stallsOfTheLeaderAloneMoveTheLane() {
    stallLeaderThrice();
    assertThat(moved).isTrue();
  }

  @Test
  void stallsThatBothSitesHaveMoveNothing() {
    for (int round = 0; round < 10; round++) {
      run(USUAL_MS, 40, 40);
      stallLeaderThrice();
    }
    assertThat(moved).isFalse();
  }

  @Test
  void lastingSlownessMovesTheLaneToANoisySite() {
    run(USUAL_MS, 100, 1000);
    run(25, USUAL_MS, 250);
    assertThat(moved).isTrue();
  }

  @Test
  void siteThatWasDownIsNotTakenForNoisy() {
    run(USUAL_MS, 60_000, 1000);
    stallLeaderThrice();
    assertThat(moved).isTrue();
  }

  private void stallLeaderThrice() {
    for (int stall = 0; stall < 3; stall++) {
      run(25, USUAL_MS, 22);
      run(USUAL_MS, USUAL_MS, 200);
    }
  }

  private void run(long ownMs, long otherMs, long durationMs) {
    for (int ms = 0; ms < durationMs; ms++) {
      nowNs += MS;
      choice.weigh(ownMs * MS, otherMs * MS, nowNs);
      moved |= choice.otherIsFaster(2 * USUAL_MS * MS);
    }
  }
}
