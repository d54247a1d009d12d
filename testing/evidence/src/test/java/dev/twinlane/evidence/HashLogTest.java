package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashLogTest {
  @Test
  void everyLifeOfASitesWorkersIsReadButForARowCutShort(@TempDir Path directory)
      throws IOException {
    List<HashLog.Row> rows = List.of(new HashLog.Row(1, 10, -7), new HashLog.Row(2, 20, 8));
    for (HashLog.Row row : rows) {
      try (HashLog log = HashLog.open(directory, Site.NORTH)) {
        log.add(row);
      }
    }
    try (Stream<Path> files = Files.list(directory)) {
      Files.write(files.findAny().orElseThrow(), new byte[7], StandardOpenOption.APPEND);
    }
    List<HashLog.Row> read = new ArrayList<>();
    HashLog.read(directory, Site.SOUTH, read::add);
    assertThat(read).isEmpty();
    HashLog.read(directory, Site.NORTH, read::add);
    assertThat(read).containsExactlyInAnyOrderElementsOf(rows);
  }
}
