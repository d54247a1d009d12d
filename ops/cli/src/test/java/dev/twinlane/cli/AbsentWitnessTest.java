package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AbsentWitnessTest {
  @Test
  @Timeout(300)
  void aMaintenanceThatBeganWhileTheWitnessWasDownStandsWhenItReturns(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      cluster.stop("witness");

      // The others may need it for a moment, until they have settled.
      cluster.await("maintenance begin witness --timeout 3", "witness is safe to stop");
      cluster.start("node --print-command", "witness");

      cluster.awaitStatus("in maintenance: witness");
      Outcome second = cluster.run("maintenance begin north.log --timeout 3");
      assertThat(second.exitCode()).as(second.out()).isOne();
      assertThat(second.err()).contains("cannot do without north.log", "witness", "maintenance");
    }
  }
}
