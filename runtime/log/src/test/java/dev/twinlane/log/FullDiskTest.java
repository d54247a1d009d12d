package dev.twinlane.log;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.BatchView;
import dev.twinlane.log.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FullDiskTest {
  private static final long CAPACITY_BYTES = 1 << 20;

  @Test
  void membersWhoseLogHasFilledBothDisksKeepRunningAndRestartAndTrim() {
    Cluster cluster = onSmallDisks();
    cluster.await(() -> cluster.log(SOUTH).dataRoomBytes() == 0);
    assertThat(ArchiveTest.has(cluster, SOUTH, Trouble.Kind.DISK_FULL)).isTrue();
    cluster.runMs(10_000);
    long committed = cluster.committed();
    cluster.runMs(1_000);
    assertThat(cluster.committed()).isEqualTo(committed);

    cluster.world.nodes().forEach(node -> assertThat(node.up()).isTrue());
    cluster.world.nodes().forEach(FakeNode::restart);
    trimAndGoOn(cluster);
  }

  @Test
  void logThatFillsItsDiskLeavesRoomForALargeSummary() {
    Cluster cluster = onSmallDisks();
    cluster.summaryBytes = 20_000;
    byte[] summary = new byte[cluster.summaryBytes];
    for (Site site : Site.values()) {
      cluster.endpoint(site, 0).call(driver -> driver.log.trim(1, summary));
    }
    cluster.runMs(40_000);
    assertThat(ArchiveTest.has(cluster, SOUTH, Trouble.Kind.DISK_FULL)).isTrue();

    trimAndGoOn(cluster);
  }

  @Test
  void siteThatFillsItsDiskAsSoonAsItStartsLeavesRoomForItsSummary() {
    Cluster cluster = Cluster.running(1);
    FakeNode north = cluster.node(NORTH);
    cluster.endpoint(NORTH, 0).call(driver -> driver.log.trim(1, new byte[12_000]));
    cluster.runMs(100);
    north.crash();
    north.data().setCapacityBytes(400_000);
    cluster.runMs(10_000);
    north.restart();
    cluster.runMs(1_000);

    assertThat(ArchiveTest.has(cluster, NORTH, Trouble.Kind.DISK_FULL)).isTrue();
    assertThat(400_000 - north.data().usedBytes()).isGreaterThan(12_000);
  }

  /** Each segment's last block takes more of the disk than the batches in it. */
  @Test
  void batchesThatAreSaidToFitLeaveRoomForTheSummary() {
    for (int capacityBytes = 40_000; capacityBytes < 200_000; capacityBytes += 1_000) {
      World world = new World(1);
      FakeVolume data = world.node(Cluster.NORTH).data();
      data.setCapacityBytes(capacityBytes);
      world.start(Cluster.NORTH, FullDiskTest::storeAllThatFits);
      world.runFor(SECOND_NS);

      assertThat(capacityBytes - data.usedBytes()).isBetween(3_000L, capacityBytes / 2L + 10_000);
    }
  }

  private static Agent storeAllThatFits(Environment environment) {
    try {
      Limits limits = new Limits(Cluster.TIMEOUT_NS, 16 << 10, 32 << 10, 1);
      LogStore store = new LogStore(environment, limits, 0, null);
      store.reserve.expectSummary(3_000);
      while (store.reserve.fits(BatchView.HEADER_BYTES + 3_000)) {
        store.append(1, new UnsafeBuffer(new byte[3_000]), 0, 3_000, 1);
      }
      return store.writer::poll;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void membersWhoseDisksAnotherProgramHasFilledStartAndTrim() {
    Cluster cluster = onSmallDisks();
    cluster.runMs(2_000);
    for (Site site : Site.values()) {
      cluster.node(site).crash();
      FakeVolume data = cluster.node(site).data();
      data.setForeignBytes(CAPACITY_BYTES - data.usedBytes());
      cluster.node(site).restart();
    }
    trimAndGoOn(cluster);
  }

  @Test
  void aRunningMemberOutlivesAnotherProgramTakingTheLastByte() {
    Cluster cluster = onSmallDisks();
    cluster.runMs(2_000);
    FakeVolume data = cluster.node(NORTH).data();
    data.setForeignBytes(CAPACITY_BYTES - data.usedBytes());
    cluster.runMs(1_000);
    assertThat(cluster.node(NORTH).up()).isTrue();
    assertThat(ArchiveTest.has(cluster, NORTH, Trouble.Kind.DISK_FULL)).isTrue();
  }

  @Test
  void aSiteWithAFullDiskLeavesTheLaneToTheOtherAndCatchesUpOnceItHasRoom() {
    Cluster cluster = Cluster.running(1);
    FakeVolume data = cluster.node(SOUTH).data();
    data.setCapacityBytes(CAPACITY_BYTES / 2);
    cluster.runMs(10_000);
    assertThat(cluster.leads(NORTH, 0)).isTrue();
    assertThat(cluster.node(SOUTH).up()).isTrue();
    assertThat(cluster.committed()).isGreaterThan(cluster.log(SOUTH).lastPosition() + 1_000);

    data.setCapacityBytes(Long.MAX_VALUE);
    cluster.awaitHome();
    cluster.checkHistory();
  }

  @Test
  void theWitnessesQuotaFollowsItsDisk() {
    Cluster cluster = Cluster.running(1);
    FakeNode witness = cluster.world.node(Cluster.WITNESS);
    witness.data().setCapacityBytes(CAPACITY_BYTES / 2);
    cluster.node(NORTH).crashSilently();
    cluster.await(() -> witness.alarms().stream().anyMatch(a -> a.contains("refuses appends")));
    cluster.runMs(1_000);
    assertThat(cluster.witnessStatus().storedBytes()).isBetween(350_000L, 460_000L);
    long committed = cluster.committed();

    witness.data().setCapacityBytes(4 * CAPACITY_BYTES);
    cluster.await(() -> cluster.committed() > committed + 2_000);
  }

  @Test
  void witnessOutlastsAProgramThatKeepsItsDiskFullWhileItStoresBatches() {
    Cluster cluster = Cluster.running(1);
    cluster.node(NORTH).crashSilently();
    outlastAFullDisk(cluster, () -> {});
    long committed = cluster.committed();
    cluster.await(() -> cluster.committed() > committed + 1_000);
  }

  @Test
  void witnessSavesItsTieBreakOnceItHasRoom() {
    Cluster cluster = Cluster.running(1);
    outlastAFullDisk(cluster, () -> cluster.network.cut(Cluster.NORTH, Cluster.SOUTH));
    cluster.await(() -> cluster.witness.disk().sizes().containsKey("tie-break"));
    long committed = cluster.committed();
    cluster.await(() -> cluster.committed() > committed + 1_000);
  }

  /** Another program takes every byte that the witness frees, for three seconds. */
  private static void outlastAFullDisk(Cluster cluster, Runnable meanwhile) {
    FakeNode witness = cluster.world.node(Cluster.WITNESS);
    witness.data().setCapacityBytes(8 * CAPACITY_BYTES);
    cluster.runMs(500);
    witness.data().setForeignBytes(8 * CAPACITY_BYTES);
    meanwhile.run();
    cluster.runMs(3_000);
    assertThat(witness.failure()).isEmpty();
    witness.data().setForeignBytes(0);
  }

  private static Cluster onSmallDisks() {
    Cluster cluster = new Cluster(1, 1);
    for (Site site : Site.values()) {
      cluster.node(site).data().setCapacityBytes(CAPACITY_BYTES);
    }
    cluster.awaitHome();
    return cluster;
  }

  private static void trimAndGoOn(Cluster cluster) {
    cluster.keptPositions = 200;
    cluster.awaitProgress();
    cluster.await(() -> cluster.node(NORTH).data().usedBytes() < 150_000);
    cluster.checkHistory();
  }
}
