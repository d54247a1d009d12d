package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFilesTest {
  @TempDir Path directory;

  @Test
  void aWriteThatFailsLeavesTheOldText() throws IOException {
    Path file = directory.resolve("key");
    WholeFiles.replace(file, "old", "rw-------");
    String unencodable = "\uD800";
    assertThatThrownBy(() -> WholeFiles.replace(file, unencodable, "rw-------"))
        .isInstanceOf(IOException.class);
    assertThat(file).hasContent("old");

    WholeFiles.replace(file, "new", "rw-------");
    assertThat(file).hasContent("new");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(directory.toFile().list()).containsExactly("key");
  }

  @Test
  void everyDirectoryThatChangedIsSynced() throws IOException {
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      WholeFiles.replace(directory.resolve("certificates/key"), "text", "rw-------");
      recording.dump(events);
    }
    List<String> synced =
        RecordingFile.readAllEvents(events).stream().map(e -> e.getString("path")).toList();
    assertThat(synced).contains(directory.toString(), directory.resolve("certificates").toString());
  }
}
