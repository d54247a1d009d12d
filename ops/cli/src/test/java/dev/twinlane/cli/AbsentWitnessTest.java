package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AbsentWitnessTest {
  @Test
  @Timeout(300)
  void aMaintenanceThatTheWitnessHasNotRecordedIsNotSaidToHaveBegun(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      cluster.stop("witness");

      // The others may need it for a moment, until they have settled.
      Outcome begun;
      do {
        begun = cluster.run("maintenance begin witness --timeout 3");
        assertThat(begun.exitCode()).as(begun.out()).isOne();
      } while (!begun.err().contains("only the witness can record its maintenance"));
    }
  }
}
