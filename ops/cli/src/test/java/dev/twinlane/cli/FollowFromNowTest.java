package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FollowFromNowTest {
  @Test
  void aStreamThatCannotLearnWhereNowIsFailsAndPromisesNoResumption(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(LocalCluster.toml(directory)).succeeded();

      Outcome outcome = cluster.run("export fills --follow --after now");

      assertThat(outcome.exitCode()).isOne();
      assertThat(outcome.err()).contains("could not start from now").doesNotContain("resumed");
    }
  }
}
