package dev.twinlane.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.TestCluster;
import dev.twinlane.host.Address;
import dev.twinlane.host.Console;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AddressBookTest {
  @TempDir Path directory;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @Test
  void itFollowsTheFileButNotIntoAMistake() throws Exception {
    ClusterConfig first = TestCluster.write(directory, 7);
    ClusterConfig moved =
        TestCluster.write(directory.resolve("moved"), 7).withRevoked(List.of("1f"));
    Address now = moved.endpoint("witness").dial();
    try (Console console = new Console(new PrintStream(output, true, StandardCharsets.UTF_8));
        AddressBook book =
            new AddressBook(
                directory,
                first,
                "north.log",
                ClusterFiles.identity(directory, first, "north.log"),
                console)) {
      assertThat(book.find("north.worker9/0")).isNull();
      ClusterFiles.writeConfig(directory, moved);
      awaitOutput("took new addresses");
      assertThat(book.find("witness")).isEqualTo(now);

      ClusterFiles.writeConfig(directory, first);
      awaitOutput("is older than the one in use");
      ClusterFiles.writeConfig(directory, TestCluster.write(directory.resolve("other"), 8));
      awaitOutput("is another cluster's");
      Files.writeString(directory.resolve(ClusterFiles.CONFIG_FILE), "{\n");
      awaitOutput("cluster.json:2: ");
      assertThat(book.find("witness")).isEqualTo(now);
    }
  }

  private void awaitOutput(String text) throws InterruptedException {
    while (!output.toString(StandardCharsets.UTF_8).contains(text)) {
      Thread.sleep(50);
    }
  }
}
