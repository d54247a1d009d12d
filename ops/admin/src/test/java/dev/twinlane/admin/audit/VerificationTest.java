package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.store.Inspection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files are lost from a copy of a log node whose first segments have expired. */
class VerificationTest extends AuditFixture {
  @TempDir Path copy;
  @TempDir Path elsewhere;

  @BeforeEach
  void outliveTheFirstSegments() {
    trade(20);
    lane.fill(2);
    lane.expire();
    lane.fill(3);
    trade(20);
    lane.settle();
  }

  @Test
  void bothDirectoriesAreSoundTogetherAndAlone() throws IOException {
    copyAllBut("");

    for (String given : List.of("", "data", "archive")) {
      assertThat(verify(given).verdict()).isEqualTo(Verification.SOUND);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "trail1, no trail covers positions 1 to",
    "causes1, no file has the causes at positions 1 to"
  })
  void lostVolumesAreMissed(String kind, String what) throws IOException {
    copyAllBut(".*" + kind + ".*");

    assertOnlyMisses(what);
  }

  @Test
  void aLostNewestSegmentIsMissed() throws IOException {
    List<String> segments = data.list().stream().filter(name -> name.endsWith(".log1")).toList();
    copyAllBut(segments.get(segments.size() - 1));

    assertOnlyMisses("the log ends at position");
  }

  @Test
  void aGapBetweenSoundSegmentsIsNotCalledDamage() throws IOException {
    lane.trim();
    List<String> segments =
        archive.list().stream()
            .filter(name -> name.endsWith(".archive1"))
            .sorted(Comparator.comparing(String::length).thenComparing(name -> name))
            .toList();
    copyAllBut(segments.get(1));

    assertOnlyMisses("no file before it holds");
  }

  @ParameterizedTest
  @CsvSource({"data, archive", "archive, data"})
  void aLanesLostDirectoryIsMissed(String lost, String kept) throws IOException {
    copy(data, copy.resolve("data/lane0"), "");
    copy(archive, copy.resolve("archive/lane0"), "");
    for (String directory : List.of(lost, kept)) {
      byte[] mark =
          ("north.log of cluster " + ScriptedLane.CLUSTER).getBytes(StandardCharsets.UTF_8);
      SmallFiles.write(new DirectoryDisk(copy.resolve(directory)), "owner", mark);
    }
    assertThat(verify("").verdict()).isEqualTo(Verification.SOUND);

    Files.move(copy.resolve(lost).resolve("lane0"), elsewhere.resolve("lane0"));

    assertOnlyMisses("it is gone");
    assertThat(verify(kept).verdict()).isEqualTo(Verification.SOUND);
  }

  /** Root can read it, so it is given a damaged segment that shows whether it is entered. */
  @Test
  void lostAndFoundIsPassedOver() throws IOException {
    copyAllBut("");
    Path rootsOwn = Files.createDirectory(copy.resolve("lost+found"));
    Files.writeString(rootsOwn.resolve("lane7-at1-to9.archive1"), "fragment");
    Files.setPosixFilePermissions(rootsOwn, Set.of());

    assertThat(verify("").verdict()).isEqualTo(Verification.SOUND);
  }

  private void assertOnlyMisses(String what) throws IOException {
    Verification found = verify("");
    assertThat(found.flaws())
        .map(Inspection.Flaw::what)
        .singleElement()
        .asString()
        .startsWith(what);
    assertThat(found.verdict()).isEqualTo(Verification.INCOMPLETE);
  }

  private Verification verify(String directory) throws IOException {
    return Verification.of(new LogDirectories(List.of(copy.resolve(directory))));
  }

  private void copyAllBut(String lost) throws IOException {
    copy(data, copy.resolve("data"), lost);
    copy(archive, copy.resolve("archive"), lost);
  }
}
