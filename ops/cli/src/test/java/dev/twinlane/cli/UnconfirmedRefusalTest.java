package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A "no" invites a second request, so it must not be one that a rebuild can overturn. */
@Timeout(300)
class UnconfirmedRefusalTest {
  /** An option of the JVM has it throw on a signal, and sooner than its twin ends an upgrade. */
  private static final String CODE =
      """
      import dev.twinlane.api.*;
      public class Touchy implements Strategy {
        Cell sum;
        public void declare(Setup setup) { sum = setup.cell("sum"); }
        public void onSignal(Context context, Signal signal) { touch((int) signal.whole("box", 0)); }
        void touch(int box) {
          if (Integer.valueOf(box) == Integer.valueOf(box)) { throw new IllegalStateException(); }
        }
        public static class Next extends Touchy {
          public void onUpgrade(Context context, OldState old) {
            touch(1000);
            long mixed = 1;
            for (int i = 0; i < 40_000_000; i++) { mixed = mixed * 31 % 1_000_003 + i; }
            sum.set(mixed);
          }
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void oneReplicasNoIsNotFinalUnlessItsTwinIsGone() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      deployWithAnOddSouth(cluster);

      String signal = "signal one box=1000 --source model --sequence 1 --timeout ";
      Outcome first = cluster.run(signal + 5);
      assertThat(first.err()).doesNotContain("for good");
      mendSouth(cluster);
      cluster.await(signal + 60, "one heard signal 1");

      String order = "order one buy 999999999 #0 --limit 1 --key big";
      cluster.run(order).refused("nothing was done");
      cluster.stop("south.worker1");
      cluster.stop("south.log");
      assertThat(cluster.run(order).err()).contains("its twin does not confirm", "the same key");
      cluster.await("site-gone south", "is declared gone");
      cluster.run(order).refused("nothing was done");
    }
  }

  @Test
  void aSignalThatOneTwinHeardIsNotCalledMissedOnceTheOtherIsAdopted() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      deployWithAnOddSouth(cluster);
      cluster.run("handover south").succeeded();
      cluster.awaitStatus("1 from north");
      String signal = "signal one box=1000 --source model --timeout 60 --sequence ";
      cluster.run(signal + 1).succeeded();

      cluster.await("strategies", "not deterministic");
      cluster.run("adopt one south").succeeded();
      cluster.await("strategies", "halted");

      assertThat(cluster.run(signal + 1).err())
          .contains("may have heard")
          .doesNotContain("for good");
      assertThat(cluster.run(signal + 2).err()).contains("missed signal 2 for good");
    }
  }

  @Test
  void changeThatFailedInOneTwinAloneCanBeRolledBack() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      String jar = deployWithAnOddSouth(cluster);

      // The dry run falls to South if North is behind or emits, and the change is then not logged.
      while (cluster.run("upgrade one --class Touchy$Next" + jar).err().contains("in a dry run")) {
        cluster.awaitStatus("1 from south");
      }
      mendSouth(cluster);
      cluster.awaitStatus("1 from south");

      cluster.await("show one", "Touchy$Next");
      cluster.run("rollback one").succeeded();
      assertThat(cluster.run("show one").out()).doesNotContain("Touchy$Next");
    }
  }

  private static String deployWithAnOddSouth(LocalCluster cluster) throws Exception {
    cluster.startOnDemoMarket();
    cluster.stop("south.worker1");
    cluster.start("node --print-command", "south.worker1", "-XX:AutoBoxCacheMax=2000");
    String jar = cluster.jar("touchy", "Touchy", CODE);
    cluster.run("deploy --name one --class Touchy --home south --symbols 0" + jar).succeeded();
    cluster.run("open-market").succeeded();
    cluster.awaitStatus("1 from south");
    return jar;
  }

  private static void mendSouth(LocalCluster cluster) throws Exception {
    cluster.await("strategies", "not deterministic");
    cluster.stop("south.worker1");
    cluster.start("node --print-command", "south.worker1");
    cluster.await("rebuild one", "rebuil");
  }
}
