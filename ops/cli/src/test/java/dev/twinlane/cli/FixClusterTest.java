package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import dev.twinlane.admin.client.Credentials;
import dev.twinlane.lab.rig.Ports;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/venue.md}, with each node and the venue as a process of its own. */
class FixClusterTest {
  static final String VENUE =
      """
      [venues.broker]
      kind = "fix"
      host = "127.0.0.1"
      port = %d
      target = "VENUE"
      logins = ["ORDERS1"]
      data_logins = ["DATA1"]
      heartbeat = "1s"
      symbols = ["AAA"]
      account = "HOUSE"
      """;

  private static final String RESTER =
      """
      import dev.twinlane.api.*;

      public class Rester implements Strategy {
        private Cell sent;

        public void declare(Setup setup) {
          sent = setup.cell("sent");
        }
        public void onQuote(Context context, Tick quote) {
          if (context.openOrderCount() == 0 && sent.get() < 20) {
            sent.set(sent.get() + 1);
            context.buy(0, 1, 100);
          }
        }
      }
      """;

  private static final Pattern ORDER_ID = Pattern.compile("\\b[0-9A-Za-z]{20}\\b");

  @TempDir Path directory;
  @TempDir Path restored;

  @Test
  void configuredClusterTradesAndEndsWithTheVenuesPosition() throws Exception {
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(directory)) {
      start(cluster, LocalCluster.toml(directory), ports);
      cluster.awaitStatus("LoginDown (warning) ORDERS1: it is not logged on: ");
      Process venue = startVenue(directory);
      try {
        trade(cluster);
        if (Chromium.find().isPresent()) {
          showLogins(cluster, Chromium.find().orElseThrow());
        }
      } finally {
        venue.destroy();
        venue.waitFor();
      }

      List<String> record = Files.readAllLines(directory.resolve("venue/positions.csv"));
      assertThat(record).hasSize(2);
      String position = record.get(1).replace("0,AAA,exchange,", "");
      assertThat(position).as("what was bought by hand after the flatten").isEqualTo("1");
      assertThat(cluster.run("positions").succeeded())
          .containsPattern("maker +AAA +" + position + " ");
      cluster.run("snapshot north").succeeded();
      Files.writeString(directory.resolve("open.csv"), "strategy,order_id\n");
      Files.writeString(
          directory.resolve("held.csv"), "strategy,symbol,quantity,price\nmaker,AAA,-300,12.5\n");
      cluster.await(restore() + " --dry-run", "maker: state of");
    }
    readOffline();
    restoreAndSettle();
  }

  private static void start(LocalCluster cluster, String nodes, Ports ports) throws IOException {
    String toml = nodes.substring(0, nodes.indexOf("[exchange]")) + VENUE.formatted(ports.take());
    cluster.configure(toml).succeeded();
    cluster.startAll("node --print-command");
  }

  private String restore() {
    return ("restore --from %1$s/data --from %1$s/archive --positions %1$s/held.csv"
            + " --open-orders %1$s/open.csv")
        .formatted(directory);
  }

  private void readOffline() {
    for (String copy :
        List.of("DIR", "DIR/data/witness", "DIR/data/north.log DIR/archive/north.log")) {
      Outcome verified = Outcome.of("log verify " + copy, directory);
      assertThat(verified.out())
          .as(verified.err())
          .containsPattern("(?m)^ *1 ")
          .doesNotContainPattern("(?m)^ *2 |MISSING|DAMAGED");
    }
    Matcher filled = ORDER_ID.matcher(Outcome.of("export fills --log DIR", directory).succeeded());
    assertThat(filled.find()).isTrue();
    assertThat(Outcome.of("explain --log DIR " + filled.group(), directory).succeeded())
        .contains("maker", "broker", "|35=D|", "|1=HOUSE|", "|150=F|");
    Outcome.of("replay maker --cluster DIR --out DIR/replay", directory).succeeded();
    assertThat(Outcome.of("replay maker --log DIR/data/north.log/gateway", directory).err())
        .contains("is the gateway's");
  }

  /** A venue that dies says nothing of the orders that rested there. */
  private void restoreAndSettle() throws Exception {
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(restored)) {
      String one = "logs = [\"127.0.0.1\"";
      start(cluster, LocalCluster.toml(restored).replace(one, one + ", \"127.0.0.1\""), ports);
      Process venue = startVenue(restored);
      try {
        cluster.awaitStatus("no strategy is deployed");
        assertThat(cluster.run(restore()).succeeded()).contains("the venue -300");
        assertThat(cluster.run("positions").succeeded()).containsPattern("maker +AAA +-300 ");
        cluster.run("open-market").succeeded();
        cluster.run("lift --all").succeeded();
        cluster.await("export fills", ",maker,");
        assertThat(
                cluster
                    .run("venue certify --symbol AAA --yes --jar " + LocalCluster.JAR)
                    .succeeded())
            .contains(
                "PASS  REPLACE_CHAIN",
                "PASS  TAKEOVER_ORDERS1",
                "PASS  SILENT_ORDERS",
                "fits takeover = \"busy\"");
        String jar = cluster.jar("rester", "Rester", RESTER);
        cluster
            .run("deploy --class Rester --name rester --home north --symbols AAA" + jar)
            .succeeded();
        cluster.await("export --strategy rester", "accepted");
      } finally {
        venue.destroyForcibly().waitFor();
      }
      Matcher resting = ORDER_ID.matcher(cluster.run("orders rester").succeeded());
      assertThat(resting.find()).isTrue();
      assertThat(cluster.run("show rester").succeeded()).contains(" 1 open");
      cluster.run("settle --rejected " + resting.group()).succeeded();
      cluster.await("show rester", " 0 open");
      goOnWithoutSouth(cluster);
    }
  }

  /** The gateway lives in the second log node of each site. */
  private static void goOnWithoutSouth(LocalCluster cluster) throws Exception {
    cluster.powerOff("south.log");
    cluster.powerOff("south.log2");
    cluster.await("site-gone south", "is declared gone");
    cluster.powerOff("north.log2");
    cluster.start("node --print-command", "north.log2");
    cluster.awaitStatus("the gateway has no leader");
    cluster.await("vouch north.log2", "now trusts its disk");
    cluster.await("login restart ORDERS1", "connects anew");
  }

  private void trade(LocalCluster cluster) throws InterruptedException {
    cluster
        .run(
            "deploy --jar "
                + LocalCluster.JAR
                + " --class dev.twinlane.examples.MarketMaker --name maker --home north"
                + " --symbols AAA --param orders_per_second=0:20")
        .succeeded();
    cluster.run("open-market").succeeded();
    cluster.await("export fills", ",maker,");
    assertThat(Outcome.of("doctor south.log --cluster DIR/nodes/south.log", directory).out())
        .containsPattern("OK +venue +broker at .* answers, without TLS")
        .containsPattern("WARN +venue +broker has no self_trade_tag");
    assertThat(cluster.run("set-group all --strategies maker --self-trade deny").err())
        .contains("cannot deny self-trades", "no self_trade_tag");
    assertThat(cluster.run("groups").succeeded())
        .contains("NO SELF-TRADE IS PREVENTED")
        .doesNotContain("to deny");
    assertThat(cluster.run("settle unheard-of --rejected").err()).contains("no unanswered request");
    cluster.run("login restart ORDERS1").succeeded();
    cluster.awaitStatus("1 of 1 known strategies trading");
    for (String site : List.of("south", "north")) {
      cluster.await("maintenance begin " + site + ".log", "safe to stop");
      assertThat(cluster.run("status").out())
          .containsPattern("ORDERS1 .*open")
          .doesNotContainPattern("(?m)^(ORDERS1|DATA1) .*" + site);
      cluster.run("maintenance end " + site + ".log").succeeded();
    }
    assertThat(cluster.run("flatten maker --yes").succeeded()).contains("maker is flat");
    cluster.await("order maker buy 1 AAA --market --operator kim", "is filled");
    cluster.await("export fills", ",kim");
    cluster.run("close-market").succeeded();
    cluster.run("resume maker").succeeded();
    cluster.awaitStatus("waiting for the market to open");
    cluster.await("show maker", " 0 open");
  }

  private void showLogins(LocalCluster cluster, Path browser)
      throws IOException, InterruptedException {
    cluster.start("node --print-command", "north.desk");
    cluster.awaitStatus("from north.desk");
    Credentials credentials = Credentials.read(directory.resolve("credentials"));
    try (Chromium chromium = new Chromium(browser)) {
      Page page = chromium.window();
      page.navigate(ClusterFiles.read(directory).desk("north.desk").url() + "/");
      page.getByLabel("Name").fill(credentials.name());
      page.getByLabel("Secret").fill(credentials.secret());
      page.keyboard().press("Enter");
      assertThat(page.locator("#logins").innerText())
          .containsPattern("broker\\s+ORDERS1\\s+orders");
    }
  }

  static Process startVenue(Path directory) throws IOException {
    return startVenue(directory, 0);
  }

  static Process startVenue(Path directory, double surpriseRatio) throws IOException {
    return startVenue(directory, surpriseRatio, "broker", "venue");
  }

  static Process startVenue(Path directory, double surpriseRatio, String name, String out)
      throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return new ProcessBuilder(
            java,
            "-XX:TieredStopAtLevel=1",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "-cp",
            NodeJvm.classPath(),
            Main.class.getName(),
            "lab",
            "venue",
            "--surprise-ratio=" + surpriseRatio,
            "--cluster=" + directory,
            "--venue=" + name,
            "--out=" + directory.resolve(out))
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(out + ".out").toFile())
        .start();
  }
}
