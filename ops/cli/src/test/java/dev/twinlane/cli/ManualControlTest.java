package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Operators trade and correct the books by hand, by the command and on the dashboard. */
@Timeout(300)
class ManualControlTest extends DashboardRig {
  private static final String BROKEN =
      """
      import dev.twinlane.api.*;
      public class Broken implements Strategy {
        public void onSignal(Context context, Signal signal) { context.position(9); }
      }
      """;

  @Test
  void aBookIsTradedCorrectedAndFlattenedByHand() throws Exception {
    Files.writeString(
        directory.resolve("risk"), cluster.run("user add rita --role risk").succeeded());
    Files.writeString(
        directory.resolve("groups.toml"),
        "[[groups]]\nname = 'makers'\nstrategies = ['maker-*', 'a.*']\nmax_gross = 900000000");
    cluster.run("apply DIR/groups.toml --yes").succeeded();
    cluster
        .run(
            "deploy --class Broken --home north --name book --symbols S3,S4"
                + cluster.jar("broken", "Broken", BROKEN))
        .succeeded();
    assertThat(cluster.run("signal book a=1").err()).contains("missed signal 1");

    sendsAndCancelsWhileFaulted();
    refusesMistakes();
    flattensAndReconciles();
    worksOnTheDashboard();
    flattensWithoutASite();
  }

  private void sendsAndCancelsWhileFaulted() throws InterruptedException {
    cluster.await("order book buy 1 S3 --market", "is filled");
    String order = "order book buy 100 S3 --limit 0.5 --key k1 --reason client --operator kim";
    String first = cluster.run(order).succeeded();
    String id = first.split(" ", -1)[1];
    assertThat(cluster.run(order).succeeded()).contains(id, "rests", "nothing new");
    cluster.run(order.replace("100", "200")).refused("used for another request");
    assertThat(cluster.run("orders book").succeeded()).containsOnlyOnce("resting");
    assertThat(risk("cancel " + id).succeeded()).contains(id + " of book is cancelled");
    cluster.run("cancel " + id).refused("is not open");
    cluster.await("explain " + id, "cancelled");
    assertThat(cluster.run("explain " + id).out())
        .containsPattern("Given by +kim via \\w+: client");
    cluster.await("export orders --strategy book", ",rita");
    assertThat(cluster.run("export orders --strategy book").out())
        .containsPattern(id + ".*,manual,.*,kim via ");
  }

  private void refusesMistakes() {
    cluster.run("order book buy 1 S3").refused("either --limit PRICE or --market");
    cluster.run("order book buy 0 S3 --market").refused("the quantity must be from 1");
    cluster.run("order book buy 1 S0 --market").refused("subscribe it first");
    cluster.run("order book buy 1 S3 --limit 0.00001").refused("up to 4 decimals");
    cluster.run("order book buy 1 S3 --limit 900000").refused("PRICE_BAND");
    cluster.run("adjust book S3=5 --reason x").refused("with its sign");
    cluster.run("adjust book S3=+5").refused("needs a reason");
    cluster.run("flatten nobody --yes").refused("no strategy is named nobody");
    assertThat(risk("order book buy 1 S3 --market").err()).contains("has the risk role");
    assertThat(risk("adjust book S3=+5 --reason x").err()).contains("has the risk role");
    Outcome unconfirmed = cluster.run("flatten book");
    assertThat(unconfirmed.out() + unconfirmed.err()).contains("S3", "pass --yes");
  }

  private void flattensAndReconciles() throws IOException, InterruptedException {
    assertThat(risk("flatten makers --yes").succeeded().lines())
        .hasSize(3)
        .allMatch(line -> line.contains("is flat"));
    Files.writeString(
        directory.resolve("broker.csv"),
        "Positions\r\n\r\nTicker;Qty\r\ns3;1 201\r\nTotal;1201\r\n");
    Outcome differing = risk("reconcile DIR/broker.csv");
    assertThat(differing.exitCode()).isOne();
    assertThat(differing.out())
        .containsPattern("S3 +1 +1,?201 +1,?200")
        .contains("1 of 1 positions");
    for (int copy = 0; copy < 2; copy++) {
      assertThat(cluster.run("adjust book S3=+1200 --reason phone --key k2").succeeded())
          .contains("from 1 to 1201");
    }
    cluster.run("reconcile DIR/broker.csv").succeeded();

    cluster.run("halt book").succeeded();
    Outcome halted = cluster.run("flatten book --yes");
    assertThat(halted.exitCode()).isOne();
    assertThat(halted.out()).contains("NOT FLAT: it is halted", "It holds 1201 S3");
    cluster.run("lift book").succeeded();
  }

  private void worksOnTheDashboard() {
    page = chromium.window();
    signIn(page, "south.desk", Credentials.read(directory.resolve(Credentials.FILE)));
    button("Flatten group makers").click();
    confirm("Flatten", "All are flat");
    row("book").getByText("book").first().click();
    button("Send an order for book").click();
    page.locator("select[name=side]").selectOption("buy");
    fill("quantity", "70", "symbol", "S3", "limit", "0.25");
    confirm("Send", "rests at the venue");
    button(Pattern.compile("^Cancel order")).click();
    confirm("Cancel it", "is cancelled");
    button("Adjust a position of book").click();
    fill("symbol", "S3", "shares", "-1", "reason", "<b>typo</b>");
    confirm("Adjust", "from 1201 to 1200");
    button("Flatten book").click();
    confirm("Flatten", "book is flat");
    button("Close view").click();
    button("Exposure").click();
    button("Reconcile with a broker's file").click();
    page.locator("input[type=file]").setInputFiles(directory.resolve("broker.csv"));
    confirm("Compare", "1 of 1 positions differ");
    assertThat(chromium.mishaps).isEmpty();
  }

  private void flattensWithoutASite() throws IOException, InterruptedException {
    cluster.await("adjust book S4=-700 --reason test", "to -700");
    for (String node : List.of("north.log", "north.worker1", "north.desk")) {
      cluster.powerOff(node);
    }
    String flatten = "flatten book --yes --timeout 60 --key k9";
    assertThat(risk(flatten).succeeded()).contains("book is flat");
    assertThat(risk(flatten).succeeded()).contains("book is flat", "The key was known");
    cluster.await("export fills --strategy book", ",rita");
    cluster.run("adjust book S4=+5 --reason test").succeeded();
    assertThat(risk(flatten).out()).contains("NOT FLAT", "It holds 5 S4");
  }

  private Outcome risk(String line) {
    return cluster.run(line + " --credentials DIR/risk");
  }
}
