package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup tool lists the archive, and copies later what is still there. */
class LiveCopyTest extends AuditFixture {
  @TempDir Path backup;

  @Test
  void aCopyHoldsEveryOrderThatWasSavedWhenItBegan() throws IOException {
    trade(200);
    lane.settle();
    trade(1);
    lane.settle();
    List<String> saved = ids(everything(), archive);
    List<String> listed = archive.list();
    trade(1);
    lane.settle();
    assertThat(listed)
        .as("files that were renamed meanwhile")
        .anyMatch(name -> !archive.exists(name));
    copy(listed);

    LogDirectories copy = new LogDirectories(List.of(backup));
    assertThat(rows(audit(copy.lanes().get(0)), everything()))
        .map(row -> row.get("order_id"))
        .hasSizeGreaterThanOrEqualTo(201)
        .containsAll(saved);
    assertThat(Verification.of(copy).flaws()).isEmpty();
  }

  @Test
  void aCopyWithNothingOfOneLaneIsNotCalledSound() throws IOException {
    trade(5);
    lane.settle();
    copy(archive.list());
    Files.createDirectory(backup.resolve("lane1"));

    assertThat(Verification.of(new LogDirectories(List.of(backup))).flaws())
        .singleElement()
        .asString()
        .contains("no record of lane 1");
  }

  private void copy(List<String> names) throws IOException {
    Path directory = Files.createDirectory(backup.resolve("lane0"));
    for (String name : names.stream().filter(archive::exists).toList()) {
      try (DiskFile file = archive.open(name)) {
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(0, bytes);
        Files.write(directory.resolve(name), bytes.array());
      }
    }
  }
}
