package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.store.History;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final Cluster cluster = Cluster.running(1);
  private final FakeNode north = cluster.node(NORTH);
  private final FakeNode south = cluster.node(SOUTH);
  private final FakeNode witness = cluster.world.node(Cluster.WITNESS);
  private final FakeDisk northDisk = cluster.endpoint(NORTH, 0).disk();

  @Test
  void crashedProcessNeedsOnlyOnePeer() {
    south.crashSilently();
    north.restart();

    cluster.await(() -> cluster.log(NORTH).serving());
    assertThat(north.notes()).anyMatch(note -> note.contains("the disk is current"));
    cluster.awaitProgress();
  }

  @Test
  void rebootWhileAnotherMemberIsGoneWaitsForAnOperator() {
    south.crashSilently();
    cluster.awaitProgress();
    north.powerLoss();
    north.restart();
    cluster.runMs(2_000);
    assertThat(cluster.log(NORTH).status().role()).isEqualTo("recovering");
    assertThat(cluster.log(NORTH).status().waiting()).contains("south.log", "vouch");
    assertThat(cluster.log(NORTH).reader(1).next()).isNull();

    cluster.endpoint(NORTH, 0).call(driver -> assertThat(driver.log.vouch(false)).isEmpty());
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void operatorCanVouchForTheWitness() {
    south.crashSilently();
    witness.powerLoss();
    witness.restart();
    cluster.runMs(2_000);
    assertThat(cluster.leads(NORTH, 0)).isFalse();

    cluster.witness.call(agent -> assertThat(agent.vouch(false)).isEmpty());
    cluster.awaitProgress();
  }

  @Test
  void diskThatIsProvablyOldCannotBeVouchedFor() {
    FakeVolume backup = north.data().copy();
    cluster.runMs(100);
    south.crashSilently();
    north.crash();
    north.data().restore(backup);
    north.restart();
    cluster.runMs(500);

    assertThat(cluster.log(NORTH).vouch(false)).contains("not current");
    assertThat(north.alarms()).anyMatch(alarm -> alarm.contains("old, empty or damaged"));
  }

  @Test
  void crashWhileRecoveringDoesNotMakeTheDiskTrusted() {
    cluster.runMs(1_000);
    north.crash();
    north.data().wipe();
    north.restart();
    cluster.await(() -> cluster.log(NORTH).lastPosition() > 500);
    south.crashSilently();
    north.restart();
    cluster.runMs(2_000);

    assertThat(cluster.log(NORTH).serving()).isFalse();
  }

  @Test
  void allThreeLosingPowerRecoverWithNoOperator() {
    cluster.world.nodes().forEach(FakeNode::powerLoss);
    cluster.world.nodes().forEach(FakeNode::restart);
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h10PowerLossAtOneMemberWhileTheOthersPauseInTurn() {
    for (FakeNode victim : cluster.world.nodes()) {
      for (FakeNode paused : cluster.world.nodes()) {
        paused.pause();
        cluster.runMs(150);
        victim.powerLoss();
        victim.restart();
        cluster.runMs(150);
        paused.resume();
        cluster.awaitProgress();
      }
    }
    cluster.checkHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, -2, -1})
  void h11FlippedBitIsRepaired(int index) {
    cluster.runMs(600);
    cluster.await(() -> cluster.log(NORTH).status().storedBytes() % (16 << 10) > 12 << 10);
    north.crash();
    List<String> segments = Cluster.segments(northDisk);
    String segment = segments.get(Math.floorMod(index, segments.size()));
    northDisk.flipBit(segment, 10, 3);
    long last = cluster.log(NORTH).commitPosition();
    cluster.appendGapNs = 0;
    north.restart();

    cluster.await(() -> cluster.endpoint(NORTH, 0).agent().position >= last);
    assertThat(north.alarms()).anyMatch(alarm -> alarm.contains("damaged"));
    assertThat(History.read(List.of(northDisk), last)).isNotEmpty().last().isNotNull();
  }

  @Test
  void h11DamageBeforeTheTailIsNotCutWhileNoPeerCanRepairIt() {
    cluster.runMs(600);
    cluster.world.nodes().forEach(FakeNode::crash);
    long last = cluster.log(NORTH).commitPosition();
    Cluster.segments(northDisk).forEach(segment -> northDisk.flipBit(segment, 50, 0));
    north.restart();
    cluster.runMs(1_000);

    assertThat(cluster.log(NORTH).lastPosition()).isGreaterThan(last - 50);
    assertThat(cluster.log(NORTH).serving()).isFalse();
    assertThat(cluster.log(NORTH).vouch(false)).isNotEmpty();
    south.restart();
    witness.restart();
    cluster.awaitProgress();
  }

  @Test
  void h11DiskThatShowsDamageIsRepairedInFullBeforeItServes() {
    cluster.runMs(3_000);
    north.crash();
    List<String> segments = Cluster.segments(northDisk);
    segments.subList(0, segments.size() - 2).forEach(name -> northDisk.flipBit(name, 200, 1));
    northDisk.flipBit("lane0.ballot", 9, 0);
    long last = cluster.committed();
    north.restart();

    cluster.await(() -> cluster.log(NORTH).serving());
    assertThat(north.notes())
        .filteredOn(note -> note.contains("repaired"))
        .hasSizeGreaterThanOrEqualTo(segments.size() - 2);
    assertThat(History.read(List.of(northDisk), last)).isNotEmpty().last().isNotNull();
  }

  @Test
  void h11DamageFoundByALaterReadIsRepaired() throws IOException {
    cluster.runMs(1_000);
    northDisk.flipBit(Cluster.segments(northDisk).get(2), 200, 1);
    northDisk.delete(Cluster.segments(northDisk).get(4));
    LogReader reader = cluster.log(NORTH).reader(1);
    long last = cluster.committed();
    long[] read = {0};

    cluster.await(
        () -> {
          Batch batch = reader.next();
          if (batch != null) {
            assertThat(batch.firstPosition()).isEqualTo(read[0] + 1);
            read[0] = batch.lastPosition();
          }
          return read[0] >= last;
        });
    assertThat(north.notes()).anyMatch(note -> note.contains("repaired"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lane0.ballot", "lane0.summary"})
  void h11DamagedSmallFileIsReplacedFromPeers(String file) {
    cluster.keptPositions = 300;
    cluster.await(() -> cluster.log(NORTH).firstPosition() > 1_000);
    north.crash();
    northDisk.flipBit(file, 9, 0);
    north.restart();

    assertThat(cluster.log(NORTH).serving()).isFalse();
    assertThat(north.alarms()).anyMatch(alarm -> alarm.contains("damaged"));
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h11DamageThatASummaryReplacedIsNotNeededAgainAfterARestart() {
    String segment = endSouthsSegmentInsideNorths();
    trimSouth();
    cluster.runMs(200);
    south.archive().wipe(); // or South would answer with a copy, not its summary
    north.crash();
    northDisk.flipBit(segment, 10, 3);
    north.restart();
    cluster.awaitProgress();
    cluster.runMs(500);
    long first = cluster.log(SOUTH).firstPosition();
    assertThat(cluster.log(NORTH).firstPosition()).isEqualTo(first).isGreaterThan(1);

    south.crash();
    south.data().wipe();
    north.restart();
    south.restart();
    cluster.awaitProgress();
  }

  @Test
  void h11DamagedSegmentIsRepairedBeforeThePeersSummaryHasItArchived() {
    String segment = endSouthsSegmentInsideNorths();
    int count = Cluster.segments(northDisk).size();
    cluster.await(() -> Cluster.segments(northDisk).size() > count);
    trimSouth();
    cluster.runMs(200);
    north.crash();
    northDisk.flipBit(segment, 10, 3); // South has this only in its archive
    northDisk.flipBit(segment, 14 << 10, 3); // South has this only on its data disk
    northDisk.flipBit("lane0.ballot", 9, 0);
    north.restart();
    cluster.await(() -> cluster.log(NORTH).serving());

    south.crash();
    south.data().wipe();
    south.restart();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h12WipedWitnessDoesNotElectASiteThatLacksACommit() {
    cluster.network.isolate(Cluster.NORTH);
    cluster.runMs(300);
    cluster.network.isolate(Cluster.SOUTH);
    cluster.network.heal(Cluster.NORTH, Cluster.WITNESS);
    witness.crash();
    witness.data().wipe();
    witness.restart();

    assertThat(cluster.world.tryRunUntil(() -> cluster.leads(NORTH, 0), 5_000 * MILLISECOND_NS))
        .isFalse();
    cluster.network.healAll();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void h13WipedFollowerCatchesUpUnderTheSameLeader() {
    cluster.runMs(1_000);
    long term = cluster.log(SOUTH).term();
    north.crashSilently();
    north.data().wipe();
    north.restart();
    cluster.awaitProgress();

    assertThat(cluster.log(SOUTH).term()).isEqualTo(term);
    south.crashSilently();
    cluster.awaitProgress();
  }

  @Test
  void diskOfAnotherClusterIsRefused() throws IOException {
    north.crash();
    SmallFiles.write(
        northDisk, "lane0.ballot", Codec.of(Ballot.Stored.class).toBytes(new Ballot.Stored(8, 3)));
    cluster.world.tolerateFailures();
    north.restart();

    assertThat(north.failure().orElseThrow())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("cluster 8");
  }

  /** Restarts South, so that only it can trim there. Returns the name of North's segment. */
  private String endSouthsSegmentInsideNorths() {
    cluster.await(() -> cluster.log(NORTH).status().storedBytes() % (16 << 10) / (4 << 10) == 1);
    List<String> segments = Cluster.segments(northDisk);
    south.restart();
    cluster.awaitProgress();
    return segments.get(segments.size() - 1);
  }

  private void trimSouth() {
    long position = cluster.endpoint(SOUTH, 0).agent().position;
    long hash = cluster.ledgers.get(0).hashAt(position);
    byte[] summary = ByteBuffer.allocate(16).putLong(position).putLong(hash).array();
    cluster.endpoint(SOUTH, 0).call(driver -> driver.log.trim(position + 1, summary));
  }
}
