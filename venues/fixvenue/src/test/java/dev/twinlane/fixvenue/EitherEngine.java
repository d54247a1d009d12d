package dev.twinlane.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.wire.OrderIds;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds with either engine. */
@Timeout(60)
abstract class EitherEngine {
  private static final long HOUR_NS = Setup.HOUR_NS;
  static final String ID = OrderIds.text(1, 0, 0, OrderIds.of(7, 1));
  static final String LOW_BID = "55=AAA 54=1 60=NOW 38=100 40=2 44=0.01";

  @TempDir Path directory;
  FixVenues venue;
  int port;

  abstract VenueRules.Engine engine();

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
    Files.delete(directory.resolve(VenueJournal.FILE));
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
    record();
    assertThat(Files.readAllLines(directory.resolve("book.csv")))
        .as("each change names its request")
        .map(row -> row.substring(row.indexOf(",,") + 2))
        .endsWith("a,AAA,0,100,a", "a,AAA,0,70,b", "a,AAA,0,0,d");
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
    awaitIdle();
    record();
    assertThat(Files.readAllLines(directory.resolve("logins.csv")).stream().skip(1))
        .hasSize(2)
        .allMatch(line -> line.endsWith(",ORDERS,north"));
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

  @Test
  void heartbeatBelowTheVenuesLeastIsRefused() throws IOException {
    start(new VenueRules(engine(), 31, false, false));
    try (Client hasty = new Client(port, "ORDERS")) {
      hasty.send("A", "98=0 108=30");
      assertThat(hasty.await(" 35=")).contains(" 35=5 ", "at least 31");
    }
  }

  @Test
  void silentLoginStaysBusyUntilItIsFreed() throws IOException {
    start(0);
    try (Client silent = new Client(port, "ORDERS");
        Client second = new Client(port, "ORDERS")) {
      long lastWordNs = System.nanoTime();
      silent.send("A", "98=0 108=1");
      silent.await(" 35=A ");
      second.next = 2;
      second.send("A", "98=0 108=1");
      assertThatThrownBy(() -> second.await(" 35=A ")).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> silent.await(" 35=A ")).isInstanceOf(EOFException.class);
      assertThat(System.nanoTime() - lastWordNs).isGreaterThan(2_390_000_000L);
    }
    // QuickFIX/J closes the socket a moment before it frees the login.
    while (!logsOn(2)) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  @Test
  void dropCopyShowsEachChangeEvenAcrossARestartAndTakesNoOrders() throws IOException {
    start(HOUR_NS);
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.send("D", "11=z " + LOW_BID.replace("AAA", "ZZZ"));
      orders.send("D", "11=a " + LOW_BID);
      orders.send("1", "112=taken");
      orders.await(" 112=taken ");
      venue.close();
    }
    start(0);
    awaitIdle();
    try (Client copy = new Client(port, "COPY", 1)) {
      copy.send("2", "7=1 16=0");
      assertThat(copy.await(" 35=8 ")).contains(" 11=a ", " 150=0 ", " 797=Y ", " 448=ORDERS ");
      assertThat(copy.await(" 35=8 ")).contains(" 11=a ", " 150=4 ");
      try (Client other = new Client(port, "SPARE", 1)) {
        other.send("D", "11=b " + LOW_BID);
        assertThat(copy.await(" 35=8 ")).contains(" 11=b ", " 448=SPARE ");
      }
      copy.send("D", "11=c " + LOW_BID);
      assertThat(copy.await(" 35=j ")).contains(" 380=3 ");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherLoginCancelsByOrderIdOnlyWhereThatIsOffered(boolean offered) throws IOException {
    start(new VenueRules(engine(), 0, false, offered));
    try (Client owner = new Client(port, "ORDERS", 1);
        Client other = new Client(port, "SPARE", 1)) {
      owner.send("D", "11=a " + LOW_BID);
      String id = owner.await(" 150=0 ").replaceAll(".* (37=\\d+) .*", "$1");
      other.send("F", "41=a 11=b 55=AAA 54=1 60=NOW 38=100");
      assertThat(other.await(" 11=b ")).as("without the OrderID").contains(" 35=9 ");
      other.send("G", id + " 41=a 11=c " + LOW_BID);
      assertThat(other.await(" 11=c ")).as("a replace").contains(" 35=9 ");
      other.send("F", id + " 41=a 11=d 55=AAA 54=1 60=NOW 38=100");
      assertThat(other.await(" 11=d ")).contains(offered ? " 150=4 " : " 35=9 ");
      owner.send("H", "11=a 55=AAA 54=1");
      assertThat(owner.await(" 11=a ")).contains(offered ? " 150=4 " : " 150=I ");
    }
  }

  @Test
  void requestWithoutItsSymbolIsRejectedAndTheNextIsTaken() throws IOException {
    start(0);
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.send("D", "11=a " + LOW_BID.replace("55=AAA ", ""));
      assertThat(orders.await(" 45=2 ")).contains("55");
      orders.send("D", "11=b " + LOW_BID);
      assertThat(orders.await(" 11=b ")).contains(" 150=0 ");
    }
  }

  @Test
  void requestBeyondAGapWaitsForTheResend() throws IOException {
    start(0);
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.next = 4;
      orders.send("D", "11=late " + LOW_BID);
      assertThat(orders.await(" 35=2 ")).contains(" 7=2 ");
      orders.next = 2;
      orders.send("D", "43=Y 122=NOW 11=early " + LOW_BID);
      orders.send("4", "43=Y 122=NOW 123=Y 36=4");
      assertThat(orders.await(" 35=8 ")).contains(" 11=early ");
      assertThat(orders.await(" 35=8 ")).contains(" 11=late ");
      orders.send("D", "43=Y 122=NOW 11=late " + LOW_BID);
      orders.next = 2;
      orders.send("0", "112=old");
      assertThat(orders.await(" 35=")).contains(" 35=5 ", "too low");
    }
    assertThat(record()).hasSize(2);
  }

  private boolean logsOn(int number) {
    try {
      new Client(port, "ORDERS", number).close();
      return true;
    } catch (IOException busy) {
      return false;
    }
  }

  void awaitIdle() {
    while (!venue.status().idle()) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  void start(VenueRules rules) throws IOException {
    Setup setup = new Setup(directory, rules);
    port = setup.port;
    venue = setup.start();
  }

  void start(long reportDelayNs) throws IOException {
    Setup setup = new Setup(directory, VenueRules.plain(engine()));
    setup.reportDelayNs = reportDelayNs;
    port = setup.port;
    venue = setup.start();
  }

  List<String> record() throws IOException {
    venue.writeRecord(directory, List.of("alpha"));
    return Files.readAllLines(directory.resolve("exchange.csv")).stream().skip(1).toList();
  }
}
