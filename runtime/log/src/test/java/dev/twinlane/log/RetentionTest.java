package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.ArchivedSegment;
import dev.twinlane.log.store.Inspection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long QUOTA_BYTES = 400_000;
  private static final long TRIMMED_TO = 1_000;

  @Test
  void witnessAtItsQuotaWarnsFirstThenRefusesAppendsButStillVotes() {
    Cluster cluster = new Cluster(1, 1, QUOTA_BYTES, Cluster.NEVER_MS);
    List<String> alarms = cluster.world.node(Cluster.WITNESS).alarms();
    cluster.awaitHome();
    cluster.node(NORTH).crashSilently();
    cluster.await(() -> !alarms.isEmpty());
    cluster.awaitProgress();
    cluster.await(() -> !cluster.log(SOUTH).hasRoom());

    assertThat(alarms).hasSize(2).last().asString().contains("refuses appends");
    assertThat(cluster.witnessStatus().storedBytes()).isBetween(QUOTA_BYTES * 3 / 4, QUOTA_BYTES);
    cluster.node(SOUTH).restart();
    cluster.await(() -> cluster.log(SOUTH).status().role().equals("leader"));
    cluster.runMs(500);
    assertThat(cluster.leads(SOUTH, 0)).isFalse();

    cluster.node(NORTH).restart();
    cluster.awaitProgress();
    cluster.await(() -> cluster.witnessStatus().storedBytes() == 0);
    cluster.checkHistory();
  }

  @Test
  void declaringASiteGoneFreesTheWitnessAndLetsTheLogBeTrimmed() {
    Cluster cluster = new Cluster(1, 1, QUOTA_BYTES, Cluster.NEVER_MS);
    cluster.keptPositions = 200;
    cluster.awaitHome();
    cluster.node(NORTH).crashSilently();
    cluster.await(() -> !cluster.log(SOUTH).hasRoom());
    assertThat(cluster.log(SOUTH).firstPosition()).isEqualTo(1);

    cluster.endpoint(SOUTH, 0).call(driver -> driver.log.setPeerGoneThrough(Long.MAX_VALUE));
    cluster.runMs(5_000);
    cluster.awaitProgress();
    assertThat(cluster.witnessStatus().storedBytes()).isLessThan(QUOTA_BYTES / 4);

    cluster.node(NORTH).restart();
    cluster.awaitProgress();
    assertThat(cluster.node(NORTH).notes()).anyMatch(note -> note.contains("summary"));
    cluster.checkHistory();
  }

  @Test
  void summaryLargerThanAFrameReachesAWipedSite() {
    Cluster cluster = new Cluster(1, 1);
    cluster.keptPositions = 2_000;
    cluster.summaryBytes = Link.MAX_FRAME_BYTES + 1_000;
    cluster.await(() -> cluster.log(SOUTH).firstPosition() > 1);
    cluster.node(NORTH).crashSilently();
    cluster.node(NORTH).data().wipe();
    cluster.node(NORTH).restart();
    cluster.await(
        () -> cluster.node(NORTH).notes().stream().anyMatch(note -> note.contains("summary")));
    assertThat(cluster.log(NORTH).summary()).hasSize(cluster.summaryBytes);
    cluster.awaitProgress();
  }

  @Test
  void trimBoundsTheDataDiskAndHistorySpansArchivesAndWipes() {
    Cluster cluster = new Cluster(1, 1);
    cluster.keptPositions = 200;
    cluster.runMs(100);
    LogReader laggard = cluster.log(NORTH).reader(1);
    for (Site site : Site.values()) {
      cluster.runMs(2_000);
      assertThat(cluster.node(site).data().usedBytes())
          .isLessThan(8L * cluster.config.segmentBytes());
      assertThat(laggard.trimmed()).isTrue();
      cluster.node(site).crash();
      cluster.node(site).data().wipe();
      cluster.node(site).restart();
      cluster.awaitProgress();
      assertThat(cluster.log(site).firstPosition()).isGreaterThan(1_000);
    }
    cluster.checkHistory();
  }

  @Test
  void historyTakesEachBatchFromWhicheverCopyIsSound() {
    Cluster cluster = new Cluster(1, 1);
    cluster.keptPositions = 200;
    cluster.runMs(2_000);
    cluster.world.nodes().forEach(node -> node.crash());
    FakeDisk north = cluster.endpoint(NORTH, 0).archive();
    FakeDisk south = cluster.endpoint(SOUTH, 0).archive();
    north.list().forEach(name -> north.flipBit(name, 5, 0));
    cluster.checkHistory();

    south.list().forEach(name -> south.flipBit(name, 5, 0));
    assertThatThrownBy(cluster::checkHistory)
        .isInstanceOf(MalformedException.class)
        .hasMessage("no directory has a sound copy of log position 1");
  }

  @Test
  void segmentIsRepairedBeforeItIsArchivedThoughThePeerHasArchivedItsCopy() throws IOException {
    Cluster cluster = damagedAtNorthAndArchivedAtSouth();
    trimNorth(cluster);

    assertThat(flaws(cluster)).isEmpty();
    assertThat(cluster.node(NORTH).notes()).filteredOn(n -> n.contains("repaired")).hasSize(3);
    assertThat(cluster.log(NORTH).status().troubles()).isEmpty();
  }

  @Test
  void damageThatNoPeerCanRepairIsArchivedWithAnAlertThatNamesTheFile() throws IOException {
    Cluster cluster = damagedAtNorthAndArchivedAtSouth();
    cluster.node(SOUTH).archive().wipe();
    trimNorth(cluster);

    List<ArchivedSegment> archived = ArchivedSegment.list(cluster.endpoint(NORTH, 0).archive());
    assertThat(cluster.node(NORTH).alarms())
        .filteredOn(alarm -> alarm.contains("goes to the archive damaged"))
        .satisfiesExactly(
            alarm -> assertThat(alarm).contains(archived.get(0).name()),
            alarm -> assertThat(alarm).contains(archived.get(1).name()));
    assertThat(cluster.log(NORTH).status().troubles())
        .singleElement()
        .matches(trouble -> trouble.kind() == Trouble.Kind.ARCHIVE_DAMAGED)
        .matches(trouble -> trouble.text().contains(archived.get(1).name()));
  }

  @Test
  void damagedSegmentWaitsForAnAbsentPeerButNotForOneThatIsGone() {
    Cluster cluster = damagedAtNorthAndArchivedAtSouth();
    cluster.node(SOUTH).crashSilently();
    cluster.endpoint(NORTH, 0).call(driver -> driver.log.trim(TRIMMED_TO, new byte[0]));
    cluster.appendGapNs = 0;
    cluster.runMs(15_000);
    assertThat(cluster.log(NORTH).firstPosition()).isEqualTo(1);
    assertThat(cluster.log(NORTH).status().troubles())
        .anyMatch(trouble -> trouble.kind() == Trouble.Kind.LOG_DAMAGED);

    cluster.endpoint(NORTH, 0).call(driver -> driver.log.setPeerGoneThrough(Long.MAX_VALUE));
    cluster.await(() -> cluster.log(NORTH).firstPosition() > 1);
    assertThat(cluster.node(NORTH).alarms()).anyMatch(a -> a.contains("to the archive damaged"));
  }

  /** The damage comes while North runs, so no scan after a start finds it. */
  private static Cluster damagedAtNorthAndArchivedAtSouth() {
    Cluster cluster = Cluster.running(1);
    cluster.await(() -> cluster.committed() > 2 * TRIMMED_TO);
    cluster.endpoint(SOUTH, 0).call(driver -> driver.log.trim(TRIMMED_TO, new byte[0]));
    cluster.runMs(500);
    FakeDisk north = cluster.endpoint(NORTH, 0).disk();
    List<String> segments = Cluster.segments(north);
    north.flipBit(segments.get(0), 5, 0);
    north.flipBit(segments.get(0), 12 << 10, 0);
    north.flipBit(segments.get(1), 8 << 10, 0);
    return cluster;
  }

  private static void trimNorth(Cluster cluster) {
    cluster.endpoint(NORTH, 0).call(driver -> driver.log.trim(TRIMMED_TO, new byte[0]));
    cluster.runMs(2_000);
    assertThat(cluster.endpoint(NORTH, 0).archive().list()).hasSizeGreaterThan(2);
  }

  private static List<Inspection.Flaw> flaws(Cluster cluster) throws IOException {
    List<Inspection.Flaw> flaws = new ArrayList<>();
    Inspection.run(List.of(cluster.endpoint(NORTH, 0).archive()), 0, batch -> {}, flaws::add);
    return flaws;
  }

  @Test
  void ownerSeesEveryArchivedEntryBeforeItExpires() {
    Cluster cluster = new Cluster(1, 1, 1L << 30, 1_000);
    cluster.keptPositions = 200;
    cluster.runMs(950);
    List<Long> expired = cluster.endpoint(NORTH, 0).agent().expiredPositions;
    assertThat(expired).isEmpty();
    cluster.runMs(4_000);

    assertThat(expired)
        .hasSizeGreaterThan(1_000)
        .isEqualTo(LongStream.rangeClosed(1, expired.size()).boxed().toList());
    assertThat(cluster.node(NORTH).archive().usedBytes()).isLessThan(300_000);
  }
}
