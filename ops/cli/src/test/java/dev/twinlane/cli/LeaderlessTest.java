package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.desk.Desk;
import dev.twinlane.desk.View;
import dev.twinlane.host.Console;
import dev.twinlane.io.Names;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LeaderlessTest {
  @Test
  void noRecordPassesForWholeWhileTheExchangeIsUnheard(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String idle =
          cluster.jar("idle", "Idle", "public class Idle implements dev.twinlane.api.Strategy {}");
      cluster.run("deploy --name idle --class Idle --home north --symbols 0" + idle).succeeded();
      cluster.run("open-market").succeeded();
      cluster.awaitStatus("1 of 1 known strategies trading");
      cluster.stop("exchange");

      cluster.await("positions", "does not hear the exchange");
      Outcome export = cluster.run("export fills");
      assertThat(export.exitCode()).isEqualTo(1);
      assertThat(export.err()).contains("INCOMPLETE");
      assertThat(cluster.run("export fills --out DIR/part.csv").exitCode()).isOne();
      assertThat(directory.resolve("part.csv")).doesNotExist();
    }
  }

  @Test
  void aSingleCommandWaitsOutAChangeOfLeaderButNotAnOutage(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory);
        Console console = new Console(new PrintStream(OutputStream.nullOutputStream()))) {
      cluster.configure(LocalCluster.toml(directory)).succeeded();
      cluster.start("node --print-command", "north.log");
      try (Desk desk = new Desk(directory, Names.OPERATOR, console)) {
        while (desk.operator().survey(Duration.ofSeconds(30)).lanes().isEmpty()) {
          Thread.sleep(100);
        }
        List<View> looks = new ArrayList<>();
        desk.views().onView(looks::add);

        desk.views().fresh();
        assertThat(looks).hasSizeGreaterThan(1);

        looks.clear();
        desk.views().fresh();
        assertThat(looks).hasSize(1);
      }
    }
  }
}
