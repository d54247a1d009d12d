package dev.twinlane.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.TestCluster;
import dev.twinlane.host.Address;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFilesTest {
  @TempDir Path directory;
  private ClusterConfig config;
  private Path file;
  private String text;

  @BeforeEach
  void write() throws IOException {
    config = TestCluster.write(directory, 7);
    file = directory.resolve(ClusterFiles.CONFIG_FILE);
    text = Files.readString(file);
  }

  @Test
  void readsBackAlsoAsAnEditorSavesIt() throws IOException {
    assertThat(ClusterFiles.read(directory)).isEqualTo(config);
    Files.writeString(file, "\uFEFF" + text.replace("\n", "\r\n\r\n"));
    assertThat(ClusterFiles.read(directory)).isEqualTo(config);
  }

  @Test
  void aFileFromBeforeTheArchiveHadALimitHasNone() throws IOException {
    String limit = "\"archiveLimitBytes\" : \\d+,";
    Files.writeString(file, text.replaceFirst(limit, ""));
    assertThat(ClusterFiles.read(directory)).isEqualTo(config);

    Files.writeString(file, text.replaceFirst(limit, "\"archiveLimitBytes\" : 5000000,"));
    assertThat(ClusterFiles.read(directory).topology().settings().archiveLimitBytes())
        .isEqualTo(5_000_000);
  }

  @Test
  void onlyItsOwnerCanReadAKey() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("certificates/operator.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aRouteChangesOnlyItsOwnNodesDialing() {
    Map<String, ClusterConfig.Node> nodes = new TreeMap<>(config.nodes());
    nodes.put(
        "north.log", config.node("north.log").withRoutes(Map.of("witness", Address.loopback(1))));
    ClusterConfig routed = new ClusterConfig(1, config.topology(), nodes, config.endpoints(), null);
    assertThat(routed.dialAddress("north.log", "witness").port()).isEqualTo(1);
    assertThat(routed.dialAddress("south.log", "witness"))
        .isEqualTo(config.endpoint("witness").dial());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "version" : 1 | "version" : 2 | the format has version 2; this program reads 1
          "spin" : false | "spin" : false, "spn" : 1 | unknown key spn
          "clusterId" : 7, | '' | the key clusterId is missing
          "failureTimeoutMs" : 1000 | "failureTimeoutMs" : 1 | the failure timeout must be from 20ms
          "segmentBytes" : 1048576 | "segmentBytes" : 0 | segmentBytes must be at least
          "workersPerSite" : 1 | "workersPerSite" : 2 | the node north.worker2 is missing
          "workersPerSite" : 1 | "workersPerSite" : "many" | workersPerSite must be a whole number
          "port" : \\d+ | "port" : 70000 | the port 70000 is not from 1 to 65535
          "data" : "/ | "data" : " | is not an absolute path
          /archive" | /data/archive" | directories overlap
          """)
  void aMistakeIsNamedWithItsLine(String pattern, String replacement, String cause)
      throws IOException {
    Files.writeString(file, text.replaceFirst(pattern, replacement));
    assertThatThrownBy(() -> ClusterFiles.read(directory))
        .isInstanceOf(BadInputException.class)
        .hasMessageMatching(".*cluster\\.json:\\d+: .*")
        .hasMessageContaining(cause);
  }

  @Test
  void anyDamageGivesAConfigurationOrOneLine() throws IOException {
    Random random = new Random(1);
    List<String> scraps = List.of("", "null", "\"", "{", "]", "-1", "1e99", "\n", "\\u0000", ",");
    for (int i = 0; i < 1500; i++) {
      int from = random.nextInt(text.length() - 40);
      String damaged =
          random.nextBoolean()
              ? text.substring(0, from)
                  + scraps.get(random.nextInt(scraps.size()))
                  + text.substring(from + random.nextInt(40))
              : text.substring(0, from)
                  + text.substring(from).replaceFirst(": (\"[^\"]*\"|\\d+)", ": null");
      Files.writeString(file, damaged);
      try {
        assertThat(ClusterFiles.read(directory).nodes()).hasSize(6);
      } catch (BadInputException refused) {
        assertThat(refused).hasMessageMatching(".*cluster\\.json:\\d+: .+");
      }
    }
  }
}
