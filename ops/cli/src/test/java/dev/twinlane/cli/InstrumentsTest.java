package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Futures are listed and traded, and a share is renamed and split, with no node restarted. */
@Timeout(300)
class InstrumentsTest extends DashboardRig {
  private static final String HOLDER =
      """
      import dev.twinlane.api.*;
      public class Holder implements Strategy {
        public void declare(Setup setup) { setup.symbol("S3"); }
        public void onSplit(Context context, int symbol, long now, long before) {
          context.log("split {} for {}", now, before);
        }
      }
      """;

  @Test
  void symbolsAreListedRenamedAndSplitWhileTheClusterRuns() throws Exception {
    page = chromium.window();
    signIn(page, "south.desk", Credentials.read(directory.resolve(Credentials.FILE)));
    lists();
    String deploy = "deploy --class Holder --home north" + cluster.jar("holder", "Holder", HOLDER);
    cluster.run(deploy + " --name book --symbols S3,ZN,SPREAD").succeeded();
    cluster.run(deploy + " --name gone --symbols S3,ZN").succeeded();
    cluster.run(deploy + " --name flat --symbols S3").succeeded();
    cluster.run("retire flat").succeeded();
    cluster.run(deploy + " --name mover --symbols S3,SPREAD").succeeded();
    cluster.run("set-positions mover S3=10@30 SPREAD=2@-0.5").succeeded();
    tradesContracts();
    renamesAndSplits();
    refusesMistakes();
    refusesADeploymentOnOldTerms();
    splitAtTheVenueAlone(directory, 3, 7, false);
    cluster.await("positions gone", " 700 ");
    splitAtTheVenueAlone(directory, 3, 2, false);
    outlastsTheExchange();
    assertThat(cluster.run("positions gone").out()).containsPattern("META +200 ");
    opensBeforeADeskCanFinishASplit();
    opensThoughAMovingStrategyLacksAChange();
    assertThat(chromium.mishaps).isEmpty();
  }

  private void lists() {
    String add = "symbol add ZN --tick-size 0.015625 --multiplier 1000";
    cluster.run(add).succeeded();
    cluster.run(add).succeeded();
    button("Symbols").click();
    double top = button("List a symbol").boundingBox().y;
    button("List a symbol").click();
    fill("symbol", "SPREAD", "multiplier", "500");
    page.getByLabel("Prices can be negative").check();
    confirm("List", "SPREAD is listed");
    awaitText("#symbols", "0.015625");
    assertThat(button("List a symbol").boundingBox().y).as("as the table grew").isEqualTo(top);
    assertThat(cluster.run("symbols ZN,SPREAD").succeeded())
        .containsPattern("ZN +- +0.015625 +1 +1000 +6 +false")
        .containsPattern("SPREAD +- +0.01 +1 +500 +4 +true");
  }

  private void tradesContracts() throws InterruptedException {
    cluster.await("order book buy 1 ZN --market", "is filled");
    cluster.run("order book buy 600 ZN --market").refused("NOTIONAL");
    String resting = cluster.await("order book buy 2 SPREAD --limit -7.25", "rests");
    cluster.await(
        "explain " + resting.replaceFirst("(?s)Order (\\S+).*", "$1"),
        "symbol=SPREAD side=buy quantity=2 price=-7.25");
    cluster.await("order book buy 1 S3 --market", "is filled");
    assertThat(cluster.run("orders book").succeeded()).containsPattern("SPREAD +buy +2 +-7.25");
    cluster.await("export orders --strategy book", ",SPREAD,buy,2,-7.2500,");
    assertThat(cluster.run("export fills --strategy book").out())
        .containsPattern("(?m),ZN,buy,1,\\d+\\.\\d{6},.*,1000$");

    cluster.run("adjust gone ZN=+3 --price 110.015625 --reason test").succeeded();
    cluster.run("adjust gone ZN=-2 --price 111.03125 --reason test").succeeded();
    cluster.run("adjust gone S3=+100 --price 30 --reason test").succeeded();
    cluster.run("retire gone --keep-positions").succeeded();
    assertThat(cluster.run("positions gone").out())
        .containsPattern("ZN +1 +110015.6250 +\\S+ +2031.2500");
  }

  private void renamesAndSplits() throws InterruptedException {
    assertThat(cluster.run("symbol rename S3 META").succeeded())
        .contains("book knows", "gone knows", "flat knows");
    cluster.run("order book buy 1 META --market").succeeded();
    cluster.run("symbol split META 3:1").refused("while the market is closed");
    cluster.run("close-market").succeeded();
    cluster.await("symbol split META 3:1", "is split 3:1");
    cluster.run("move mover --lane 1").succeeded();
    button("Split a symbol").click();
    fill("symbol", "META", "newShares", "2", "oldShares", "1");
    confirm("Split", "is split 2:1");
    cluster.run("symbol split META 2:1").succeeded();
    cluster.await("inspect book log", "split 2 for 3");
    assertThat(cluster.run("positions").out())
        .containsPattern("book +META +4 ")
        .containsPattern("mover +META +20 ")
        .containsPattern("mover +SPREAD +2 +-500.0000")
        .containsPattern("gone +META +200 +3000.0000");
  }

  private void opensBeforeADeskCanFinishASplit() throws IOException, InterruptedException {
    cluster.run("close-market").succeeded();
    cluster.await("symbol split META 1:1", "after trading day 2");
    splitAtTheVenueAlone(directory, 3, 5, true);
    cluster.await("inspect book log", "split 5 for 1");
    cluster.await("symbol set META", "META is listed");
    assertThat(cluster.run("positions").out())
        .containsPattern("book +META +15 ")
        .containsPattern("mover +META +100 ")
        .containsPattern("gone +META +1000 ");
  }

  private void refusesADeploymentOnOldTerms() throws IOException {
    try (Operator operator = new Operator(directory, Names.OPERATOR)) {
      Duration timeout = Duration.ofSeconds(60);
      Deployment book =
          operator
              .askProvenLeader(
                  0,
                  new DeployMessage.Describe(numberOfBook(operator)),
                  DeployMessage.Description.class,
                  timeout)
              .deployment();
      Deployment slow =
          new Deployment(
                  90,
                  "slow",
                  0,
                  book.home(),
                  1,
                  book.jarHash(),
                  "Holder",
                  Map.of(),
                  new int[] {3},
                  book.stateBytes(),
                  book.limits())
              .with(draft -> draft.describeSymbols(symbol -> Optional.of(book.described().get(0))));

      cluster.run("symbol set META --lot-size 2").succeeded();

      assertThatThrownBy(() -> operator.command(0, List.of(new Entry.Deploy(slow, "ann")), timeout))
          .hasMessageContaining("META was changed meanwhile");
    }
  }

  private void opensThoughAMovingStrategyLacksAChange() throws IOException, InterruptedException {
    cluster.run("close-market").succeeded();
    cluster.await("symbol split META 4:1", "is split 4:1");
    cluster.run("set-positions flat META=400@25").succeeded();
    try (Operator operator = new Operator(directory, Names.OPERATOR)) {
      operator.command(
          0,
          List.of(new LaneChange.Leave(numberOfBook(operator), 1, "ann")),
          Duration.ofSeconds(60));
    }
    assertThat(cluster.run("symbol set META --lot-size 1").err()).contains("on its way");

    cluster.run("open-market").succeeded();

    assertThat(cluster.run("symbols").toString()).contains("META has other terms in book;");
    assertThat(cluster.run("positions flat").out()).containsPattern("META +400 ");
    cluster.run("move book --lane 1").succeeded();
    cluster.run("symbols").succeeded();
  }

  private static int numberOfBook(Operator operator) throws IOException {
    return operator
        .surveyWhenLed(Duration.ofSeconds(60))
        .lane(0)
        .orElseThrow()
        .strategies()
        .stream()
        .filter(one -> one.name().equals("book"))
        .findAny()
        .orElseThrow()
        .strategy();
  }

  /** Does as much as a command whose desk dies halfway, and perhaps then as a calendar does. */
  static void splitAtTheVenueAlone(Path directory, int symbol, int newShares, boolean opens)
      throws IOException {
    try (Operator operator = new Operator(directory, Names.OPERATOR)) {
      Duration timeout = Duration.ofSeconds(60);
      Venue venue = Venue.of(operator.config()).orElseThrow();
      SymbolTable.News news = venue.symbolsAfter(0, operator::ask, timeout);
      Instrument before = news.changes().instruments().get(symbol);
      Lineage.Split split =
          new Lineage.Split(news.closedDay(), newShares, 1, Lineage.Reach.GROUPS_TOO);
      Lineage next = before.lineage().at(news.changes().revision() + 1).with(split);
      venue.relist(symbol, before.with(next), operator::ask, timeout);
      if (opens) {
        venue.openDay(operator::ask, timeout);
      }
    }
  }

  private void refusesMistakes() {
    cluster.run("symbol add ZN --multiplier 50").refused("listed already");
    cluster.run("symbol add ZN --negative-prices").refused("for life");
    cluster.run("symbol add X --multiplier 0").refused("a multiplier is from");
    cluster.run("symbol add X --tick-size 0.0000000001").refused("at most 9 decimals");
    cluster.run("symbol add A,B").refused("no comma");
    cluster.run("symbol rename ZN S1").refused("another symbol is named S1");
    cluster.run("symbol split SPREAD 2:1").refused("cannot be split");
    cluster.run("symbol split META 0:1").refused("from 1 to");
    cluster.run("symbol set NOPE --lot-size 5").refused("NOPE");
    cluster.run("adjust book ZN=+1 --price -1 --reason test").refused("above 0");
    cluster.run("symbol delist ZN").succeeded();
    cluster.run("subscribe mover --add ZN").refused("ZN is delisted");
    cluster.run("set book --max-quantity 5000").succeeded();
    cluster.run("symbol add ZN").succeeded();
  }

  private void outlastsTheExchange() throws IOException, InterruptedException {
    cluster.powerOff("exchange");
    cluster.start(NODE, "exchange");
    cluster.await("open-market", "trading day 2");
    cluster.await("order book sell 1 META --market", "is filled");
    cluster.await("order book sell 1 ZN --market", "is filled");
    cluster.await("export fills --strategy book", ",ZN,sell,");

    String fills = cluster.run("export fills --strategy book").out();
    assertThat(price(fills, "META,sell") / price(fills, "META,buy")).isBetween(0.4, 0.6);
    assertThat(fills).contains(",S3,buy,");
    String id =
        fills
            .lines()
            .filter(row -> row.contains(",ZN,buy,"))
            .findAny()
            .orElseThrow()
            .split(",", -1)[0];
    assertThat(Outcome.of("explain --log DIR/data/north.log " + id, directory).succeeded())
        .contains("buy 1 ZN at the market", "average of " + price(fills, "ZN,buy"));
    assertThat(Outcome.of("export ticks --strategy book --cluster DIR", directory).succeeded())
        .contains(",S3,")
        .doesNotContain(",META,");
    Outcome.of("replay book --cluster DIR --out DIR/replay", directory).succeeded();
    assertThat(directory.resolve("replay/orders.csv"))
        .content()
        .contains("SPREAD,buy,2,-72500,", ",S3,buy,", ",META,buy,");
  }

  private static double price(String fills, String symbolAndSide) {
    Matcher row = Pattern.compile("," + symbolAndSide + ",1,([^,]+),").matcher(fills);
    assertThat(row.find()).as(fills).isTrue();
    return Double.parseDouble(row.group(1));
  }
}
