package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import java.nio.charset.StandardCharsets;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final Cluster cluster = Cluster.running(1);

  @Test
  void followerCommitsHalfARoundTripBeforeTheLeader() {
    cluster.appendGapNs = 0;
    cluster.runMs(50);
    cluster.endpoint(SOUTH, 0).call(driver -> driver.append(100));
    long last = cluster.log(SOUTH).lastPosition();

    assertThat(cluster.await(() -> cluster.log(NORTH).commitPosition() == last))
        .isBetween(1.0, 2.0);
    assertThat(cluster.log(SOUTH).commitPosition()).isLessThan(last);
    cluster.await(() -> cluster.log(SOUTH).commitPosition() == last);
  }

  @Test
  void leaderSendsBeforeItsSyncButNothingCommitsWithoutBothSyncs() {
    for (Site stalled : Site.values()) {
      cluster.appendGapNs = 0;
      cluster.runMs(50);
      long commit = cluster.committed();
      cluster.network.isolate(Cluster.WITNESS);
      cluster.node(stalled).stallDisk(true);
      cluster.endpoint(SOUTH, 0).call(driver -> driver.append(100));
      cluster.runMs(50);

      assertThat(cluster.log(NORTH).lastPosition()).isGreaterThan(commit);
      assertThat(cluster.committed()).isEqualTo(commit);
      cluster.node(stalled).stallDisk(false);
      cluster.await(() -> cluster.committed() > commit);
    }
  }

  @Test
  void firstBatchOfATermHasOnePositionAndNoPayload() {
    LogReader reader = cluster.log(NORTH).reader(1);
    Batch[] first = new Batch[1];
    cluster.await(() -> (first[0] = reader.next()) != null);

    assertThat(first[0].lastPosition()).isEqualTo(1);
    assertThat(first[0].length()).isZero();
  }

  @Test
  void readerStartsAtTheBatchThatHoldsItsPositionEvenOnDisk() {
    cluster.runMs(2_000);
    for (long position = 1; position < cluster.committed(); position += 97) {
      LogReader reader = cluster.log(NORTH).reader(position);
      Batch[] batch = new Batch[1];
      cluster.await(() -> (batch[0] = reader.next()) != null);
      assertThat(position).isBetween(batch[0].firstPosition(), batch[0].lastPosition());
    }
  }

  @Test
  void batchLargerThanSegmentAndMemoryIsReplicatedAndReadBack() {
    cluster.endpoint(SOUTH, 0).call(driver -> driver.append(ReplicatedLog.MAX_PAYLOAD_BYTES));
    cluster.awaitProgress();
    cluster.node(NORTH).restart();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void forwardedBytesReachTheOtherSite() {
    UnsafeBuffer text = new UnsafeBuffer("<lease>".getBytes(StandardCharsets.US_ASCII));
    for (Site site : Site.values()) {
      cluster.endpoint(site, 0).call(driver -> driver.log.forward(text, 1, 5));
    }
    cluster.runMs(10);

    assertThat(cluster.endpoint(SOUTH, 0).agent().forwarded).containsExactly("lease");
    assertThat(cluster.endpoint(NORTH, 0).agent().forwarded).containsExactly("lease");
  }

  @Test
  void slowWitnessCostsNothingWhileBothSitesAreUp() {
    cluster.network.throttle(Cluster.SOUTH, Cluster.WITNESS, 10_000);
    cluster.world.node(Cluster.WITNESS).stallDisk(true);
    cluster.runMs(1_000);
    long last = cluster.log(SOUTH).lastPosition();

    assertThat(cluster.await(() -> cluster.committed() >= last)).isLessThan(3);
    assertThat(cluster.ledgers.get(0).terms()).isEqualTo(1);
  }

  @Test
  void leaderWithNoAcknowledgementsRunsOutOfRoom() {
    cluster.appendGapNs = MILLISECOND_NS / 10;
    cluster.node(NORTH).stallDisk(true);
    cluster.world.node(Cluster.WITNESS).stallDisk(true);
    cluster.await(() -> !cluster.log(SOUTH).hasRoom());
    long last = cluster.log(SOUTH).lastPosition();
    cluster.runMs(1_000);

    assertThat(cluster.log(SOUTH).lastPosition()).isEqualTo(last);
    assertThat(cluster.log(NORTH).lastPosition()).isLessThan(last);
    assertThat(cluster.log(NORTH).status().troubles())
        .extracting(Trouble::text)
        .contains("a disk sync is stalled");
    assertThat(cluster.leads(SOUTH, 0)).isTrue();
  }

  @Test
  void failedSyncStopsTheNodeAndLosesNothing() {
    cluster.node(SOUTH).data().failSyncs(true);
    cluster.await(() -> !cluster.node(SOUTH).up());
    cluster.awaitProgress();
    cluster.node(SOUTH).data().failSyncs(false);
    cluster.node(SOUTH).restart();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h1UncommittedTailOfARestartedMemberIsNeverRead() {
    long junkEnd = leaveUncommittedTailAtSouth();
    cluster.node(SOUTH).restart();
    cluster.runMs(300);

    assertThat(cluster.log(SOUTH).lastPosition()).isEqualTo(junkEnd);
    assertThat(cluster.log(SOUTH).commitPosition()).isLessThan(junkEnd - 20);
    cluster.network.healAll();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h2DeposedLeadersTailDoesNotCountTowardsAMajority() {
    leaveUncommittedTailAtSouth();
    cluster.runMs(200);
    cluster.network.healAll();
    cluster.await(() -> cluster.log(SOUTH).term() == cluster.log(NORTH).term());
    cluster.node(NORTH).powerLoss();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h14SurvivorGetsWhatOnlyTheWitnessHoldsBeforeItLeads() {
    cluster.network.isolate(Cluster.NORTH);
    cluster.runMs(500);
    cluster.node(SOUTH).powerLoss();
    cluster.node(SOUTH).data().wipe();
    long saved = cluster.committed();
    assertThat(cluster.log(NORTH).lastPosition()).isLessThan(saved);

    cluster.network.heal(Cluster.NORTH, Cluster.WITNESS);
    cluster.await(() -> cluster.leads(NORTH, 0));
    assertThat(cluster.log(NORTH).commitPosition()).isGreaterThan(saved);
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  private long leaveUncommittedTailAtSouth() {
    cluster.network.isolate(Cluster.SOUTH);
    cluster.await(() -> cluster.leads(NORTH, 0) && !cluster.leads(SOUTH, 0));
    cluster.runMs(10);
    return cluster.log(SOUTH).lastPosition();
  }
}
