package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of one site's directories loses files that are no part of the log itself. */
class VerifyCopyTest {
  private static final String VERIFY =
      "log verify DIR/data/north.log DIR/archive/north.log DIR/data/north.worker1";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "remove, archive/north.log, jar-, MISSING .* needs jar-.*",
    "damage, archive/north.log, jar-, DAMAGED .*jar-.* does not match its name",
    "remove, data/north.log, lane0.summary, MISSING .* no summary covers positions 1 to .*",
    "remove, data/north.worker1, strategy-1-, MISSING .* holds no snapshot of .*",
    "damage, data/north.worker1, strategy-1-, MISSING .* every snapshot of strategy 1 .*"
  })
  void whatRestoreWouldLackIsNamed(String harm, String node, String prefix, String line)
      throws IOException {
    unzip(Outcome.ROOT.resolve("ops/cli/src/test/kept/0.3.0.zip"));
    assertThat(Outcome.of(VERIFY, directory).succeeded()).contains("All is sound");

    for (Path file : filesIn(directory.resolve(node).resolve("lane0"), prefix)) {
      if (harm.equals("remove")) {
        Files.delete(file);
      } else {
        try (RandomAccessFile opened = new RandomAccessFile(file.toFile(), "rw")) {
          opened.writeLong(-1);
        }
      }
    }

    Outcome verdict = Outcome.of(VERIFY, directory);
    assertThat(verdict.exitCode()).isOne();
    assertThat(verdict.out().lines()).anyMatch(printed -> printed.matches(line));
  }

  @Test
  void aWorkersFolderIsFoundAtAnyDepth() throws IOException {
    unzip(Outcome.ROOT.resolve("ops/cli/src/test/kept/0.3.0.zip"));
    Path deep = Files.createDirectories(directory.resolve("backup/workers/host1")).resolve("w");
    Files.move(directory.resolve("data/north.worker1"), deep);
    for (Path file : filesIn(deep.resolve("lane0"), "strategy-1-")) {
      Files.delete(file);
    }

    assertThat(Outcome.of("log verify DIR/archive/north.log DIR/backup", directory).out())
        .contains("holds no snapshot of");
  }

  @Test
  void aLaneThatWorkersServedNeedsItsLogNodesArchive() throws IOException {
    unzip(Outcome.ROOT.resolve("ops/cli/src/test/kept/0.3.0.zip"));
    Files.createDirectory(directory.resolve("data/north.worker1/lane7"));

    Outcome verdict = Outcome.of(VERIFY, directory);

    assertThat(verdict.out()).containsPattern("MISSING .* no archive of lane 7");
    assertThat(verdict.exitCode()).isOne();
  }

  private void unzip(Path zip) throws IOException {
    try (FileSystem packed = FileSystems.newFileSystem(zip);
        Stream<Path> all = Files.walk(packed.getPath("/"))) {
      for (Path path : all.skip(1).toList()) {
        Files.copy(path, directory.resolve(path.toString().substring(1)));
      }
    }
  }

  private static List<Path> filesIn(Path lane, String prefix) throws IOException {
    try (Stream<Path> listed = Files.list(lane)) {
      return listed.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }
}
