package dev.twinlane.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.TestCluster;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoriesTest {
  @TempDir Path directory;
  private ClusterConfig config;

  @BeforeEach
  void claim() throws IOException {
    config = TestCluster.write(directory, 7);
    new NodeDirectories(config, "witness").close();
  }

  @Test
  void anotherClustersDirectoryIsRefused() throws IOException {
    ClusterConfig other = TestCluster.write(directory, 8);
    assertThatThrownBy(() -> new NodeDirectories(other, "witness"))
        .isInstanceOf(BadInputException.class)
        .hasMessage(
            config.node("witness").data()
                + " belongs to witness of cluster 7, not to witness of cluster 8");
    new NodeDirectories(config, "witness").close();
  }

  @Test
  void anotherNodesDirectoryIsRefused() throws IOException {
    Files.move(directory.resolve("witness"), directory.resolve("north.log"));
    assertThatThrownBy(() -> new NodeDirectories(config, "north.log"))
        .hasMessageEndingWith("not to north.log of cluster 7");
  }

  @Test
  void anArchiveThatIsAwayKeepsNoNodeDownAndIsCheckedWhenItComes() throws IOException {
    Path archive = config.node("north.log").archive();
    Files.createDirectories(archive.getParent());
    Files.writeString(archive, "no directory");
    try (NodeDirectories directories = new NodeDirectories(config, "north.log")) {
      Disk disk = directories.disks("north.log/0").archive();
      assertThatThrownBy(disk::list).isInstanceOf(IOException.class);

      Files.delete(archive);
      Files.move(config.node("witness").archive(), archive);
      assertThatThrownBy(disk::list)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("belongs to witness");

      Files.delete(archive.resolve("owner"));
      assertThat(disk.list()).isEmpty();
    }
  }

  @Test
  void aDamagedMarkDoesNotKeepTheNodeDown() throws IOException {
    Path mark = Files.writeString(config.node("witness").data().resolve("owner"), "damaged");
    new NodeDirectories(config, "witness").close();
    assertThat(mark).content(StandardCharsets.ISO_8859_1).endsWith("witness of cluster 7");
  }

  @Test
  void scratchSpaceOutlivesTheProcessButBelongsToOneBoot() throws IOException {
    Path bootId = Path.of("/proc/sys/kernel/random/boot_id");
    try (NodeDirectories first = new NodeDirectories(config, "witness")) {
      first.disks("witness").scratch().open("counter").close();
    }
    try (NodeDirectories second = new NodeDirectories(config, "witness")) {
      Disk scratch = second.disks("witness").scratch();
      assertThat(scratch.exists("counter")).isEqualTo(Files.exists(bootId));
      if (Files.exists(bootId)) {
        assertThat(scratch.toString()).contains(Files.readString(bootId).strip());
      }
    }
  }
}
