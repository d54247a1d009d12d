package dev.twinlane.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FixVenueTest {
  private static final long HOUR_NS = 3_600_000_000_000L;
  private static final String ID = OrderIds.text(1, 0, 0, OrderIds.of(7, 1));
  private static final String LOW_BID = "55=AAA 54=1 60=NOW 38=100 40=2 44=0.01";

  @TempDir Path directory;
  private FixVenue venue;
  private int port;

  @AfterEach
  void stop() throws IOException {
    venue.close();
  }

  @Test
  void repeatedIdTradesTwiceAndTheRecordShowsIt() throws IOException {
    start(0);
    try (Client data = new Client(port, "DATA", 1);
        Client orders = new Client(port, "ORDERS", 1)) {
      data.send("V", "262=r 263=1 264=1 265=1 267=1 269=1 146=1 55=AAA");
      assertThat(data.await(" 35=W ")).contains(" 262=r ", " 268=0 ");
      venue.open();
      assertThat(data.await(" 269=1 ")).contains(" 35=X ", " 55=AAA ", " 270=", " 273=");
      for (int i = 0; i < 2; i++) {
        orders.send("D", "11=" + ID + " 55=AAA 54=1 60=NOW 38=1 40=1");
        assertThat(orders.await(" 150=F ")).contains(" 11=" + ID, " 32=1 ", " 39=2 ");
      }
    }
    venue.close();
    start(0);
    assertThat(venue.status().ticks()).isPositive();
    assertThat(venue.positions()).isEqualTo(Map.of(0, Map.of("AAA", 2L)));
    assertThat(record())
        .hasSize(2)
        .allMatch(
            row -> row.endsWith(",order,alpha,0,north," + ID + ",7,1,new,AAA,buy,1,0,,,accepted"));
  }

  @Test
  void positionsAreToldWithoutReadingTheJournal() throws IOException {
    start(0);
    venue.open();
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.send("D", "11=" + ID + " 55=AAA 54=1 60=NOW 38=10 40=2 44=99999");
      orders.await(" 39=2 ");
    }
    Files.delete(directory.resolve("journal.jsonl"));
    assertThat(venue.positions()).isEqualTo(Map.of(0, Map.of("AAA", 10L)));
  }

  @Test
  void changeMustNameTheLastAcceptedId() throws IOException {
    start(0);
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.send("D", "11=a " + LOW_BID);
      orders.send("G", "41=a 11=b " + LOW_BID.replace("100", "70"));
      assertThat(orders.await(" 11=b ")).contains(" 150=5 ", " 41=a ", " 151=70 ");
      orders.send("F", "41=a 11=c 55=AAA 54=1 60=NOW 38=70");
      assertThat(orders.await(" 11=c ")).contains(" 35=9 ", " 102=1 ");
      orders.send("F", "41=b 11=d 55=AAA 54=1 60=NOW 38=70");
      assertThat(orders.await(" 11=d ")).contains(" 150=4 ", " 151=0 ");
      orders.send("D", "11=e " + LOW_BID.replace("AAA", "ZZZ"));
      assertThat(orders.await(" 11=e ")).contains(" 150=8 ");
    }
  }

  @Test
  void replaceThatComesTooLateIsRecordedWithWhatItWantedToRest() throws IOException {
    start(0);
    venue.open();
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.send("D", "11=a 55=AAA 54=1 60=NOW 38=10 40=2 44=99999");
      orders.await(" 39=2 ");
      orders.send("G", "41=a 11=b 55=AAA 54=1 60=NOW 38=14 40=2 44=1");
      assertThat(orders.await(" 11=b ")).contains(" 35=9 ");
      orders.send("D", "11=c 55=AAA 54=5 60=NOW 38=1000000 40=2 44=0.01 59=4");
      assertThat(orders.await(" 150=4 ")).contains(" 11=c ", " 14=0 ");
    }
    assertThat(record().get(1)).endsWith(",replace,AAA,buy,4,10000,,,rejected");
  }

  @Test
  void disconnectCancelsAndTheResendTellsOfIt() throws Exception {
    start(0);
    try (Client first = new Client(port, "ORDERS", 1)) {
      first.send("D", "11=a " + LOW_BID);
      first.await(" 150=0 ");
    }
    while (!venue.status().idle()) {
      Thread.sleep(10);
    }
    assertThat(Files.readAllLines(directory.resolve("journal.jsonl")))
        .allMatch(line -> line.contains("\"site\":\"north\""));
    try (Client second = new Client(port, "ORDERS", 3)) {
      second.send("2", "7=3 16=0");
      assertThat(second.await(" 35=8 ")).contains(" 43=Y ", " 11=a ", " 150=4 ");
    }
  }

  @Test
  void restartSendsWhatWasHeldBackAndEndsWhatRested() throws Exception {
    start(HOUR_NS);
    try (Client first = new Client(port, "ORDERS", 1)) {
      first.send("D", "11=a " + LOW_BID);
      first.send("1", "112=taken");
      first.await(" 112=taken ");
      venue.close();
    }
    start(0);
    try (Client second = new Client(port, "ORDERS", 100)) {
      assertThat(second.await(" 35=2 ")).contains(" 7=4 ");
      second.send("2", "7=1 16=0");
      assertThat(second.await(" 35=8 ")).contains(" 11=a ", " 150=0 ");
      assertThat(second.await(" 35=8 ")).contains(" 11=a ", " 150=4 ");
    }
    assertThat(record()).hasSize(1);
  }

  private void start(long reportDelayNs) throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    ExchangeConfig exchange =
        new ExchangeConfig(
            1,
            MarketConfig.steady(1, 500),
            HOUR_NS,
            reportDelayNs,
            0,
            0,
            1,
            1,
            0,
            List.of(),
            1,
            0,
            0);
    venue =
        new FixVenue(
            new VenueConfig(
                exchange,
                List.of("AAA"),
                port,
                "VENUE",
                List.of("ORDERS"),
                List.of("DATA"),
                Map.of("127.0.0.1", "north"),
                directory),
            line -> {});
  }

  private List<String> record() throws IOException {
    venue.writeRecord(directory, List.of("alpha"));
    return Files.readAllLines(directory.resolve("exchange.csv")).stream().skip(1).toList();
  }
}
