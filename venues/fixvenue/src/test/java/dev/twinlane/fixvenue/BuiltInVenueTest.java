package dev.twinlane.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BuiltInVenueTest extends EitherEngine {
  @Override
  VenueRules.Engine engine() {
    return VenueRules.Engine.BUILT_IN;
  }

  @Test
  void onlyAGoodLogonAtTheOtherAddressEvicts() throws IOException {
    Setup setup = new Setup(directory, new VenueRules(engine(), 0, true, false));
    venue = setup.start();
    try (Client first = new Client(setup.port, "ORDERS", 1)) {
      first.send("D", "11=a " + LOW_BID);
      first.await(" 150=0 ");
      assertThatThrownBy(() -> new Client(setup.port, "ORDERS", 3)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> new Client(setup.otherPort, "ORDERS", 2))
          .isInstanceOf(IOException.class);
      first.send("1", "112=alive");
      first.await(" 112=alive ");
      try (Client second = new Client(setup.otherPort, "ORDERS", 4)) {
        assertThat(first.await(" 35=5 ")).contains("other address");
        second.send("2", "7=3 16=0");
        assertThat(second.await(" 35=8 ")).contains(" 11=a ", " 150=4 ", " 43=Y ");
      }
    }
  }

  @Test
  void venueThatKeepsALoginRefusesItAtTheOtherAddress() throws IOException {
    Setup setup = new Setup(directory, VenueRules.plain(engine()));
    venue = setup.start();
    try (Client first = new Client(setup.port, "ORDERS", 1)) {
      assertThatThrownBy(() -> new Client(setup.otherPort, "ORDERS", 2))
          .isInstanceOf(IOException.class);
      first.send("1", "112=alive");
      first.await(" 112=alive ");
    }
  }

  @Test
  void garbageEndsOnlyItsOwnConnection() throws IOException {
    start(0);
    try (Client good = new Client(port, "ORDERS", 1)) {
      for (String garbage :
          List.of(
              "GET / HTTP/1.1\r\n",
              "8=FIX.4.4|9=99999999999|",
              "8=FIX.4.4|9=5|35=A|10=000|",
              "8=FIX.4.4|9=5|35=A|10=180|")) {
        try (Client bad = new Client(port, "SPARE")) {
          bad.write(garbage.replace('|', '\1'));
          assertThatThrownBy(() -> bad.await(" 35=")).hasMessageContaining("no message");
        }
      }
      good.send("D", "11=a " + LOW_BID.replace("0.01", "1e999999999"));
      assertThat(good.await(" 35=3 ")).contains(" 371=44 ");
    }
  }

  @Test
  void killBetweenTheJournalAndTheStoreLosesNoReplyAndRepeatsNoOrder() throws IOException {
    start(0);
    try (Client first = new Client(port, "ORDERS", 1)) {
      first.send("D", "11=a " + LOW_BID);
      first.await(" 150=0 ");
      venue.close();
    }
    Files.write(
        directory.resolve(VenueJournal.FILE),
        new byte[] {0, 0, 0, 90, 1},
        StandardOpenOption.APPEND);
    try (Stream<Path> stores = Files.list(directory.resolve(BuiltInSessions.DIRECTORY))) {
      for (Path store : stores.toList()) {
        try (RandomAccessFile file = new RandomAccessFile(store.toFile(), "rw")) {
          file.setLength(Math.max(0, file.length() - 1));
        }
      }
    }
    start(0);
    try (Client second = new Client(port, "ORDERS", 3)) {
      second.send("2", "7=2 16=0");
      assertThat(second.await(" 35=")).contains(" 34=2 ", " 11=a ", " 150=0 ");
      assertThat(second.await(" 35=")).contains(" 34=3 ", " 11=a ", " 150=4 ");
    }
    assertThat(record()).hasSize(1);
    venue.close();
    assertThatThrownBy(() -> start(VenueRules.plain(VenueRules.Engine.QUICKFIX)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the other engine");
  }

  @Test
  void venuesShareTheSymbolsAndWriteOneRecordInOrder() throws IOException {
    Setup[] setups = new Setup[2];
    for (int i = 0; i < 2; i++) {
      setups[i] = new Setup(directory.resolve("v" + i), VenueRules.plain(engine()));
      setups[i].symbols = List.of("AAA", "BBB");
      setups[i].share = new VenueConfig.Share(i, 2);
    }
    venue = new FixVenues(List.of(setups[0].config(), setups[1].config()), line -> {});
    try (Client first = new Client(setups[0].port, "ORDERS", 1);
        Client second = new Client(setups[1].port, "ORDERS", 1)) {
      second.send("D", "11=a " + LOW_BID);
      assertThat(second.await(" 11=a ")).contains(" 150=8 ");
      first.send("D", "11=b " + LOW_BID);
      assertThat(first.await(" 11=b ")).contains(" 150=0 ");
      second.send("D", "11=c " + LOW_BID.replace("AAA", "BBB"));
      assertThat(second.await(" 11=c ")).contains(" 150=0 ");
    }
    assertThat(record()).map(row -> row.split(",", -1)[5]).containsExactly("a", "b", "c");
  }

  @Test
  void loginRestsAHundredThousandOrdersAndEachRequestIsAnsweredOnce() throws IOException {
    int requests = 300_000;
    start(0);
    BitSet answered = new BitSet();
    try (StandIn client = new StandIn(port, "ORDERS", "VENUE", List.of("AAA"), 100_000)) {
      while (answered.nextClearBit(0) < requests) {
        while (client.requests() < Math.min(requests, answered.length() + 10_000)) {
          client.request();
        }
        client.poll(answered::flip);
        LockSupport.parkNanos(100_000);
      }
    }
    awaitIdle();
    assertThat(record()).hasSize(requests).allMatch(row -> row.endsWith(",accepted"));
  }
}
