package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.fakes.World;
import dev.twinlane.log.store.ArchivedSegment;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site starts again from the other's summary, and its old log may be the only copy. */
class StartingAgainTest {
  @Test
  void logThatTheOtherSiteDroppedIsArchived() throws IOException {
    Cluster cluster = goneWithTheOnlyCopy();
    cluster.node(NORTH).restart();
    awaitStartingAgain(cluster);

    checkNothingIsLost(cluster);
  }

  /**
   * No batch on North's disk names its last ones as committed, and South's log is of a new term.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9, 12})
  void lastBatchesThatTheOtherSiteDroppedAreArchivedToo(int callsBeforePowerLoss)
      throws IOException {
    Cluster cluster = Cluster.running(1);
    FakeNode north = cluster.node(NORTH);
    cluster.runMs(2_000);
    cluster.appendGapNs = 0;
    cluster.runMs(200);
    cluster
        .endpoint(SOUTH, 0)
        .call(driver -> IntStream.range(0, 3).forEach(i -> driver.append(9_000)));
    cluster.runMs(200);
    north.crashSilently();
    cluster.appendGapNs = 2 * World.MILLISECOND_NS;
    cluster.node(SOUTH).restart();
    cluster.await(() -> cluster.leads(SOUTH, 0));
    long held = cluster.log(NORTH).lastPosition();
    dropAtSouthAndDeclareNorthGone(cluster, () -> cluster.log(SOUTH).oldestPosition() > held - 10);

    north.restart();
    awaitStartingAgain(cluster);
    if (callsBeforePowerLoss > 0) {
      north.afterDiskCalls(callsBeforePowerLoss, north::powerLoss);
      cluster.await(() -> !north.up());
      north.restart();
    }
    checkNothingIsLost(cluster);
  }

  static IntStream diskCalls() {
    return IntStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("diskCalls")
  void aPowerLossOnTheWayLosesNoneOfIt(int calls) throws IOException {
    Cluster cluster = goneWithTheOnlyCopy();
    FakeNode north = cluster.node(NORTH);
    north.restart();
    awaitStartingAgain(cluster);
    north.afterDiskCalls(calls, north::powerLoss);
    cluster.await(() -> !north.up());
    north.restart();

    checkNothingIsLost(cluster);
  }

  @Test
  void itWaitsOnTheDataDiskForAnArchiveThatFails() throws IOException {
    Cluster cluster = goneWithTheOnlyCopy();
    cluster.node(NORTH).archive().setReadOnly(true);
    cluster.node(NORTH).restart();
    awaitStartingAgain(cluster);
    cluster.runMs(1_000);
    cluster.node(NORTH).restart();
    cluster.node(NORTH).archive().setReadOnly(false);

    checkNothingIsLost(cluster);
  }

  @Test
  void anOldDiskDoesNotArchiveItsLogTwice() throws IOException {
    Cluster cluster = Cluster.running(1);
    cluster.keptPositions = 200;
    FakeNode north = cluster.node(NORTH);
    cluster.runMs(1_000);
    FakeVolume backup = north.data().copy();
    cluster.runMs(3_000);
    north.crash();
    north.data().restore(backup);
    north.restart();
    awaitStartingAgain(cluster);
    cluster.runMs(2_000);

    List<ArchivedSegment> archived = ArchivedSegment.list(cluster.endpoint(NORTH, 0).archive());
    for (int i = 1; i < archived.size(); i++) {
      assertThat(archived.get(i).first()).isGreaterThan(archived.get(i - 1).last());
    }
    checkNothingIsLost(cluster);
  }

  /** South drops what North has while North is down, and then declares it gone. */
  private static Cluster goneWithTheOnlyCopy() {
    Cluster cluster = Cluster.running(1);
    FakeNode south = cluster.node(SOUTH);
    cluster.runMs(2_000);
    cluster.node(NORTH).crashSilently();
    dropAtSouthAndDeclareNorthGone(
        cluster, () -> south.alarms().stream().anyMatch(alarm -> alarm.contains("was dropped")));
    return cluster;
  }

  private static void dropAtSouthAndDeclareNorthGone(Cluster cluster, BooleanSupplier dropped) {
    FakeNode south = cluster.node(SOUTH);
    south.archive().setReadOnly(true);
    south.data().setCapacityBytes(south.data().usedBytes() * 2);
    cluster.keptPositions = 200;
    cluster.await(dropped);
    south.archive().setReadOnly(false);
    south.data().setCapacityBytes(1L << 30);
    cluster.endpoint(SOUTH, 0).call(driver -> driver.log.setPeerGoneThrough(Long.MAX_VALUE));
    cluster.runMs(3_000);
    assertThat(cluster.log(SOUTH).oldestPosition()).isGreaterThan(1);
    // Or North would trim its old log before it hears of the summary.
    cluster.keptPositions = 0;
  }

  private static void awaitStartingAgain(Cluster cluster) {
    cluster.await(
        () -> cluster.node(NORTH).notes().stream().anyMatch(n -> n.contains("starting again")));
  }

  private static void checkNothingIsLost(Cluster cluster) throws IOException {
    cluster.awaitProgress();
    cluster.runMs(2_000);
    assertThat(ArchivedSegment.list(cluster.endpoint(NORTH, 0).archive()).get(0).first()).isOne();
    cluster.checkHistory();
  }
}
