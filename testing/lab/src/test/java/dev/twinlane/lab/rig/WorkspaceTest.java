package dev.twinlane.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkspaceTest {
  @TempDir Path directory;

  @Test
  void refusesToClobberWhatNoLabWrote() throws IOException {
    Path theirs = Files.createDirectory(directory.resolve("data")).resolve("precious");
    Files.writeString(theirs, "mine");

    assertThatThrownBy(() -> Workspace.claim(directory))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("it holds data, which no lab wrote");
    assertThat(theirs).hasContent("mine");
  }

  @Test
  void clearsOutTheLastRunAndNothingElse() throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "mine");
    try (Workspace first = Workspace.claim(directory)) {
      Files.createDirectories(first.data().resolve("witness"));
      assertThatThrownBy(() -> Workspace.claim(directory)).hasMessageContaining("another lab");
    }

    try (Workspace second = Workspace.claim(directory)) {
      assertThat(second.data()).doesNotExist();
      assertThat(directory.resolve("notes.txt")).hasContent("mine");
    }
  }

  @Test
  void twoLabsNeverGetTheSamePort() throws IOException {
    Set<Integer> taken = new HashSet<>();
    try (Ports one = new Ports();
        Ports other = new Ports()) {
      for (int i = 0; i < 200; i++) {
        taken.add(one.take());
        taken.add(other.take());
      }
    }
    assertThat(taken).hasSize(400);
  }
}
