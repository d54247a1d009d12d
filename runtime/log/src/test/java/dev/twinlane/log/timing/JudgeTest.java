package dev.twinlane.log.timing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.MoveReason;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JudgeTest {
  private static final long MS = 1_000_000;
  private static final long USUAL_MS = 3;

  private Judge judge = new Judge(40 * MS);
  private boolean atHome = true;
  private boolean swollen;
  private long nowNs = 1000 * MS;
  private boolean moved;
  private long homeLastsMs = 50;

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

  /** A lane of 8,000 strategies weighs each about six times a second. */
  @Test
  void momentsThatASeldomWeighingHappensToCatchMoveFewJobs() {
    double slowShare = 0.01;
    SplittableRandom random = new SplittableRandom(1);
    int moves = 0;
    for (int job = 0; job < 8000; job++) {
      judge = new Judge(40 * MS, 100 * MS);
      moved = false;
      for (int look = 0; look < 120; look++) {
        long ownMs = random.nextDouble() < slowShare ? 25 : USUAL_MS;
        weighAfter(160, ownMs, random.nextDouble() < slowShare ? 25 : USUAL_MS);
      }
      moves += moved ? 1 : 0;
    }
    assertThat(moves).isLessThan(40);
  }

  @ParameterizedTest
  @CsvSource({"25, 6", "150, 2"})
  void slownessThatEachSeldomWeighingSeesMovesTheJob(long ownMs, int looks) {
    judge = new Judge(40 * MS, 100 * MS);
    for (int look = 0; look <= looks; look++) {
      weighAfter(160, ownMs, USUAL_MS);
    }
    assertThat(moved).isTrue();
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
    run(USUAL_MS, USUAL_MS, 2000);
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
    assertThat(atHome).isFalse();
    run(USUAL_MS, USUAL_MS, wellMs);
    run(800, USUAL_MS, leavesWithinMs);
    assertThat(moved).isTrue();
  }

  @Test
  void laneThatHasBouncedTwiceLeavesASiteThatAloneIsLateFromThenOn() {
    overload(400, 4000);
    run(800, USUAL_MS, 500);
    assertThat(moved).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "PR8: in a peak, a site that turns late by itself keeps a lane that has bounced",
      withExceptions = KnownBug.class)
  void laneThatHasBouncedInAPeakLeavesASiteThatAloneIsLateFromThenOn() {
    swollen = true;
    assertThat(overload(400, 4000)).as("bounces").isEqualTo(3);
    run(800, USUAL_MS, 500);
    boolean leftInThePeak = moved;
    swollen = false;
    run(800, USUAL_MS, 8100);
    assertThat(moved).as("after the peak").isTrue();
    KnownBug.shows("true but was false", () -> assertThat(leftInThePeak).isTrue());
  }

  @Test
  void laneThatHasBouncedInAPeakStaysHoweverLateItGets() {
    swollen = true;
    assertThat(overload(100, 4000)).isEqualTo(3);
    assertThat(overload(3000, 40_000)).isZero();
    swollen = false;
    assertThat(overload(3000, 1500)).as("handovers after the peak").isOne();
  }

  @Test
  void oneStallThatIsOverMovesNothing() {
    run(35, USUAL_MS, 35);
    run(USUAL_MS, USUAL_MS, 5000);
    assertThat(moved).isFalse();
  }

  @Test
  void loneSpellHasItsGraceAndTheNextHasNot() {
    judge = new Judge(40 * MS, 100 * MS);
    run(60, USUAL_MS, 90);
    run(USUAL_MS, USUAL_MS, 1000);
    assertThat(moved).isFalse();
    run(60, USUAL_MS, 45);
    assertThat(moved).isTrue();
  }

  @Test
  void jobThatStartsAwayWaitsForHomeToRest() {
    atHome = false;
    run(USUAL_MS, USUAL_MS, 1900);
    assertThat(moved).isFalse();
    run(USUAL_MS, USUAL_MS, 200);
    assertThat(judge.verdict(Long.MAX_VALUE)).isEqualTo(MoveReason.HOME_IS_BACK);
  }

  /** Returns how often the lane changed sites. Each new leader is in time for a moment. */
  private int overload(long lateMs, long durationMs) {
    int handovers = 0;
    long electedNs = nowNs;
    for (int ms = 0; ms < durationMs; ms++) {
      long lastsMs = atHome ? homeLastsMs : 50;
      run(nowNs - electedNs < lastsMs * MS ? USUAL_MS : lateMs, USUAL_MS, 1);
      if (moved) {
        moved = false;
        handovers++;
        electedNs = nowNs;
        atHome = !atHome;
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
      weighAfter(1, ownMs, otherMs);
    }
  }

  private void weighAfter(long gapMs, long ownMs, long otherMs) {
    nowNs += gapMs * MS;
    judge.onHeld(atHome, false, nowNs);
    judge.weigh((atHome ? ownMs : otherMs) * MS, (atHome ? otherMs : ownMs) * MS, swollen, nowNs);
    moved |= judge.verdict(Long.MAX_VALUE) != MoveReason.NONE;
  }
}
