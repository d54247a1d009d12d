package dev.twinlane.cli;

import dev.twinlane.lab.rig.Ports;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A strategy is flat enough to retire only if each of its accounts is. */
@Timeout(300)
class RetiredAccountsTest {
  private static final String ACCOUNTS =
      """
      profiles = [{ number = 1, account = "OTHER" }, { number = 2, account = "HOUSE" }]
      """;
  private static final String BUYER =
      """
      import dev.twinlane.api.*;
      public class Buyer implements Strategy {
        public void onSignal(Context c, Signal signal) {
          long price = c.lastPrice(0) * 102 / 10_000 * 100;
          c.order(Side.BUY, 0, 1, price).profile((int) signal.whole("profile", 0)).send();
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void accountsThatOffsetEachOtherMustBeClosedFirst() throws Exception {
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(directory)) {
      String nodes = LocalCluster.toml(directory);
      cluster
          .configure(
              nodes.substring(0, nodes.indexOf("[exchange]"))
                  + FixClusterTest.VENUE.formatted(ports.take())
                  + ACCOUNTS)
          .succeeded();
      cluster.startAll("node --print-command");
      cluster.awaitStatus("no strategy is deployed");
      Process venue = FixClusterTest.startVenue(directory);
      try {
        trade(cluster);
      } finally {
        venue.destroy();
        venue.waitFor();
      }
    }
  }

  private static void trade(LocalCluster cluster) throws Exception {
    String deploy =
        "deploy --class Buyer --home north --symbols AAA --max-age-ms 20000"
            + cluster.jar("buyer", "Buyer", BUYER);
    cluster.run(deploy + " --name split").succeeded();
    cluster.run(deploy + " --name whole").succeeded();
    cluster.await("open-market", "is open");
    offset(cluster, "split", 1);
    offset(cluster, "whole", 2);

    cluster.run("retire whole").succeeded();
    cluster.run("retire split").refused("split holds AAA in accounts that may offset each other");
    cluster.await("flatten split --yes", "split is flat");
    cluster.run("retire split").succeeded();
  }

  /** Sells in the usual account, and buys as much under a profile. */
  private static void offset(LocalCluster cluster, String name, int profile) throws Exception {
    cluster.await("order " + name + " sell 1 AAA --market", "is filled");
    cluster.run("signal " + name + " profile=" + profile).succeeded();
    cluster.await("export fills --strategy " + name, ",AAA,buy,");
    cluster.run("pause " + name).succeeded(); // a replica that is past this has the fill
  }
}
