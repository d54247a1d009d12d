package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A suspended strategy takes changes but sends nothing, and each command must own up to that. */
@Timeout(300)
class SuspendedStrategyTest {
  /** It rests an order. With {@code box=1000}, an option of the JVM has it decide on another. */
  private static final String CODE =
      """
      import dev.twinlane.api.*;
      public class Boxes implements Strategy {
        Cell same;
        int box;
        public void declare(Setup setup) { same = setup.cell("same"); box = (int) setup.parameters().whole("box", 1); }
        public void onQuote(Context context, Tick quote) {
          same.set(Integer.valueOf(box) == Integer.valueOf(box) ? 1 : 2);
          if (context.openOrderCount() == 0) { context.buy(0, 7, Prices.of(1)); }
          if (box > 1 && same.get() == 1 && context.openOrderCount() == 1) { context.sell(0, 3, Prices.of(9000)); }
        }
        public static class Next extends Boxes {}
      }
      """;

  @TempDir Path directory;

  @Test
  void itsOrdersAreCancelledAndNoCommandTakesItForRunning() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      cluster.stop("south.worker1");
      cluster.start("node --print-command", "south.worker1", "-XX:AutoBoxCacheMax=2000");
      String jar = cluster.jar("boxes", "Boxes", CODE);
      cluster.run("deploy --name one --class Boxes --home north --symbols 0" + jar).succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("orders", " resting ");
      cluster.run("set one --param box=1000");
      cluster.await("strategies", "not deterministic");
      // It bids again when it hears of the cancel, and that order waits until it is retired.
      while (!cluster.run("orders").out().matches("(?s)orderId(?!.*( resting |no replica)).*")) {
        Thread.sleep(300);
      }

      for (String command :
          List.of(
              "resume one",
              "upgrade one --class Boxes$Next" + jar,
              "rollback one",
              "set one --param box=1000",
              "pause one --cancel-orders",
              "resume one")) {
        Outcome outcome = cluster.run(command);
        assertThat(outcome.out()).as(command).contains("It is suspended").doesNotContain("running");
        assertThat(outcome.exitCode()).as(command).isEqualTo(1);
      }
      cluster.run("retire one").refused("--keep-positions");
      cluster.await("orders", " buy ");

      cluster.run("retire one --keep-positions").succeeded();
      // Only South's replica made the sale, so North's emitter cannot cancel it.
      while (!cluster.run("orders").out().matches("(?s)orderId(?!.*( buy | sell |no replica)).*")) {
        Thread.sleep(300);
      }
      String dump = "log dump DIR/archive/north.log --trail --type dropped";
      while (!Outcome.of(dump, directory)
          .out()
          .matches("(?si).*side\\W+sell.*quantity\\W+3\\b.*")) {
        Thread.sleep(300);
      }
    }
  }
}
