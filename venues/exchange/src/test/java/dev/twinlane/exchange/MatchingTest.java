package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.amend;
import static dev.twinlane.exchange.Rig.brief;
import static dev.twinlane.exchange.Rig.config;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.order;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.DiskFile;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MatchingTest {
  /** 100 bid at 9.90 and 30 offered at 10.10; a trade at 10.00; then an offer at 9.95. */
  private static final String MARKET =
      """
      100.0,1,1,100,99000,1
      100.0,1,2,30,101000,-1
      101.0,5,0,40,100000,1
      102.0,1,3,500,99500,-1
      """;

  private Rig rig;
  private FakeEndpoint<Peer> north;

  @BeforeEach
  void openMarket(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("XYZ_day.csv"), MARKET);
    rig = new Rig(1, config(MarketConfig.recorded(file, 1, FileOptions.NONE), 3 * SECOND, 0, 0));
    north = rig.emitter("north.worker1");
    fence(north, 5);
    rig.runMs(10);
    rig.open();
    rig.runMs(10);
  }

  @Test
  void aMarketableOrderTakesTheQuoteAtOnceAndTheRestWaits() {
    submit(north, 5, order(1, Side.BUY, 50, 102_000));
    submit(north, 5, order(2, Side.SELL, 10, 99_000));

    assertThat(brief(rig.allReports()))
        .endsWith("ACCEPTED 1 50", "FILL 1 20", "ACCEPTED 2 10", "FILL 2 0");
    assertThat(fills()).containsExactly("1: 30 at 101000", "2: 10 at 99000");
    assertThat(rig.status().positions()).containsExactly(new ExchangeControl.Position(0, 0, 20));
  }

  @Test
  void immediateAndMarketOrdersTakeWhatTheyCanAndNeverRest() {
    List<Order> orders =
        List.of(
            order(1, Side.BUY, 50, 101_000),
            order(2, Side.BUY, 50, 100_000),
            order(3, Side.BUY, 10, 0),
            order(4, Side.SELL, 150, 0));
    for (Order order : orders) {
      order.immediate = true;
      submit(north, 5, order);
    }
    submit(north, 5, order(5, Side.BUY, 10, 0));
    rig.runMs(2100);

    assertThat(fills()).containsExactly("1: 30 at 101000", "3: 10 at 101000", "4: 100 at 99000");
    assertThat(brief(rig.allReports()))
        .containsSubsequence("CANCELLED 1 0", "CANCELLED 2 0", "CANCELLED 4 0")
        .endsWith("REJECTED 5 0");
  }

  @Test
  void aFillOrKillOrderTradesInFullOrNotAtAll() {
    for (Order order : List.of(order(1, Side.BUY, 31, 101_000), order(2, Side.BUY, 30, 101_000))) {
      order.immediate = true;
      order.fillOrKill = true;
      submit(north, 5, order);
    }
    rig.runMs(2100);

    assertThat(fills()).containsExactly("2: 30 at 101000");
    assertThat(brief(rig.allReports())).contains("CANCELLED 1 0");
  }

  @Test
  void restingOrdersFillByPriceThenTimeAsTheMarketReachesThem() {
    submit(north, 5, order(1, Side.BUY, 100, 100_000));
    submit(north, 5, order(2, Side.BUY, 10, 100_000));
    submit(north, 5, order(3, Side.BUY, 25, 100_500));
    submit(north, 5, order(4, Side.BUY, 25, 99_400));
    rig.runMs(2100);

    assertThat(fills())
        .containsExactly(
            "3: 25 at 100500", "1: 15 at 100000", "1: 85 at 100000", "2: 10 at 100000");
    assertThat(rig.observedFills).isEqualTo(4);
  }

  @Test
  void cancelsAndReplacesNeedALiveRoot() {
    submit(north, 5, idle(1));
    submit(north, 5, amend(Order.Kind.REPLACE, 2, 1, 0, 5));
    submit(north, 5, amend(Order.Kind.REPLACE, 3, 1, 70, 101_000));
    submit(north, 5, amend(Order.Kind.CANCEL, 4, 1, 0, 0));
    submit(north, 5, amend(Order.Kind.CANCEL, 5, 1, 0, 0));
    submit(north, 5, amend(Order.Kind.REPLACE, 6, 99, 5, 5));

    List<Report> reports = rig.allReports();
    assertThat(brief(reports))
        .endsWith(
            "ACCEPTED 1 100",
            "REJECTED 2 100",
            "ACCEPTED 3 70",
            "FILL 1 40",
            "ACCEPTED 4 0",
            "REJECTED 5 0",
            "REJECTED 6 0");
    assertThat(reports.get(4).order.sameTerms(idle(1))).isTrue();
  }

  @Test
  void anOrderForAnUnknownSymbolIsRejected() {
    Order order = idle(1);
    order.symbol = 1;
    submit(north, 5, order);

    assertThat(brief(rig.allReports())).endsWith("REJECTED 1 0");
  }

  @Test
  void theCloseCancelsWhatRestsAndLaterOrdersNeverRest() {
    submit(north, 5, idle(1));
    rig.runMs(2900);
    assertThat(rig.status().settled()).isFalse();
    rig.runMs(200);
    submit(north, 5, order(2, Side.SELL, 150, 1));

    assertThat(brief(rig.allReports()))
        .endsWith("CANCELLED 1 0", "ACCEPTED 2 150", "FILL 2 50", "CANCELLED 2 0");
    assertThat(rig.status().settled()).isTrue();
  }

  @Test
  void rejectionsAndUnsolicitedCancelsComeAtTheirRatios() {
    Rig chancy = new Rig(1, config(MarketConfig.steady(1, 1), SECOND, 0, 0.1));
    FakeEndpoint<Peer> emitter = chancy.emitter("south.worker1");
    fence(emitter, 1);
    for (int id = 0; id < 4000; id++) {
      submit(emitter, 1, idle(id));
    }

    chancy.runMs(500); // the rig's tiny journal pieces take many syncs
    List<Report> reports = chancy.allReports();
    assertThat(reports.stream().filter(r -> r.type == Report.Type.REJECTED).count())
        .isBetween(340L, 460L);
    assertThat(reports.stream().filter(r -> r.type == Report.Type.CANCELLED).count())
        .isBetween(300L, 420L);
  }

  @Test
  void anOrderIdStartsWithTheSeriesThatTheFenceNamed() throws IOException {
    north.call(peer -> peer.send(VenueMessage.CODEC.toBytes(new VenueMessage.Fence(0, 6, 61, ""))));
    submit(north, 6, order(OrderIds.of(12, 3), Side.SELL, 10, 99_000));
    rig.allReports();

    rig.ask(new ExchangeControl.WriteCsv(), ExchangeControl.CsvWritten.class);

    assertThat(lines(ExchangeControl.CSV_FILE).get(3)).contains(",0000z10001NAOLcolLdL,");
    assertThat(lines(ExchangeControl.BOOK_FILE).get(1)).contains(",0000z10001NAOLcolLdL,");
  }

  @Test
  void theCsvHasARowForEachFenceAndOrder() throws IOException {
    long openNs = rig.status().openTimeNs();
    Order order = order(OrderIds.of(12, 3), Side.SELL, 10, 99_000);
    order.cause = Order.Cause.TIMER;
    order.causeTimeNs = openNs + 1234;
    submit(north, 5, order);
    submit(north, 5, order);
    fence(north, 4);
    List<Report> reports = rig.allReports();

    long rows = rig.ask(new ExchangeControl.WriteCsv(), ExchangeControl.CsvWritten.class).rows();

    List<String> lines = lines(ExchangeControl.CSV_FILE);
    String name = "\"a,\"\"b\"\"\"";
    String terms =
        ",order," + name + ",5,north,0001F10001NAOLcolLdL,12,3,new,XYZ,sell,10,99000,timer,1234,";
    assertThat(rows).isEqualTo(4);
    assertThat(lines).hasSize(5);
    assertThat(lines.get(0))
        .isEqualTo(
            "time_ns,event,strategy,epoch,site,order_id,position,ordinal,kind,symbol,side,quantity,"
                + "price,cause,cause_time_ns,result");
    assertThat(lines.get(1))
        .isEqualTo(
            (reports.get(0).timeNs - openNs) + ",fence," + name + ",5,north,,,,,,,,,,,accepted");
    assertThat(lines.get(2)).isEqualTo((reports.get(1).timeNs - openNs) + terms + "accepted");
    assertThat(lines.get(3)).endsWith(terms + "duplicate");
    assertThat(lines.get(4)).endsWith(",fence," + name + ",4,north,,,,,,,,,,,stale-epoch");
    String change = "," + name + ",0001F10001NAOLcolLdL,XYZ,";
    assertThat(lines(ExchangeControl.BOOK_FILE))
        .containsExactly(
            "time_ns,strategy,order_id,symbol,bought,leaves,request_id",
            (reports.get(1).timeNs - openNs) + change + "0,10,0001F10001NAOLcolLdL",
            (reports.get(2).timeNs - openNs) + change + "-10,0,");
  }

  private List<String> lines(String name) throws IOException {
    DiskFile file = rig.exchange.archive().open(name);
    ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
    file.read(0, bytes);
    return new String(bytes.array(), StandardCharsets.UTF_8).lines().toList();
  }

  private List<String> fills() {
    return rig.allReports().stream()
        .filter(report -> report.type == Report.Type.FILL)
        .map(fill -> fill.order.id + ": " + fill.fillQuantity + " at " + fill.fillPrice)
        .toList();
  }
}
