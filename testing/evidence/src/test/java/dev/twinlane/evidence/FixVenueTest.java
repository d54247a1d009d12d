package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.MS;
import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.twinlane.evidence.check.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"900, ''", "2000, ''", "2200, P1", "19000, P1"})
  void aCancelThatTheGatewayRejectsMustEndItsOrderWithinASecond(long endedMs, String broken)
      throws IOException {
    change("cancel", 1000, Sample.NEVER, "rejected");
    s.trade("maker", 0, "north", 1100, 1102);
    state(endedMs, 0, 0);

    assertThat(String.join(" ", broken())).isEqualTo(broken);
  }

  @Test
  void aCancelThatTheVenueRefusesMustComeAgain() throws IOException {
    change("cancel", 1000, Sample.NEVER, "rejected");
    s.trade("maker", 0, "north", 1100, 1102);
    state(3000, 0, 0);
    String refused = ",cancel-all,maker,0,north,X1,,,cancel,AAPL,buy,0,0,,,rejected";
    s.add(Table.EXCHANGE, 1200 * MS + refused);
    assertThat(broken()).containsExactly("P1");

    s.add(Table.EXCHANGE, 1700 * MS + refused);
    assertThat(broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"500, 1200, ''", "500, 1010, P1", "-1, 1200, P1"})
  void onlyAReplaceThatHeldUpOthersMayBeRejectedWhileItsOrderRests(
      long maxAgeMs, long nextMs, String broken) throws IOException {
    change("replace", 1000, maxAgeMs, "rejected");
    s.trade("maker", 0, "north", 1001, nextMs);

    assertThat(String.join(" ", broken())).isEqualTo(broken);
  }

  @ParameterizedTest
  @CsvSource({
    "4990, 100, ''",
    "4990, 60, ''",
    "4990, 61, P1",
    "4990, 101, P1",
    "3000, 60, P1",
    "5000, 60, ''",
    "5000, 59, P1"
  })
  void aReplaceRestsLessByJustTheFillsOnItsWay(long filledMs, long rests, String broken)
      throws IOException {
    state(filledMs, 40, 60);
    replace(5000, rests);

    assertThat(String.join(" ", broken())).isEqualTo(broken);
  }

  @ParameterizedTest
  @CsvSource({"5100, 0, 100, ''", "5100, 0, 101, P1", "6100, 0, 100, P1", "5100, 40, 100, P1"})
  void whatABustAddsToAReplaceMustBeTrimmedWithinASecond(
      long atMs, long bought, long leaves, String broken) throws IOException {
    state(1000, 40, 60);
    state(4990, -40, 60);
    replace(5000, 140);
    state(atMs, bought, leaves);

    assertThat(String.join(" ", broken())).isEqualTo(broken);
  }

  @ParameterizedTest
  @CsvSource({"ID0, 2000", "other, 4990"})
  void anOldBustOrThatOfAnotherOrderExplainsNoExcess(String order, long bustedMs)
      throws IOException {
    s.add(Table.BOOK, "%d,maker,%s,AAPL,40,60".formatted(1000 * MS, order));
    s.add(Table.BOOK, "%d,maker,%s,AAPL,-40,60".formatted(bustedMs * MS, order));
    replace(5000, 140);
    state(5100, 0, 100);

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

  @ParameterizedTest
  @CsvSource({"2900, ''", "3100, P9"})
  void intentsMayExpireOnlyUntilASecondAfterTheLogon(long causeMs, String broken)
      throws IOException {
    s.failureTimeoutMs = 40;
    s.fault("kill", "north", 1000, 9000).add(Table.LOGINS, 2000 * MS + ",logon,main,south");
    s.save(causeMs, "cancelled-unsent");

    assertThat(String.join(" ", broken())).isEqualTo(broken);
  }

  @Test
  void aStrategyOnASoundLoginWaitsForNoTakeover() throws IOException {
    s.failureTimeoutMs = 40;
    s.add(Table.LOGINS, "1,logon,other,south").fault("kill", "south", 3000, 9000);
    s.save(4000, "cancelled-unsent");
    assertThat(broken()).containsExactly("P9");

    s.trade("maker", 0, "south", 2990, 2992);
    assertThat(broken()).isEmpty();
  }

  @Test
  void neitherASmallDelayNorAShortPauseOfTheVenueExcusesALongStall() throws IOException {
    s.failureTimeoutMs = 40;
    s.delay("north.log", "exchange", 20, 1000, 9000).save(3000, "cancelled-unsent");
    assertThat(broken()).containsExactly("P9");

    s.fault("pause", "exchange", 1000, 1300);
    assertThat(broken()).containsExactly("P9");

    s.fault("kill", "exchange", 1400, 1500);
    assertThat(broken()).isEmpty();
  }

  /** Saves a change of the order that rests from the start, with 100 shares. */
  private Sample.Saved change(String kind, long causeMs, long maxAgeMs, String outcome) {
    Sample.Saved saved = s.save("maker", "tick", causeMs, maxAgeMs, outcome);
    String cells = saved.cells().replace(",new,", "," + kind + ",");
    s.edit(Table.INTENTS, saved.cells(), cells);
    s.add(Table.ROOTS, cells.substring(0, cells.indexOf(',')) + ",ID0");
    return new Sample.Saved("maker", cells);
  }

  /** Has the venue accept a replace that asked for 100 shares to rest. */
  private void replace(long atMs, long rests) {
    String cells = change("replace", atMs - 2, 500, "accepted").cells();
    Sample.Saved sent = new Sample.Saved("maker", cells.replace(",100,", "," + rests + ","));
    s.send(sent, 0, "north", atMs, "accepted");
    state(atMs, 0, rests);
  }

  @Test
  void ordersMayOvertakeEachOtherOnlyAtDifferentVenues() throws IOException {
    Sample.Saved first = s.save(1000, "accepted");
    s.send(s.save(1001, "accepted"), 0, "north", 1003, "accepted");
    s.send(first, 0, "north", 1005, "accepted");
    s.edit(Table.INTENTS, "AAPL(.*,1001000000,)", "MSFT$1");
    s.edit(Table.EXCHANGE, "AAPL(.*,1001000000,)", "MSFT$1");
    Path listings = directory.resolve(MeterTable.LISTINGS.file);

    Files.writeString(listings, "symbol,venue\nAAPL,1\nMSFT,1\n");
    assertThat(broken()).containsExactly("P3");
    Files.writeString(listings, "symbol,venue\nAAPL,0\nMSFT,1\n");
    assertThat(broken()).isEmpty();
  }

  @Test
  void aRequestAtAnotherVenueDoesNotDateARejectedReplace() throws IOException {
    change("replace", 1000, 500, "rejected");
    s.trade("maker", 0, "north", 1001, 1010);
    s.edit(Table.INTENTS, "AAPL(.*,1001000000,)", "MSFT$1");
    s.edit(Table.EXCHANGE, "AAPL(.*,1001000000,)", "MSFT$1");
    s.trade("maker", 0, "north", 1002, 1200);
    Path listings = directory.resolve(MeterTable.LISTINGS.file);

    Files.writeString(listings, "symbol,venue\nAAPL,1\nMSFT,1\n");
    assertThat(broken()).containsExactly("P1");
    Files.writeString(listings, "symbol,venue\nAAPL,1\nMSFT,0\n");
    assertThat(broken()).isEmpty();
  }

  @Test
  void theReportHasTheFloorOfTwoCommitsAndTellsOfALateVenue() throws IOException {
    Files.writeString(
        directory.resolve(MeterTable.VENUES.file),
        MeterTable.VENUES.header + "\n0,1000,50,7000000,9\n");

    assertThat(s.judge(directory).summary())
        .anyMatch(
            line ->
                line.matches(
                    "The lab itself fell behind: its venue .* 5.00% .* left out 9 ticks."));
    JsonNode report = new ObjectMapper().readTree(directory.resolve(Json.REPORT).toFile());
    assertThat(report.path("lab_behind")).hasSize(2);
    assertThat(report.path("fix_floor_us").asDouble())
        .isEqualTo(3000 + 2 * report.at("/sync_us/p50").asDouble());
  }

  private void state(long atMs, long bought, long leaves) {
    s.add(Table.BOOK, "%d,maker,ID0,AAPL,%d,%d".formatted(atMs * MS, bought, leaves));
  }

  private List<String> broken() throws IOException {
    return s.judge(directory).verdicts().stream()
        .filter(verdict -> !verdict.held())
        .map(Verdict::promise)
        .toList();
  }
}
