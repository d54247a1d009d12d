package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are the fake world's, so they count timeouts and round trips, not the machine. */
class ElectionTest {
  private final Cluster cluster = Cluster.running(2);

  @ParameterizedTest
  @EnumSource
  void failoverTakesOneTimeoutAndTwoRoundTripsToTheWitness(Site lost) {
    cluster.node(lost).crashSilently();

    assertThat(cluster.await(() -> cluster.leadsAll(lost.other()))).isLessThan(130);
    cluster.awaitProgress();
    assertThat(cluster.world.node(Cluster.WITNESS).alarms()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void leaderThatWasHeardWithoutABreakIsReplacedInHalfATimeoutAndOneRoundTrip(Site lost) {
    cluster.runMs(6_000);

    cluster.node(lost).crashSilently();

    assertThat(cluster.await(() -> cluster.leadsAll(lost.other()))).isLessThan(66);
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  /** Leases of the last term may run from the moment at which its last entry was written. */
  @Test
  void newLeaderDatesWhatItInheritsFromWhenItGotTheLastEntry() {
    cluster.node(NORTH).pause();
    cluster.runMs(300);
    cluster.node(SOUTH).crashSilently();
    long lostNs = cluster.endpoint(NORTH, 0).agent().environment.nowNs();
    cluster.node(NORTH).resume();
    cluster.await(() -> cluster.leadsAll(NORTH));

    assertThat(cluster.log(NORTH).inheritedNs()).as("inherited").isGreaterThanOrEqualTo(lostNs);
  }

  /** South may be trading by the time that North, which would win a tie, is heard. */
  @ParameterizedTest
  @ValueSource(longs = {2, 4, 6, 10, 20})
  void witnessThatReturnsIntoASplitStaysWithTheSiteThatItHelpedFirst(long apartMs) {
    // With no jitter, the witness hears all of a site's lanes in one round.
    cluster.network.delay(Cluster.SOUTH, Cluster.WITNESS, 5 * MILLISECOND_NS, 0);
    cluster.network.delay(Cluster.NORTH, Cluster.WITNESS, 5 * MILLISECOND_NS, 0);
    cluster.network.cut(Cluster.NORTH, Cluster.SOUTH);
    cluster.runMs(80);
    cluster.network.isolate(Cluster.WITNESS);
    cluster.runMs(700);
    long committed = cluster.log(SOUTH).commitPosition();

    cluster.network.heal(Cluster.SOUTH, Cluster.WITNESS);
    cluster.runMs(apartMs);
    cluster.network.heal(Cluster.NORTH, Cluster.WITNESS);
    cluster.runMs(1000);

    assertThat(cluster.leadsAll(SOUTH)).as("South leads all").isTrue();
    assertThat(cluster.log(SOUTH).commitPosition()).isGreaterThan(committed);
  }

  /** Both sites still lead a lane, and their batches wait on the links. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void witnessThatReturnsIntoANewSplitLetsOnlyOneSiteCommit(boolean paused) {
    for (long seed = 1; seed <= 40; seed++) {
      Cluster split = new Cluster(seed, 2);
      split.awaitHome();
      split.network.cut(Cluster.NORTH, Cluster.SOUTH);
      if (paused) {
        split.world.node(Cluster.WITNESS).pauseFor(500 * MILLISECOND_NS);
      } else {
        split.network.isolate(Cluster.WITNESS);
      }
      // What was on its way as the witness left is too old to give a lease.
      split.runMs(20);
      long[] old = split.lanes().mapToLong(lane -> lastPosition(split, lane)).toArray();
      split.runMs(479);
      split.network.heal(Cluster.NORTH, Cluster.WITNESS);
      split.network.heal(Cluster.SOUTH, Cluster.WITNESS);

      assertThat(leadersThatCommitPast(old, split)).as("seed " + seed).hasSize(1);
    }
  }

  private static long lastPosition(Cluster cluster, int lane) {
    return Math.max(
        cluster.log(NORTH, lane).status().lastPosition(),
        cluster.log(SOUTH, lane).status().lastPosition());
  }

  private static Set<Site> leadersThatCommitPast(long[] positions, Cluster cluster) {
    Set<Site> sites = EnumSet.noneOf(Site.class);
    for (int ms = 0; ms < 600; ms++) {
      cluster.runMs(1);
      for (Site site : Site.values()) {
        for (int lane = 0; lane < positions.length; lane++) {
          if (cluster.leads(site, lane)
              && cluster.log(site, lane).commitPosition() > positions[lane]) {
            sites.add(site);
          }
        }
      }
    }
    return sites;
  }

  @Test
  void leaderThatHasLatelyPausedIsWaitedForLonger() {
    cluster.runMs(6_000);
    long term = cluster.log(SOUTH).term();

    for (long pauseMs : new long[] {38, 55, 80}) {
      cluster.node(SOUTH).pauseFor(pauseMs * MILLISECOND_NS);
      cluster.runMs(500);
    }

    assertThat(cluster.log(SOUTH).term()).isEqualTo(term);
  }

  @Test
  void laneGoesHomeWithNoWaitOnceHomeIsStable() {
    cluster.node(SOUTH).crashSilently();
    cluster.await(() -> cluster.leadsAll(NORTH));
    cluster.node(SOUTH).restart();

    assertThat(cluster.await(() -> !cluster.leads(NORTH, 0))).isGreaterThan(1_000);
    assertThat(cluster.await(() -> cluster.leads(SOUTH, 0))).isLessThan(10);
  }

  @Test
  void unfitLeaderHandsOverAtOnceButNotToAnUnfitSite() {
    cluster.setFit(SOUTH, false);
    assertThat(cluster.await(() -> cluster.leadsAll(NORTH))).isLessThan(10);

    cluster.setFit(NORTH, false);
    assertStable(NORTH);
    cluster.setFit(SOUTH, true);
    cluster.await(() -> cluster.leadsAll(SOUTH));
  }

  @Test
  void isolatedFollowerDoesNotDisturbTheLeaderWhenItReturns() {
    long term = cluster.log(SOUTH, 0).term();
    cluster.network.isolate(Cluster.NORTH);
    cluster.runMs(2_000);
    assertThat(cluster.leads(NORTH, 1)).isFalse();
    cluster.network.healAll();
    cluster.awaitHome();

    assertThat(cluster.log(SOUTH, 0).term()).isEqualTo(term);
  }

  @Test
  void h7LeaderStuckInASyncLosesTheLaneAndCommitsOnlyWhatTheOthersHold() {
    cluster.node(SOUTH).stallDisk(true);

    cluster.await(() -> cluster.leadsAll(NORTH));

    cluster.node(SOUTH).powerLoss();
    cluster.node(SOUTH).restart();
    cluster.node(SOUTH).stallDisk(false);
    cluster.awaitHome();
    cluster.checkHistory();
  }

  @Test
  void h7FrozenLeadersLateAppendsHaveNoEffect() {
    cluster.node(SOUTH).pause();
    cluster.runMs(3_000);
    cluster.node(SOUTH).resume();
    cluster.endpoint(SOUTH, 0).call(driver -> driver.append(100));
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void electsAndRecoversWhenRoundTripsTakeSixTimeouts() {
    cluster.network.delay(Cluster.NORTH, Cluster.SOUTH, 300 * MILLISECOND_NS, 0);
    cluster.network.delay(Cluster.NORTH, Cluster.WITNESS, 300 * MILLISECOND_NS, 0);
    cluster.network.delay(Cluster.SOUTH, Cluster.WITNESS, 300 * MILLISECOND_NS, 0);
    cluster.node(NORTH).powerLoss();
    cluster.node(NORTH).restart();
    cluster.awaitProgress();
    cluster.node(SOUTH).crashSilently();
    cluster.await(() -> cluster.leadsAll(NORTH));
    assertStable(NORTH);
  }

  @Test
  void electsWhenEverySyncTakesLongerThanTheTimeout() {
    cluster.world.nodes().forEach(node -> node.setSyncNs(450 * MILLISECOND_NS));
    cluster.world.nodes().forEach(node -> node.restart());
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"both ways", "from north", "from south"})
  void h15OneSiteLeadsAllLanesInASplit(String cut) {
    if (!cut.equals("from south")) {
      cluster.network.cutOneWay(Cluster.NORTH, Cluster.SOUTH);
    }
    if (!cut.equals("from north")) {
      cluster.network.cutOneWay(Cluster.SOUTH, Cluster.NORTH);
    }

    assertThat(cluster.await(() -> cluster.leadsAll(NORTH))).isLessThan(250);
    assertStable(NORTH);
    cluster.network.healAll();
    cluster.awaitHome();
    assertThat(cluster.witnessStatus().troubles()).isEmpty();
    cluster.checkHistory();
  }

  @Test
  void h15ChoiceOutlivesTheWitnessAndEndsWithTheChosenSite() {
    cluster.network.cut(Cluster.NORTH, Cluster.SOUTH);
    cluster.setFit(NORTH, false);
    cluster.await(() -> cluster.leadsAll(SOUTH));
    cluster.setFit(NORTH, true);
    cluster.world.node(Cluster.WITNESS).powerLoss();
    cluster.await(() -> !cluster.leads(SOUTH, 0) && !cluster.leads(SOUTH, 1));
    cluster.world.node(Cluster.WITNESS).restart();
    cluster.await(() -> cluster.leadsAll(SOUTH));
    assertStable(SOUTH);

    cluster.node(SOUTH).crashSilently();
    cluster.await(() -> cluster.leadsAll(NORTH));
    cluster.node(SOUTH).restart();
    assertStable(NORTH);
    cluster.checkHistory();
  }

  @Test
  void h15ChoiceMovesWhenOnlyTheOtherSiteCanTrade() {
    cluster.network.cut(Cluster.NORTH, Cluster.SOUTH);
    cluster.await(() -> cluster.leadsAll(NORTH));
    cluster.setFit(NORTH, false);
    cluster.await(() -> cluster.leadsAll(SOUTH));
    assertStable(SOUTH);
  }

  private void assertStable(Site leader) {
    long committed = cluster.committed();
    BooleanSupplier changed =
        () ->
            !cluster.leadsAll(leader)
                || cluster.lanes().anyMatch(lane -> cluster.leads(leader.other(), lane));
    assertThat(cluster.world.tryRunUntil(changed, 4_000 * MILLISECOND_NS)).isFalse();
    assertThat(cluster.committed()).isGreaterThan(committed);
  }
}
