package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.ArchivedSegment;
import dev.twinlane.log.store.History;
import dev.twinlane.log.store.LogTail;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  private static final long YEAR_MS = TimeUnit.DAYS.toMillis(365);

  @Test
  void archivesThatFillWarnFirstAndThenGiveUpTheirOldestSegments() {
    Cluster cluster = trimming(Cluster.NEVER_MS, Long.MAX_VALUE);
    FakeNode north = cluster.node(NORTH);
    List.of(NORTH, SOUTH).forEach(site -> cluster.node(site).archive().setCapacityBytes(800_000));

    cluster.await(() -> has(cluster, NORTH, Trouble.Kind.ARCHIVE_FILLING));
    assertThat(north.archive().usedBytes()).isBetween(300_000L, 480_000L);
    assertThat(cluster.log(NORTH).oldestPosition()).isEqualTo(1);

    cluster.await(() -> has(cluster, NORTH, Trouble.Kind.ARCHIVE_FULL));
    cluster.runMs(5_000);
    cluster.awaitProgress();
    List<Long> expired = cluster.endpoint(NORTH, 0).agent().expiredPositions;
    assertThat(expired).isEqualTo(LongStream.rangeClosed(1, expired.size()).boxed().toList());
    assertThat(cluster.log(NORTH).oldestPosition()).isGreaterThan(expired.size());
    assertThat(north.archive().usedBytes()).isBetween(500_000L, 600_000L);
    assertThat(north.alarms()).singleElement().asString().contains("archive is full");
  }

  @Test
  void whatAFailingArchiveRefusesWaitsOnTheDataDiskAcrossARestart() {
    Cluster cluster = trimming(Cluster.NEVER_MS, Long.MAX_VALUE);
    List.of(NORTH, SOUTH).forEach(site -> cluster.node(site).archive().setCapacityBytes(1));
    cluster.runMs(2_000);
    List.of(NORTH, SOUTH).forEach(site -> cluster.node(site).restart());
    cluster.runMs(1_000);
    cluster.awaitProgress();
    assertThat(has(cluster, NORTH, Trouble.Kind.ARCHIVE_FULL)).isTrue();
    assertThat(cluster.log(NORTH).oldestPosition()).isEqualTo(1);

    cluster.node(NORTH).archive().setCapacityBytes(Long.MAX_VALUE);
    cluster.runMs(2_000);
    assertThat(cluster.log(NORTH).status().troubles()).isEmpty();
    assertThat(cluster.node(NORTH).data().usedBytes()).isLessThan(150_000);
    cluster.node(SOUTH).data().wipe();
    cluster.checkHistory();
  }

  @Test
  void aReaderOfTheFilesFollowsSegmentsIntoTheArchive() throws IOException {
    Cluster cluster = trimming(Cluster.NEVER_MS, Long.MAX_VALUE);
    cluster.runMs(1_000);
    long committed = cluster.log(NORTH).commitPosition();
    cluster.runMs(100);
    List<Disk> disks = cluster.disks(NORTH, 0).stream().map(Disk::readOnly).toList();
    long next = 1;
    for (Batch batch : History.readCommitted(disks, 1)) {
      assertThat(batch.firstPosition()).isEqualTo(next);
      if (next == 1) {
        cluster.runMs(2_000);
      }
      next = batch.lastPosition() + 1;
    }
    assertThat(next).isGreaterThan(committed);
  }

  @Test
  void aTailOfTheFilesGivesTheCommittedLogThroughArchivingAndNewLeaders() throws IOException {
    Cluster cluster = trimming(Cluster.NEVER_MS, Long.MAX_VALUE);
    cluster.runMs(1_000);
    List<Disk> disks = cluster.disks(NORTH, 0).stream().map(Disk::readOnly).toList();
    LogTail tail = new LogTail(disks, 1);
    List<String> followed = new ArrayList<>();
    for (int poll = 1; poll <= 150; poll++) {
      tail.forEach(batch -> followed.add(describe(batch)));
      if (poll % 20 == 0) {
        cluster.node(cluster.leads(NORTH, 0) ? NORTH : SOUTH).restart();
      }
      cluster.runMs(poll == 70 ? 2_000 : 30);
    }
    long committed = cluster.log(NORTH).commitPosition();
    cluster.runMs(100);
    tail.forEach(batch -> followed.add(describe(batch)));

    List<String> stored = new ArrayList<>();
    History.read(disks, committed).forEach(batch -> stored.add(describe(batch)));
    assertThat(followed.subList(0, stored.size())).hasSizeGreaterThan(500).isEqualTo(stored);
  }

  private static String describe(Batch batch) {
    byte[] payload = new byte[batch.length()];
    batch.buffer().getBytes(batch.offset(), payload);
    return batch.firstPosition() + ": " + Arrays.hashCode(payload);
  }

  @Test
  void segmentsThatWaitGiveWayBeforeTheDataDiskFills() {
    Cluster cluster = trimming(Cluster.NEVER_MS, Long.MAX_VALUE);
    for (Site site : Site.values()) {
      cluster.node(site).archive().setCapacityBytes(1);
      cluster.node(site).data().setCapacityBytes(600_000);
    }
    for (int i = 0; i < 100; i++) {
      cluster.runMs(100);
      assertThat(has(cluster, NORTH, Trouble.Kind.DISK_FULL)).isFalse();
    }
    cluster.awaitProgress();
    assertThat(cluster.node(NORTH).alarms()).anyMatch(alarm -> alarm.contains("was dropped"));
    assertThat(cluster.log(NORTH).oldestPosition()).isGreaterThan(1_000);
  }

  @Test
  void aLimitInBytesEndsTheRetentionWithNoAlert() {
    Cluster cluster = trimming(Cluster.NEVER_MS, 100_000);
    for (int i = 0; i < 100; i++) {
      cluster.runMs(50);
      assertThat(cluster.node(NORTH).archive().usedBytes()).isLessThanOrEqualTo(100_000);
    }
    assertThat(cluster.node(NORTH).archive().usedBytes()).isGreaterThan(60_000);
    assertThat(cluster.endpoint(NORTH, 0).agent().expiredPositions).isNotEmpty();
    assertThat(cluster.log(NORTH).status().troubles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJumpOfTheWallClockNeitherExpiresSegmentsNorKeepsThemForEver(boolean restart)
      throws IOException {
    Cluster cluster = trimming(8_000, Long.MAX_VALUE);
    FakeNode north = cluster.node(NORTH);
    for (long jumpMs : new long[] {YEAR_MS, -YEAR_MS}) {
      cluster.runMs(2_000);
      north.jumpWallClock(jumpMs);
      if (restart) {
        north.restart();
      }
    }
    cluster.runMs(2_000);
    List<ArchivedSegment> kept = ArchivedSegment.list(cluster.endpoint(NORTH, 0).archive());
    assertThat(kept.get(0).first()).isEqualTo(1);

    cluster.runMs(9_000);
    assertThat(cluster.log(NORTH).oldestPosition()).isGreaterThan(kept.get(kept.size() - 1).last());
  }

  @Test
  void ageOutlastsRestartsThatComeMoreOftenThanTheRetention() {
    Cluster cluster = trimming(4_000, Long.MAX_VALUE);
    for (int i = 0; i < 6; i++) {
      cluster.runMs(1_000);
      cluster.node(NORTH).restart();
    }
    assertThat(cluster.log(NORTH).oldestPosition()).isGreaterThan(1);
  }

  private static Cluster trimming(long retentionMs, long limitBytes) {
    Cluster cluster = new Cluster(1, 1, 1, 1L << 30, retentionMs, limitBytes);
    cluster.keptPositions = 200;
    return cluster;
  }

  static boolean has(Cluster cluster, Site site, Trouble.Kind kind) {
    return cluster.log(site).status().troubles().stream().anyMatch(t -> t.kind() == kind);
  }
}
