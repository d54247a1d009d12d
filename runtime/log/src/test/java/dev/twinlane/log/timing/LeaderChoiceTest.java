package dev.twinlane.log.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeaderChoiceTest {
  private static final long MS = 1_000_000;
  private static final long USUAL_MS = 3;

  private final LeaderChoice home = new LeaderChoice(40 * MS, true);
  private final LeaderChoice away = new LeaderChoice(40 * MS, false);
  private LeaderChoice choice = home;
  private long nowNs = 1000 * MS;
  private boolean moved;
  private long homeLastsMs = 50;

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

  /** Only the leader takes the ticks, so under overload the other site always looks quick. */
  @ParameterizedTest
  @ValueSource(longs = {100, 400, 3000})
  void laneThatMakesEitherLeaderLateSoonStopsBouncing(long lateMs) {
    assertThat(overload(lateMs, 24_000)).as("handovers").isLessThanOrEqualTo(9);
  }

  @Test
  void laneStaysKeptThoughHomeNowAndThenLastsLonger() {
    overload(400, 4000);
    homeLastsMs = 2500;
    assertThat(overload(400, 33_000)).as("handovers").isLessThanOrEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"1100, 300", "0, 8100"})
  void laneThatWasKeptInAnOverloadCanLeaveAfterIt(long wellMs, long leavesWithinMs) {
    overload(400, 4000);
    assertThat(choice).isSameAs(away);
    run(USUAL_MS, USUAL_MS, wellMs);
    run(800, USUAL_MS, leavesWithinMs);
    assertThat(moved).isTrue();
  }

  @Test
  @ExpectedToFail(
      "PR8: a site that turns late by itself cannot be told from an overload that goes on")
  void laneThatHasBouncedTwiceLeavesASiteThatAloneIsLateFromThenOn() {
    overload(400, 4000);
    run(800, USUAL_MS, 500);
    assertThat(moved).isTrue();
  }

  /** Returns how often the lane changed sites. Each new leader is in time for a moment. */
  private int overload(long lateMs, long durationMs) {
    int handovers = 0;
    long electedNs = nowNs;
    for (int ms = 0; ms < durationMs; ms++) {
      long lastsMs = choice.equals(home) ? homeLastsMs : 50;
      run(nowNs - electedNs < lastsMs * MS ? USUAL_MS : lateMs, USUAL_MS, 1);
      if (moved) {
        moved = false;
        handovers++;
        electedNs = nowNs;
        choice = choice.equals(home) ? away : home;
        choice.onElected(true, nowNs);
      }
    }
    return handovers;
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
