package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.MS;
import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.check.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The record of a venue that has no epochs and takes a repeat. North holds the login. */
class FixVenueTest {
  @TempDir Path directory;
  private final Sample s = new Sample().atAFixVenue();

  @Test
  void aQuietRunPassesWithTheGatewaysOwnCancels() throws IOException {
    s.failureTimeoutMs = 40;
    s.add(
        Table.EXCHANGE, 300 * MS + ",cancel-all,maker,0,north,X1,,,cancel,AAPL,buy,0,0,,,accepted");
    s.add(
        Table.EXCHANGE,
        300 * MS + ",cancel-all,maker,0,north,X2,,,replace,AAPL,buy,5,1,,,accepted");

    assertThat(broken()).isEmpty();
  }

  @Test
  void theVenuesRecordGetsEachCauseFromTheLog() throws IOException {
    s.write(directory);
    Path record = directory.resolve(Table.EXCHANGE.file);
    String whole = Files.readString(record);
    Files.writeString(record, whole.replaceAll(",tick,\\d+,", ",,,"));

    Causes.addToExchangeRecord(directory);

    assertThat(record).hasContent(whole);
  }

  @Test
  void anOrderThatComesAgainBreaksP2() throws IOException {
    Sample.Saved intent = s.save(1000, "accepted");
    s.send(intent, 0, "north", 1002, "accepted").send(intent, 0, "south", 1200, "accepted");

    assertThat(broken()).containsExactly("P2");
  }

  @Test
  void anOrderThatCameButIsLoggedAsUnsentBreaksP1() throws IOException {
    s.send(s.save(1000, "cancelled-unsent"), 0, "north", 1002, "accepted");

    assertThat(broken()).containsExactly("P1");
  }

  @Test
  void onlyAChangeMayBeRejectedWithoutTheVenue() throws IOException {
    s.failureTimeoutMs = 40;
    s.save(1000, "rejected");
    assertThat(broken()).containsExactly("P1");

    s.edit(Table.INTENTS, ",new,(.*rejected)", ",cancel,$1");
    assertThat(broken()).isEmpty();
  }

  @Test
  void aReplaceMayRestLessAndMoreOnlyByWhatWasBusted() throws IOException {
    s.edit(Table.EXCHANGE, ",buy,100,", ",buy,60,");
    assertThat(broken()).containsExactly("P1");

    s.edit(Table.INTENTS, ",new,", ",replace,").edit(Table.EXCHANGE, ",new,", ",replace,");
    assertThat(broken()).isEmpty();

    s.edit(Table.EXCHANGE, ",buy,60,", ",buy,101,");
    assertThat(broken()).containsExactly("P1");

    for (String strategy : List.of("maker", "twap")) {
      s.add(Table.BOOK, "0,%1$s,of-%1$s,AAPL,5,0".formatted(strategy));
      s.add(Table.BOOK, "1,%1$s,of-%1$s,AAPL,-1,0".formatted(strategy));
    }
    assertThat(broken()).isEmpty();

    s.edit(Table.EXCHANGE, ",buy,101,", ",buy,102,");
    assertThat(broken()).containsExactly("P1");
  }

  @Test
  void aSocketThatWritesLongAfterItsMajorityIsGoneBreaksP5() throws IOException {
    s.fault("isolate", "north.log", 1000, 9000, "exchange").trade("twap", 0, "south", 4500, 4502);
    assertThat(broken()).isEmpty();

    s.trade("twap", 0, "north", 4600, 4602);
    assertThat(broken()).containsExactly("P5");
  }

  @Test
  void onlyAFaultOnTheSocketExcusesALateOrder() throws IOException {
    s.cut("north.worker1", "exchange", false, 1000, 2000).trade("maker", 0, "north", 1100, 2001);
    assertThat(broken()).containsExactly("P7");

    s.cut("north.log", "exchange", false, 1000, 2000);
    assertThat(broken()).isEmpty();

    s.faults.clear();
    s.fault("pause", "exchange", 500, 2000);
    assertThat(broken()).isEmpty();
  }

  @Test
  void onlyTheVenuesOwnWaitsForACoreExcuseALateOrder() throws IOException {
    s.failureTimeoutMs = 40;
    s.starved("north.worker1", 200, 1000, 2000).trade("maker", 0, "north", 1000, 1800);
    assertThat(broken()).containsExactly("P7");

    // The allowance already covers the small waits that any machine has.
    s.starved("shaper", 90, 1000, 2000);
    assertThat(broken()).containsExactly("P7");

    s.starved("exchange", 150, 1400, 2000);
    assertThat(broken()).isEmpty();
  }

  @Test
  void intentsMayExpireOnlyForAWhileAfterTheHolderFails() throws IOException {
    s.failureTimeoutMs = 40;
    s.add(Table.LOGINS, "1,logon,other,south").add(Table.LOGINS, "2,logout,other,south");
    s.fault("kill", "south", 1000, 2000).save(1100, "cancelled-unsent");
    assertThat(broken()).containsExactly("P9");

    s.faults.clear();
    s.fault("kill", "north", 1000, NEVER).without("north");
    assertThat(broken()).isEmpty();

    s.save(6100, "cancelled-unsent");
    assertThat(broken()).containsExactly("P9");
  }

  private List<String> broken() throws IOException {
    return s.judge(directory).verdicts().stream()
        .filter(verdict -> !verdict.held())
        .map(Verdict::promise)
        .toList();
  }
}
