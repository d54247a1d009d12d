package dev.twinlane.gateway.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixMarketDataTest {
  private static final Pricing FINE = new Pricing(1, 8, true);
  private static final String SENT = "20270108-00:00:00.500";
  private static final String TOP = "35=W 55=AAA 268=2 269=0 270=10 271=5 269=1 270=11 271=6";

  private final List<String> alarms = new ArrayList<>();
  private final FixMarketData data =
      new FixMarketData(List.of(Instrument.named("AAA"), Instrument.named("BBB")), alarms::add);
  private final List<Long> timesNs = new ArrayList<>();

  @Test
  void eachSymbolIsAskedForAlone() {
    List<FixWriter> requests = new ArrayList<>();
    data.requests().forEachRemaining(requests::add);
    byte[] second = requests.get(1).frame(FixVersion.FIX_4_4, "US", "VENUE", 1, 0);
    assertThat(requests).hasSize(2);
    assertThat(new String(second, StandardCharsets.US_ASCII).replace('\1', ' '))
        .contains("262=MD1 263=1 264=1 265=1 267=3 269=0 269=1 269=2 146=1 55=BBB ");
  }

  @Test
  void firstSnapshotTellsBothSidesAndNoOldTrade() {
    assertThat(read("35=W 55=BBB 268=2 269=0 270=0.29 271=100.00 269=2 270=0.3 271=1"))
        .isEqualTo("BID 1 0.29 100, ASK 1 0 0");
  }

  @Test
  void laterSnapshotsTellOnlyWhatIsNew() {
    String withTrade = TOP.replace("268=2", "268=3") + " 269=2 270=10.5 271=1";
    read(TOP);
    assertThat(read(withTrade)).isEqualTo("TRADE 0 10.5 1");
    assertThat(read(withTrade.replace("271=5", "271=7"))).isEqualTo("BID 0 10 7");
    assertThat(read("35=W 55=AAA 268=1 269=2 270=10.5 271=1")).isEqualTo("TRADE 0 10.5 1");
    assertThat(read("35=W 55=AAA 268=0")).isEqualTo("BID 0 0 0, ASK 0 0 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          268=1 279=1 269=0 55=AAA 270=9.99 271=3|BID 0 9.99 3
          268=1 279=0 269=0 55=AAA 270=10.01 271=3|BID 0 10.01 3
          268=1 279=1 269=0 55=AAA 271=3.9|BID 0 10 3
          268=1 279=0 269=1 55=AAA 270=11.00005|ASK 0 11 4294967295
          268=1 279=2 269=1 55=AAA|ASK 0 0 0
          268=1 279=1 269=1 55=AAA 270=11 271=0|ASK 0 0 0
          268=1 279=1 269=1 55=AAA 270=-1 271=4|ASK 0 0 0
          268=1 279=1 269=1 55=AAA 276=B|ASK 0 0 0
          268=1 279=1 269=0 55=AAA 270=10.5 276=A~I|BID 0 0 0
          268=1 279=1 269=0 55=AAA 270=10.5 1070=0|BID 0 0 0
          268=1 279=0 269=J 55=AAA|BID 0 0 0, ASK 0 0 0
          268=2 279=2 269=0 55=AAA 270=10 279=0 269=0 270=9 271=1|BID 0 9 1
          268=2 279=0 269=0 55=AAA 270=9 271=1 279=2 269=0 270=10|BID 0 9 1
          262=MD1 268=1 279=0 269=2 270=7 271=2|TRADE 1 7 2
          55=BBB 268=1 279=0 269=2 270=7 271=2|TRADE 1 7 2
          268=3 279=0 269=2 55=BBB 270=7 271=2 279=0 269=2 55=ZZZ 270=1 271=1 279=0 269=2 270=1 271=1|TRADE 1 7 2
          268=2 279=2 269=2 55=AAA 270=7 271=2 279=0 269=7 270=12|''
          """)
  void refreshOfTheTop(String fields, String ticks) {
    read(TOP);
    assertThat(read("35=X " + fields)).isEqualTo(ticks);
  }

  @Test
  void venueThatSendsDepthByPriceGivesItsBest() {
    assertThat(read("35=W 55=AAA 268=2 269=0 270=9 271=1 269=0 270=10 271=2"))
        .startsWith("BID 0 10 2");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=8 271=3")).isEmpty();
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 270=10")).isEqualTo("BID 0 9 1");
  }

  @Test
  void ordersAtOnePriceAddUpAndAreFoundByTheirIdAlone() {
    assertThat(read("35=W 55=BBB 268=2 269=1 270=9 271=1 278=a 269=1 270=9 271=2 278=b"))
        .endsWith("ASK 1 9 3");
    assertThat(read("35=X 268=1 279=1 278=c 280=b 271=5")).isEqualTo("ASK 1 9 6");
    assertThat(read("35=X 268=2 279=2 278=a 279=2 278=c")).isEqualTo("ASK 1 0 0");
  }

  @Test
  void theLastPositionFallsOffOnceTheVenueHasShownThatItDoes() {
    read("35=W 55=AAA 268=2 269=0 270=10 271=1 290=1 269=0 270=9 271=2 290=2");
    read("35=X 268=1 279=0 269=0 55=AAA 270=11 271=3 290=1");
    read("35=X 268=2 279=2 269=0 55=AAA 290=1 279=0 269=0 270=9 271=2 290=2");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=11 271=3 290=1")).isEqualTo("BID 0 11 3");
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 290=1")).isEqualTo("BID 0 10 1");
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 290=1")).isEqualTo("BID 0 0 0");
  }

  @ParameterizedTest
  @CsvSource({
    "272=20270108 273=00:00:00.123456789, 20270108-00:00:00.123456789",
    "273=23:59:59.900, 20270107-23:59:59.900",
    "273=20270108-00:00:00.250, 20270108-00:00:00.250",
    "273=00:00:00, " + SENT,
    "273=00:00:09.000, " + SENT
  })
  void tickBearsTheVenuesTime(String fields, String time) {
    read("35=X 268=1 279=0 269=2 55=AAA 270=1 271=1 " + fields);
    assertThat(timesNs).containsExactly(FixValues.timestampNs(time));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          35=Y 262=OTHER 281=0 58=unknown|refuses market data, with MDReqRejReason 0: unknown
          35=X 268=2 279=0 269=2 55=AAA|announces 2 entries, and has 1
          35=X 268=1 279=0 269=2 55=AAA 270=1e9|"1e9" is no price
          """)
  void refusalOrNonsenseNamesItsCause(String fields, String cause) {
    assertThatThrownBy(() -> read(fields))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void onlyTheRefusalOfTheLastSymbolEndsTheConnection() {
    List<String> ids = new ArrayList<>();
    data.requests().forEachRemaining(asked -> ids.add("MD" + ids.size()));
    ids.remove("MD1");
    ids.forEach(id -> read("35=Y 262=" + id));
    assertThat(alarms).hasSameSizeAs(ids).contains("the venue refuses market data for AAA");
    assertThatThrownBy(() -> read("35=Y 262=MD1 281=0 58=unknown"))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("refuses market data for BBB, with MDReqRejReason 0: unknown");
  }

  @Test
  void aRefusalCostsAGapOnlyWhereTicksWereMissed() {
    Iterator<FixWriter> requests = data.requests();
    requests.forEachRemaining(asked -> {});
    read(TOP);
    read("35=Y 262=MD1");
    assertThat(missesTicksBy(5)).as("it has never been served").isFalse();
    assertThat(requests).toIterable().hasSize(1);
    read("35=Y 262=MD1");
    assertThat(missesTicksBy(14)).isFalse();
    assertThat(requests).isExhausted();
    assertThat(missesTicksBy(15)).isFalse();
    assertThat(requests).toIterable().hasSize(1);

    read(TOP.replace("AAA", "BBB"));
    assertThat(missesTicksBy(16)).as("it is served at last").isTrue();
    assertThat(missesTicksBy(17)).isFalse();
    read("35=Y 262=MD1");
    assertThat(missesTicksBy(18)).as("it is refused in mid-stream").isTrue();
    assertThat(missesTicksBy(22)).isFalse();
    assertThat(requests).toIterable().as("its wait has begun anew").hasSize(1);
  }

  private boolean missesTicksBy(long seconds) {
    data.onTime(seconds * 1_000_000_000, 0, MarketData.TickSink.NOBODY);
    return data.takeMissedTicks();
  }

  @Test
  void aListingIsAskedForAtOnceAndItsRefusalEndsNothing() {
    Iterator<FixWriter> requests = data.requests();
    requests.forEachRemaining(asked -> {});
    Instrument listed = new Instrument("CL", 1, 1, FINE, Lineage.NONE.at(1));
    data.list(9, listed);
    assertThat(requests).toIterable().hasSize(1);
    assertThat(read("35=W 55=CL 268=2 269=0 270=-0.00390625 271=1 269=1 270=0 271=2"))
        .isEqualTo("BID 9 -0.00390625 1, ASK 9 0 2");

    data.list(9, listed.with(Lineage.NONE.at(2)));
    assertThat(requests).isExhausted();
    data.list(9, listed.called("LC").with(Lineage.NONE.at(3)));
    assertThat(requests).toIterable().as("the end of CL, and LC").hasSize(2);
    assertThat(read("35=W 55=CL 268=0")).isEmpty();
    assertThat(read("35=Y 262=MD9.3")).isEqualTo("BID 9 0 0, ASK 9 0 0");
    assertThat(alarms).containsExactly("the venue refuses market data for LC");
  }

  @Test
  void aSnapshotDoesNotRepeatTheTradeOfARefresh() {
    read(TOP);
    read("35=X 268=1 279=0 269=2 55=AAA 278=T1 270=10.5 271=1 273=00:00:00.250");
    assertThat(read(TOP.replace("268=2", "268=3") + " 269=2 270=10.5 271=1 273=00:00:00"))
        .isEmpty();
  }

  @Test
  void aFirstSnapshotOfATradeAloneShowsAnEmptyBook() {
    assertThat(read("35=W 55=AAA 268=1 269=2 270=5 271=7")).isEqualTo("BID 0 0 0, ASK 0 0 0");
  }

  @Test
  void soDoesALaterOneThatRepeatsTheLastTrade() {
    String trade = " 269=2 270=10.5 271=1 273=00:00:00.250";
    read(TOP.replace("268=2", "268=3") + trade);
    assertThat(read("35=W 55=AAA 268=1" + trade)).isEqualTo("BID 0 0 0, ASK 0 0 0");
    assertThat(read("35=W 55=AAA 268=1" + trade)).isEmpty();
  }

  @Test
  void aVenueThatBeginsWithRefreshesKeepsItsQuotesThroughItsFirstTrade() {
    read("35=X 268=1 279=0 269=1 55=AAA 270=11 271=1");
    assertThat(read("35=W 55=AAA 268=1 269=2 270=5 271=7")).isEqualTo("TRADE 0 5 7");
  }

  @ParameterizedTest
  @CsvSource({"270=10", "290=1"})
  void aLevelOfASnapshotCanBeDeletedUnderAnIdThatItNeverShowed(String address) {
    read("35=W 55=AAA 268=2 269=0 270=10 271=1 269=0 270=9 271=2");
    assertThat(read("35=X 268=1 279=2 269=0 278=B10 55=AAA " + address)).isEqualTo("BID 0 9 2");
  }

  @Test
  void aSnapshotThatMovesTheMarketUpShowsNoCrossedBook() {
    read(TOP);
    assertThat(read(TOP.replace("270=1", "270=2"))).isEqualTo("ASK 0 21 6, BID 0 20 5");
  }

  @Test
  void aChangeOfSizeNeitherWakesAQuoteNorEmptiesAnother() {
    read("35=W 55=AAA 268=2 269=0 270=10 271=5 278=b 269=1 270=11 271=6 276=B");
    assertThat(read("35=X 268=2 279=1 269=0 55=AAA 278=a 271=0 279=1 269=1 271=7"))
        .isEqualTo("BID 0 10 5, ASK 0 0 0");
  }

  @Test
  void ordersAtTheTopStillAddUpAfterOnlyOneWasLeft() {
    read("35=W 55=AAA 268=2 269=0 270=9 271=1 278=a 269=0 270=9 271=2 278=b");
    read("35=X 268=1 279=2 278=a");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 278=c 270=9 271=4")).isEqualTo("BID 0 9 6");
  }

  @Test
  void tradesThatComeAloneMayBeAlike() {
    String trade = " 269=2 270=10.5 271=1 273=00:00:00";
    read(TOP);
    read("35=W 55=AAA 268=1" + trade);
    assertThat(read(TOP.replace("268=2", "268=3") + trade)).isEmpty();
    assertThat(read("35=W 55=AAA 268=1" + trade)).isEqualTo("TRADE 0 10.5 1");
  }

  @Test
  void booksMayHaveDifferentFixedDepths() {
    String two = " 269=0 270=9 271=1 290=1 269=0 270=8 271=1 290=2";
    read("35=W 55=BBB 268=3" + two + " 269=0 270=7 271=1 290=3");
    read("35=W 55=AAA 268=2" + two);
    read("35=X 268=1 279=0 269=0 55=AAA 270=10 271=1 290=1");
    String fall = "35=X 268=2 279=2 269=0 55=AAA 290=1 279=0 269=0 271=1 290=2 270=";
    read(fall + 8);
    read(fall + 7);
    assertThat(read(fall + 6)).isEqualTo("BID 0 7 1");
  }

  @Test
  void aQuoteThatWasMadeLongAgoHoldsAsItIsSent() {
    read("35=X 268=1 279=0 269=1 55=AAA 270=11 271=1 273=23:59:55.500");
    assertThat(timesNs).containsExactly(FixValues.timestampNs(SENT));
  }

  @ParameterizedTest
  @CsvSource({"50", "49"})
  void aChangeBySideReplacesTheTopThoughAnotherSymbolShowsMore(String secondBid) {
    read("35=W 55=BBB 268=2 269=0 270=50 271=1 269=0 270=" + secondBid + " 271=1");
    read(TOP);
    assertThat(read("35=X 268=1 279=1 269=0 55=AAA 270=9 271=5")).isEqualTo("BID 0 9 5");
  }

  @Test
  void whatIsNeverUsedMayHoldAnything() {
    assertThat(
            read(
                "35=X 268=2 279=0 269=B 55=AAA 271=1.2E7 279=0 269=0 270=9 271=5 272=00000000 273=00:00:00.499"))
        .isEqualTo("BID 0 9 5");
  }

  @Test
  void aTickerThatIsListedAgainIsServedOnce() {
    data.requests().forEachRemaining(asked -> {});
    data.list(0, Instrument.named("AAA").with(Lineage.NONE.at(1).withDelisted(true)));
    data.list(0, Instrument.named("AAA").with(Lineage.NONE.at(2)));
    assertThat(data.requests())
        .toIterable()
        .map(
            asked ->
                new String(
                    asked.frame(FixVersion.FIX_4_4, "US", "VENUE", 1, 0),
                    StandardCharsets.US_ASCII))
        .satisfiesExactly(
            text -> assertThat(text).contains("262=MD0\001263=2"),
            text -> assertThat(text).contains("262=MD0.2\001263=1"));
    String trade = " 268=1 279=0 269=2 55=AAA 270=7 271=2";
    assertThat(read("35=X 262=MD0" + trade) + read("35=X 262=MD0.2" + trade))
        .isEqualTo("TRADE 0 7 2");

    read(TOP);
    assertThat(read("35=Y 262=MD0.2")).as("its end").isEqualTo("BID 0 0 0, ASK 0 0 0");
  }

  @Test
  void aRenamedSymbolIsServedOnce() {
    data.requests().forEachRemaining(asked -> {});
    data.list(0, Instrument.named("ZZZ").with(Lineage.NONE.at(1)));
    assertThat(data.requests())
        .toIterable()
        .map(
            asked ->
                new String(
                    asked.frame(FixVersion.FIX_4_4, "US", "VENUE", 1, 0),
                    StandardCharsets.US_ASCII))
        .satisfiesExactly(
            text -> assertThat(text).contains("262=MD0\001263=2", "55=AAA"),
            text -> assertThat(text).contains("262=MD0.1\001263=1", "55=ZZZ"));
    String trade = " 268=1 279=0 269=2 55=ZZZ 270=7 271=2";
    assertThat(read("35=X 262=MD0" + trade) + read("35=X 262=MD0.1" + trade))
        .isEqualTo("TRADE 0 7 2");
  }

  @Test
  void depthWithoutPositionsIsSeenAfterAnEmptySnapshot() {
    subscribe();
    read("35=W 55=AAA 268=0");
    read("35=X 268=1 279=0 269=0 55=AAA 270=10 271=1");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=9 271=1")).isEmpty();
    assertThat(subscribe()).singleElement().asString().contains("262=SNAP1 263=0 264=1");
    assertThat(read("35=W 262=SNAP1 55=AAA 268=2 269=0 270=10 271=1 269=0 270=9 271=1")).isEmpty();
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 270=10")).isEqualTo("BID 0 9 1");
  }

  @Test
  void aLevelThatFellOffIsGoneEvenBeforeTheVenuesFirstRefill() {
    read("35=W 55=AAA 268=2 269=0 270=10 271=1 290=1 269=0 270=9 271=2 290=2");
    read("35=X 268=1 279=0 269=0 55=AAA 270=11 271=3 290=1");
    read("35=X 268=1 279=2 269=0 55=AAA 290=1");
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 290=1")).isEqualTo("BID 0 0 0");
  }

  @Test
  void aDelistedSymbolIsNotAskedFor() {
    data.list(0, Instrument.named("AAA").with(Lineage.NONE.at(1).withDelisted(true)));
    assertThat(data.requests()).toIterable().hasSize(1);
  }

  @Test
  void aLevelThatWasOnlyPushedDownComesBackWithNoEmptyQuote() {
    String book = "55=AAA 268=2 269=0 270=10 271=1 290=1 269=0 270=9 271=2 290=2";
    subscribe();
    read("35=W " + book);
    read("35=X 268=2 279=0 269=0 55=AAA 270=11 271=3 290=1 279=0 269=0 270=12 271=3 290=1");
    assertThat(read("35=X 268=2 279=2 269=0 55=AAA 290=1 279=2 269=0 290=1")).isEmpty();
    subscribe();
    assertThat(read("35=W 262=SNAP1 " + book)).isEqualTo("BID 0 10 1");
  }

  @Test
  void aSnapshotThatIsAheadOfTheRefreshesSpoilsNoBookByPosition() {
    pushDownAndUncover();
    assertThat(
            read(
                "35=W 262=SNAP1 55=AAA 268=3 269=0 270=9 271=2 290=1 269=1 270=21 271=1 290=1 269=1 270=22 271=1 290=2"))
        .isEqualTo("BID 0 10 1");
    assertThat(read("35=X 268=2 279=2 269=0 55=AAA 290=1 279=2 269=1 290=1"))
        .isEqualTo("BID 0 9 2, ASK 0 21 1");
  }

  @Test
  void noLevelFallsOffAFullBookUnlessTheVenueShowsIt() {
    data.askForFullBooks();
    pushDownAndUncover();
    assertThat(read("35=Y 262=SNAP1")).isEqualTo("BID 0 10 1");
  }

  @Test
  void aRefusedSnapshotIsAskedForAgainLater() {
    pushDownAndUncover();
    read("35=Y 262=SNAP1");
    data.onTime(10_000_000_000L, 0, MarketData.TickSink.NOBODY);
    read("35=X 268=2 279=0 269=0 55=AAA 270=11 271=3 290=1 279=2 269=0 290=1");
    assertThat(subscribe()).hasSize(1);
  }

  @Test
  void aMarketMakersQuoteIsFoundAfterAThinSnapshot() {
    data.askForFullBooks();
    subscribe();
    read("35=W 55=AAA 268=1 269=0 270=10 271=1 282=A");
    read("35=X 268=1 279=0 269=0 55=AAA 270=8 271=2 282=B");
    assertThat(read("35=X 268=1 279=1 269=0 55=AAA 270=9 271=4 282=A")).isEqualTo("BID 0 9 4");
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 282=A")).isEqualTo("BID 0 8 2");
  }

  private void pushDownAndUncover() {
    subscribe();
    read(
        "35=W 55=AAA 268=5 269=0 270=10 271=1 290=1 269=0 270=9 271=2 290=2"
            + " 269=1 270=20 271=1 290=1 269=1 270=21 271=1 290=2 269=1 270=22 271=1 290=3");
    read("35=X 268=2 279=0 269=0 55=AAA 270=11 271=3 290=1 279=0 269=0 270=12 271=3 290=1");
    read("35=X 268=2 279=2 269=0 55=AAA 290=1 279=2 269=0 290=1");
    subscribe();
  }

  /** Regression for K206. */
  @ParameterizedTest
  @CsvSource({
    "35=Y 262=SNAP1",
    "35=W 262=SNAP1 55=AAA 268=2 269=0 270=10 271=5 269=1 270=11 271=6"
  })
  void depthIsSeenAtAVenueThatRefusesSnapshotsOrCutsThem(String answer) {
    doubtALowerBid();
    assertThat(read(answer)).isEqualTo("BID 0 0 0");
    assertThat(alarms).singleElement().asString().contains("AAA", "full_book");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=8 271=1")).isEmpty();
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 270=9")).isEqualTo("BID 0 10 5");
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 270=10")).isEqualTo("BID 0 8 1");
  }

  @Test
  void withNoSnapshotAMarketThatPassesAnOldQuoteShowsThatOnlyTheTopIsSent() {
    doubtALowerBid();
    read("35=Y 262=SNAP1");
    read("35=X 268=2 279=0 269=0 55=BBB 270=5 271=1 279=0 269=0 270=4 271=1");
    read("35=X 268=2 279=0 269=0 55=AAA 270=8 271=1 279=0 269=1 270=9 271=1");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=7 271=1")).isEmpty();
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=8 271=2"))
        .startsWith("BID 0 8 2, BID 1 4 1");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=6 271=1")).isEqualTo("BID 0 6 1");
    assertThat(alarms).hasSize(1);
  }

  @Test
  void aSnapshotOfTheBestLevelAloneDoesNotProveThatNoneLiesBehindIt() {
    doubtALowerBid();
    read("35=X 268=1 279=0 269=0 55=AAA 270=10.5 271=1");
    assertThat(read("35=W 262=SNAP1 55=AAA 268=2 269=0 270=10.5 271=1 269=1 270=11 271=6"))
        .endsWith("BID 0 10.5 1");
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=8 271=1")).isEmpty();
  }

  private void doubtALowerBid() {
    subscribe();
    read(TOP);
    read("35=X 268=1 279=0 269=0 55=AAA 270=9 271=1");
    subscribe();
  }

  /** Regression for OS2. */
  @ParameterizedTest
  @CsvSource({"55=AAA 65=WS", "55=AAA/WS", "55=AAA", "55=[N/A]"})
  void theRequestsIdDecidesWhoseQuotesAVenuesOwnSpellingHas(String name) {
    data.list(2, Instrument.named("AAA.WS"));
    subscribe();
    read(TOP.replace("55=AAA", "262=MD0 55=" + (name.contains("[") ? "[N/A]" : "AAA")));
    assertThat(read("35=W 262=MD2 " + name + " 268=1 269=0 270=2 271=1"))
        .isEqualTo("BID 2 2 1, ASK 2 0 0");
    assertThat(read("35=X 262=MD2 268=1 279=1 269=0 " + name + " 270=3 271=1"))
        .isEqualTo("BID 2 3 1");
    assertThat(read("35=X 262=MD0 268=1 279=1 269=0 55=AAA 270=9 271=1")).isEqualTo("BID 0 9 1");
    assertThat(alarms).isEmpty();

    boolean shared = name.equals("55=AAA") || name.contains("[");
    assertThat(read("35=X 268=1 279=1 269=0 " + name + " 270=4 271=1"))
        .isEqualTo(shared ? "" : "BID 2 4 1");
    assertThat(alarms).hasSize(shared ? 1 : 0);
  }

  @Test
  void oneRequestsIdMayHeadOtherSymbolsButNoStrangerTakesItsPlace() {
    read(TOP.replace("35=W", "35=W 262=MD0"));
    String trades =
        "35=X 262=MD0 268=2 279=0 269=2 55=BBB 270=7 271=2 279=0 269=2 55=AAA 65=WS 270=1 271=1";
    assertThat(read(trades) + read(trades)).isEqualTo("TRADE 1 7 2".repeat(2));
    assertThat(alarms)
        .singleElement()
        .asString()
        .contains("AAA with the suffix WS under the request for AAA");
  }

  /** Regression for OS8. */
  @ParameterizedTest
  @CsvSource({
    "277=M, 0",
    "277=I, 0",
    "277=B, 0",
    "277=Z~AK, 0",
    "828=6, 0",
    "277=Z, 1",
    "277=AQ, 1",
    "828=0, 1"
  })
  void onlyATradeThatWasJustMadeInTheMarketIsATick(String mark, int ticks) {
    String trade = " 269=2 270=90 271=1 273=00:00:00.250 ";
    read(TOP);
    assertThat(read("35=X 268=1 279=0 55=AAA" + trade + mark))
        .isEqualTo("TRADE 0 90 1".repeat(ticks));
    assertThat(read(TOP.replace("268=2", "268=3") + trade.stripTrailing())).isEmpty();
    assertThat(read("35=W 55=AAA 268=1" + trade.replace("90", "80") + mark))
        .isEqualTo("TRADE 0 80 1".repeat(ticks));
  }

  @Test
  void aChangeOfTheLastTradeIsANewOneUnlessItNamesATrade() {
    assertThat(read("35=X 268=1 279=1 269=2 55=AAA 270=7 271=2")).isEqualTo("TRADE 0 7 2");
    assertThat(read("35=X 268=1 279=1 269=2 55=AAA 271=3")).isEqualTo("TRADE 0 7 3");
    assertThat(alarms).isEmpty();
    assertThat(read("35=X 268=1 279=1 269=2 55=AAA 278=T1 270=6 271=3")).isEmpty();
    assertThat(alarms).singleElement().asString().contains("T1 of AAA");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          268=2 279=1 269=0 270=20 279=1 269=1 270=21|ASK 0 21 6, BID 0 20 5
          268=2 279=1 269=0 270=11 279=1 269=1 270=12|ASK 0 12 6, BID 0 11 5
          268=2 279=1 269=1 270=6 279=1 269=0 270=5|BID 0 5 5, ASK 0 6 6
          268=4 279=2 269=0 279=2 269=1 279=0 269=0 270=20 271=1 279=0 269=1 270=21 271=1|ASK 0 21 1, BID 0 20 1
          268=2 279=1 269=0 270=20 279=2 269=1|ASK 0 0 0, BID 0 20 5
          268=1 279=1 269=0 270=20|BID 0 20 5
          """)
  void aRefreshShowsACrossedBookOnlyIfItLeavesOne(String entries, String ticks) {
    read(TOP);
    assertThat(read("35=X 55=AAA " + entries)).isEqualTo(ticks);
  }

  @Test
  void fullBooksAreAskedForAndReadAsSuch() {
    data.askForFullBooks();
    assertThat(subscribe()).hasSize(2).allMatch(request -> request.contains("263=1 264=0"));
    read(TOP);
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=9 271=1")).isEmpty();
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA 270=10")).isEqualTo("BID 0 9 1");
  }

  @ParameterizedTest
  @CsvSource({"275", "282"})
  void aMarketMakersQuoteReplacesItsLast(int tag) {
    read("35=W 55=AAA 268=2 269=0 270=10 271=1 %d=A 269=0 270=9 271=2 %d=B".formatted(tag, tag));
    assertThat(read("35=X 268=1 279=0 269=0 55=AAA 270=9 271=4 " + tag + "=A"))
        .isEqualTo("BID 0 9 6");
    assertThat(read("35=X 268=1 279=2 269=0 55=AAA " + tag + "=B")).isEqualTo("BID 0 9 4");
  }

  @ParameterizedTest
  @CsvSource({"268=1, BID 0 0 0", "268=2 269=0 270=10 271=5, ''"})
  void aSnapshotSaysWhetherATradeAloneLeftAQuote(String answer, String ticks) {
    subscribe();
    read("35=W 55=AAA 268=1 269=0 270=10 271=5");
    assertThat(read("35=W 55=AAA 268=1 269=2 270=10 271=5")).isEqualTo("TRADE 0 10 5");
    subscribe();
    assertThat(read("35=W 262=SNAP1 55=AAA " + answer + " 269=2 270=10 271=5")).isEqualTo(ticks);
    read("35=W 55=AAA 268=1 269=2 270=10 271=6");
    assertThat(subscribe()).isEmpty();
  }

  @Test
  void aDelistedSymbolsQuotesAreNotToldAgain() {
    read(TOP);
    read(TOP.replace("AAA", "BBB"));
    data.list(0, Instrument.named("AAA").with(Lineage.NONE.at(1).withDelisted(true)));
    List<Integer> told = new ArrayList<>();
    data.retell(0, (timeNs, kind, symbol, price, size) -> told.add(symbol));
    assertThat(told).containsExactly(1, 1);
  }

  /** Takes the requests that are due. */
  private List<String> subscribe() {
    List<String> requests = new ArrayList<>();
    data.requests()
        .forEachRemaining(
            one ->
                requests.add(
                    new String(
                            one.frame(FixVersion.FIX_4_4, "US", "VENUE", 1, 0),
                            StandardCharsets.US_ASCII)
                        .replace('\1', ' ')));
    return requests;
  }

  /** A tilde stands for a space within a value. */
  private String read(String fields) {
    FIXMessage message = new FIXMessage(64, 64);
    for (String field : List.of(("52=" + SENT + " " + fields).split(" "))) {
      String[] parts = field.split("=", 2);
      message.addField(Integer.parseInt(parts[0])).setString(parts[1].replace('~', ' '));
    }
    List<String> ticks = new ArrayList<>();
    data.decode(
        message,
        (timeNs, kind, symbol, price, size) -> {
          timesNs.add(timeNs);
          ticks.add(
              kind
                  + " "
                  + symbol
                  + " "
                  + FixValues.priceText(price, symbol == 9 ? FINE : Pricing.USUAL)
                  + " "
                  + size);
        });
    return String.join(", ", ticks);
  }

  @Test
  void entryWithNoSymbolFollowsAChangeThatOnlyAnIdPlaced() {
    read("35=W 55=BBB 268=1 269=0 270=10 271=1 278=a");
    assertThat(
            read(
                "35=X 268=3 279=0 269=2 55=AAA 270=7 271=2 279=1 278=a 270=10 271=3 279=0 269=2 270=10 271=4"))
        .isEqualTo("TRADE 0 7 2, BID 1 10 3, TRADE 1 10 4");
  }

  @Test
  void newEntryThatRefersToAnotherTakesOnlyItsInstrument() {
    read("35=W 55=BBB 268=2 269=0 270=10 271=1 278=a 269=0 270=9 271=2 278=b");
    assertThat(read("35=X 262=MD1 268=1 279=0 269=0 278=c 280=a 270=8 271=3")).isEmpty();
    assertThat(read("35=X 268=1 279=0 269=1 278=d 280=a 270=11 271=4")).isEqualTo("ASK 1 11 4");
  }
}
