package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A basket of 1,000 legs and a market maker in 501 symbols trade through the loss of their site.
 */
@Timeout(300)
class BasketClusterTest extends DashboardRig {
  private static final String WIDE =
      """
      import dev.twinlane.api.*;
      public class Wide implements Strategy {
        public void onSignal(Context c, Signal signal) {
          Ticket basket = c.basket();
          for (int s = 0; s < c.symbolCount(); s++) {
            basket.add(Side.BUY, s, 1, 100);
          }
          c.log(basket.send().denial().name());
        }
      }
      """;

  @Override
  Path market() throws IOException {
    return Files.writeString(
        directory.resolve("market.toml"),
        """
        duration = "10h"
        [market]
        symbols = 1000
        zipf = 0
        rates = [{ from = "0s", ticks_per_second = 5000, orders_per_second = 10 }]
        [[strategies]]
        kind = "twap"
        """);
  }

  @Test
  void basketsGoWholeOrNotAtAll() throws Exception {
    String example =
        "deploy --home north --jar " + LocalCluster.JAR + " --class dev.twinlane.examples.";
    cluster
        .run(example + "BasketTrader --name fund --param every=1s --param rounds=6" + symbols(1000))
        .succeeded();
    cluster
        .run(example + "SkewMaker --name skew --max-order-rate 10000" + symbols(501))
        .succeeded();
    String wide =
        "deploy --home south --class Wide" + cluster.jar("wide", "Wide", WIDE) + symbols(1000);
    cluster.run(wide + " --name resting").succeeded();
    cluster.run(wide + " --name late --max-age-ms 1").succeeded();

    cluster.await("inspect fund log", "round 2: all 1000 legs");
    for (String node : List.of("north.worker1", "north.log", "north.desk")) {
      cluster.powerOff(node);
    }
    cluster.await("inspect fund log", "round 6: all 1000 legs");
    cluster.run("pause skew --cancel-orders").succeeded();
    while (atTheExchange("fund").stream().anyMatch(held -> held.quantity() != 0)) {
      Thread.sleep(100);
    }
    assertThat(atTheExchange("fund")).hasSize(1000);
    Files.write(
        directory.resolve("broker.csv"),
        Stream.concat(
                Stream.of("symbol,quantity"),
                atTheExchange("skew").stream()
                    .map(held -> "S" + held.symbol() + "," + held.quantity()))
            .toList());
    while (cluster.run("reconcile DIR/broker.csv --strategy skew,fund").exitCode() != 0) {
      Thread.sleep(100);
    }
    assertThat(cluster.run("unhedged fund").succeeded()).doesNotContain("fund");

    expiresWhole();
    showsTheShortLeg();
    showsAShadow();
  }

  private void expiresWhole() throws InterruptedException {
    cluster.run("signal late go=1").succeeded();
    cluster.await("export orders --strategy late", ",S999,");
    assertThat(cluster.run("export orders --strategy late").out().lines().skip(1))
        .hasSize(1000)
        .allMatch(row -> row.contains("cancelled-unsent"));
  }

  private void showsTheShortLeg() throws InterruptedException {
    cluster.run("signal resting go=1").succeeded();
    cluster.await("export orders --strategy resting", ",S999,");
    String[] leg = rows("orders resting").get(700);
    cluster.run("cancel " + leg[0]).succeeded();
    // The exchange cancels a few more unasked, at any time.
    List<String> restingBefore = rows("orders resting").stream().map(row -> row[2]).toList();
    List<String> listed = rows("unhedged resting").stream().map(row -> row[3]).toList();
    List<String> restingAfter = rows("orders resting").stream().map(row -> row[2]).toList();
    assertThat(listed)
        .contains(leg[2])
        .doesNotContainAnyElementsOf(restingAfter)
        .hasSizeGreaterThanOrEqualTo(1000 - restingBefore.size());

    page = chromium.window();
    signIn(page, "south.desk", Credentials.read(directory.resolve(Credentials.FILE)));
    button("Exposure").click();
    awaitText("#unhedged", leg[2]);
    assertThat(chromium.mishaps).isEmpty();
  }

  /** The new jar's basket has another quantity in one leg. North's desk is still down. */
  private void showsAShadow() throws Exception {
    String jar = cluster.jar("wider", "Wide", WIDE.replace("s, 1, 100", "s, s == 7 ? 2 : 1, 100"));
    CompletableFuture<Outcome> shadow =
        CompletableFuture.supplyAsync(() -> cluster.run("shadow late --out DIR/shadow" + jar));
    awaitText("#shadows", "running");
    cluster.run("signal late go=1").succeeded();
    awaitText("#shadows", "only live new buy 1 S7");
    assertThat(cluster.run("shadows").succeeded())
        .containsPattern("late +wider.jar +running +\\S+ +999 +1 +1 ");

    cluster.run("retire late").succeeded();
    awaitText("#shadows", "ended, since late is retired");
    assertThat(shadow.get().exitCode()).isEqualTo(1);
    assertThat(shadow.get().out())
        .contains("999 the same, 1 only live, 1 only new", "does not hear of this shadow: north");
    assertThat(chromium.mishaps).isEmpty();
  }

  private List<ExchangeControl.Position> atTheExchange(String name) throws IOException {
    int number = NAMES.size() + List.of("fund", "skew").indexOf(name);
    var status =
        (ExchangeControl.Status)
            SimulatedExchange.ask(operator::ask, new ExchangeControl.GetStatus(true), PATIENCE);
    return status.positions().stream().filter(held -> held.strategy() == number).toList();
  }

  private List<String[]> rows(String listing) {
    return cluster
        .run(listing)
        .out()
        .lines()
        .filter(row -> row.contains(" buy "))
        .map(row -> row.split(" +", -1))
        .toList();
  }

  private static String symbols(int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> "S" + number)
        .collect(Collectors.joining(",", " --symbols ", ""));
  }
}
