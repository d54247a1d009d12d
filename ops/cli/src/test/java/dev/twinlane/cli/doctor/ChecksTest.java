package dev.twinlane.cli.doctor;

import static dev.twinlane.cli.doctor.Finding.Verdict.FAIL;
import static dev.twinlane.cli.doctor.Finding.Verdict.OK;
import static dev.twinlane.cli.doctor.Finding.Verdict.WARN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.setup.Setup;
import dev.twinlane.admin.setup.SyncTimes;
import dev.twinlane.io.Disk.Space;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksTest {
  private static final long MS = 1_000_000;
  private static final long GB = 1L << 30;
  private static final Settings SETTINGS = Settings.DEFAULTS.withFailureTimeoutMs(100);

  @TempDir Path directory;

  @Test
  void syncsAndRoundTripsAreJudgedAgainstTheFailureTimeout() {
    assertThat(
            List.of(
                DiskCheck.judge("north.log", new SyncTimes(MS, 50 * MS), SETTINGS),
                DiskCheck.judge("north.log", new SyncTimes(3 * MS, 4 * MS), SETTINGS),
                DiskCheck.judge("witness", new SyncTimes(MS, 51 * MS), SETTINGS),
                DiskCheck.judge("north.worker1", new SyncTimes(MS, 51 * MS), SETTINGS),
                LinkCheck.judge("north.log", "witness", 10 * MS, 50 * MS, SETTINGS),
                LinkCheck.judge("north.log", "witness", 10 * MS, 51 * MS, SETTINGS),
                LinkCheck.judge("north.log", "witness", 51 * MS, 51 * MS, SETTINGS),
                LinkCheck.judge("operator", "witness", 200 * MS, 200 * MS, SETTINGS)))
        .map(Finding::verdict)
        .containsExactly(OK, WARN, FAIL, OK, OK, WARN, FAIL, OK);
  }

  @Test
  void aMachineMustHoldEveryNodeOnItsHost() throws IOException {
    ClusterConfig config = configure();
    assertThat(new MachineCheck(config, "south.log2").memory(2L << 30).verdict()).isEqualTo(OK);
    assertThat(new MachineCheck(config, "north.log2").memory(2L << 30).verdict()).isEqualTo(FAIL);
    assertThat(new MachineCheck(config, "north.log").cores(5).verdict()).isEqualTo(OK);
    assertThat(new MachineCheck(config, "north.log").cores(4).verdict()).isEqualTo(WARN);
  }

  @Test
  void aNodeTriesTheLinksThatItNeeds() throws IOException {
    ClusterConfig config = configure();
    assertThat(LinkCheck.peers(config, "north.log2"))
        .containsExactly("exchange", "witness", "south.log2");
    assertThat(LinkCheck.peers(config, "south.worker1"))
        .containsExactly("exchange", "south.log", "south.log2", "north.worker1");
    assertThat(LinkCheck.peers(config, "operator")).hasSize(8);
  }

  @Test
  void certificatesNearTheirEndAndCarelessKeysAreNamed() throws IOException {
    configure();
    Path own = Setup.nodeDirectory(directory, "witness").resolve("certificates");
    assertThat(verdicts(own, 0)).containsExactly(OK, OK);
    assertThat(verdicts(own, 3640)).containsExactly(WARN, WARN);
    assertThat(verdicts(own, 3651)).containsExactly(FAIL, FAIL);
    Files.setPosixFilePermissions(
        own.resolve("witness.key"), PosixFilePermissions.fromString("rw-r--r--"));
    Files.copy(directory.resolve("certificates/ca.key"), own.resolve("ca.key"));
    assertThat(verdicts(own, 0)).containsExactly(OK, OK, WARN, WARN);
  }

  @Test
  void aDesksOwnCertificateIsJudgedToo() throws IOException {
    configure();
    Path own = Setup.nodeDirectory(directory, "witness").resolve("certificates");
    for (String holder : List.of("north.desk", "https")) {
      Files.copy(own.resolve("witness.crt"), own.resolve(holder + ".crt"));
      Files.copy(own.resolve("witness.key"), own.resolve(holder + ".key"));
    }
    assertThat(CertificateCheck.of(own, "north.desk", Instant.now().plus(Duration.ofDays(3651))))
        .anyMatch(f -> f.verdict() == FAIL && f.text().startsWith("https.crt expired"));
    assertThat(verdicts(own, 0)).containsExactly(OK, OK);
  }

  @Test
  void theDiskIsTriedAndLeftAsItWas() throws IOException {
    ClusterConfig config = configure();
    Path data = Files.createDirectory(directory.resolve("data"));
    assertThat(DiskCheck.of(config, "north.log"))
        .anyMatch(f -> f.text().startsWith("a sync takes"));
    assertThat(data).isEmptyDirectory();
    Files.createFile(directory.resolve("archive"));
    assertThat(DiskCheck.of(config, "north.log")).map(Finding::verdict).containsExactly(FAIL);
    assertThat(DiskCheck.of(config, "north.worker1")).map(Finding::verdict).doesNotContain(FAIL);
  }

  @Test
  void aLogNodesArchiveIsTriedAndItsRoomIsJudged() throws IOException {
    ClusterConfig config = configure();
    Path archive = Files.createDirectory(directory.resolve("archive"));
    assertThat(DiskCheck.of(config, "north.log"))
        .filteredOn(f -> f.subject().equals("archive"))
        .noneMatch(f -> f.verdict() == FAIL)
        .anyMatch(f -> f.verdict() == WARN && f.text().contains(archive + " are both on"));
    assertThat(archive).isEmptyDirectory();
    assertThat(RoomCheck.judgeArchive(config, archive, new Space(100 * GB, GB)).verdict())
        .isEqualTo(WARN);
    assertThat(RoomCheck.judgeArchive(config, archive, new Space(100 * GB, 50 * GB)).text())
        .endsWith("it holds at least 3 h at 200,000 ticks a second");
  }

  @Test
  void aLogNodesDiskIsJudgedByTheSnapshotsThatItMayHaveToCopy() throws IOException {
    ClusterConfig config = configure();
    assertThat(RoomCheck.ofCopies(config, "north.log", 1000).verdict()).isEqualTo(OK);
    try (FileSystem kept = FileSystems.newFileSystem(Path.of("src/test/kept/0.3.0.zip"))) {
      Path lane = Files.createDirectories(config.dataDirectory("north.log/0"));
      Files.copy(kept.getPath("data/north.log/lane0/lane0.summary"), lane.resolve("lane0.summary"));
    }
    assertThat(RoomCheck.ofCopies(config, "north.log", 1000).verdict()).isEqualTo(WARN);
    assertThat(RoomCheck.ofCopies(config, "north.log", 100 * GB).verdict()).isEqualTo(OK);
  }

  @Test
  void theWitnessIsJudgedByHowLongItsDiskLasts() throws IOException {
    ClusterConfig config = configure();
    Finding large = RoomCheck.ofWitness(config, directory, new Space(100 * GB, 64 * GB));
    assertThat(large.verdict()).isEqualTo(OK);
    assertThat(large.text()).contains("with a site down it lasts at least 2 h");
    assertThat(RoomCheck.ofWitness(config, directory, new Space(100 * GB, 2 * GB)).verdict())
        .isEqualTo(WARN);
  }

  private static List<Finding.Verdict> verdicts(Path own, int days) throws IOException {
    Instant then = Instant.now().plus(Duration.ofDays(days));
    return CertificateCheck.of(own, "witness", then).stream().map(Finding::verdict).toList();
  }

  private ClusterConfig configure() throws IOException {
    String toml =
        """
        data = "%1$s/data"
        archive = "%1$s/archive"
        north = { logs = ["n", "n"], workers = ["n"] }
        south = { logs = ["s1", "s2"], workers = ["s3"] }
        witness = { host = "w" }
        exchange = { host = "x" }
        """
            .formatted(directory);
    Path file = Files.writeString(directory.resolve("cluster.toml"), toml);
    return new Setup(directory)
        .apply(file, List.of(), (market, closes, settings, earlier) -> null)
        .config();
  }
}
