package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes: the books of a strategy that is far behind are not given as the present's. */
@Timeout(400)
class LaggingBooksTest {
  private static final String HEAVY =
"""
import dev.twinlane.api.*;
public class Heavy implements Strategy {
  private Cell noise;
  public void declare(Setup setup) { noise = setup.cell("noise"); }
  public void onTick(Context context, Tick tick) {
    long value = tick.price();
    for (long i = 0; i < 40_000_000; i++) { value = value * 6364136223846793005L + (value >>> 29); }
    noise.set(value);
  }
}
""";

  @TempDir Path directory;

  @Test
  void oldBooksAreMarkedAndAStateThatDoesNotFitIsRefused() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String jar = cluster.jar("heavy", "Heavy", HEAVY);
      cluster
          .run(
              "deploy --class Heavy --name heavy --home north --max-steps 100000000 --symbols 0,1,2,3,4,5,6,7"
                  + jar)
          .succeeded();
      cluster.awaitStatus("1 with a ready standby");
      cluster.run("set heavy --state-mb 1000000").refused("more, and worker 1 has");
      cluster.run("open-market").succeeded();

      cluster.await("positions --json", "no replica of heavy in reach is up to date");
      for (String command :
          List.of(
              "positions",
              "orders",
              "exposure",
              "show heavy",
              "inspect heavy state",
              "set-positions heavy S0=5@100 --dry-run")) {
        Outcome old = cluster.run(command);
        assertThat(old.exitCode()).as("%s", old).isOne();
        assertThat(old.out() + old.err()).contains("INCOMPLETE", "s old");
      }
      Outcome blind = cluster.run("resume heavy --timeout 1");
      assertThat(blind.exitCode()).as("a fault may lie ahead of both replicas: %s", blind).isOne();
    }
  }
}
