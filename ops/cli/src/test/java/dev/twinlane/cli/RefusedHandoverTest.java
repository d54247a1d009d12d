package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two log nodes a site, on real processes. Only a node's own lanes know of its maintenance. */
@Timeout(300)
class RefusedHandoverTest {
  @TempDir Path directory;

  @Test
  void aHandoverThatALaterLaneWouldRefuseIsLoggedInNone() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      String toml = LocalCluster.toml(directory).replace("logs = [", "logs = [\"127.0.0.1\", ");
      cluster.configure(toml + "market = '" + Outcome.ROOT + "/scenarios/demo.toml'").succeeded();
      cluster.startAll("node --print-command");
      cluster.awaitStatus("no strategy is deployed");
      cluster.await("maintenance begin north.log2", "is safe to stop");
      cluster.awaitStatus("drained  north.worker1");

      cluster.run("handover south").refused("nowhere to go");
      assertThat(cluster.run("status").out()).doesNotContain("drained  south");
    }
  }
}
