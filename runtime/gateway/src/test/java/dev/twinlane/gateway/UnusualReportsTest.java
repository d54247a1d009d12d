package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A legal message is booked, or an alarm names it. It stops no login. */
class UnusualReportsTest extends ScriptedOrder {
  private static final String FIRST = "37=V1|17=E1|150=F|39=1|32=30|31=99|14=30|151=70|";

  @BeforeEach
  void theOrderRests() {
    accept();
  }

  private Stream<String> alarms() {
    return Stream.of(Site.values()).flatMap(site -> rig.node(site).alarms().stream());
  }

  private Report lastReport() {
    return rig.lane.reports.get(rig.lane.reports.size() - 1);
  }

  @ParameterizedTest
  @CsvSource({
    "55=AAA|65=WS|, false",
    "55=AAA|65=WS|, true",
    "55=AAA/WS|, false",
    "55=AAA/WS|, true",
    "55=AAA|65=+|, false",
    "55=[N/A]|48=US01|22=4|, false",
    "48=US01|22=4|, false"
  })
  void aFillIsPricedByItsOrdersSymbolHoweverThatIsWritten(String symbol, boolean forgotten) {
    Pricing fine = new Pricing(1, 6, false);
    rig.command(
        new GatewayControl.Relist(2, new Instrument("AAA.WS", 1, 1, fine, Lineage.NONE.at(1))));
    Order warrant = rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES);
    warrant.symbol = 2;
    rig.world.runFor(50 * MS);
    String order = "11=" + FakeLane.text(warrant) + "|54=" + last().get(54) + "|";
    rig.send(login, "8", order + "55=AAA.WS|150=0|39=0|14=0|151=100|");
    if (forgotten) {
      rig.send(login, "8", order + "55=AAA.WS|150=4|39=4|14=0|151=0|");
      forgetEndedOrders();
    }
    rig.send(login, "8", order + symbol + "17=E1|150=F|39=2|32=100|31=99|14=100|151=0|");
    assertThatTheLoginsGoOn();
    assertThat(lastReport().fillPrice).isEqualTo(99_000_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"55=[N/A]|48=US01|54=1|", "55=AAA|54=3|", "55=AAA|54=7|", "55=AAA|54=8|"})
  void aFillMayNameNoSymbolOrAnotherKindOfItsSide(String terms) {
    rig.send(login, "8", FIRST + "11=" + id + "|" + terms);
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
  }

  private void bustInATradeReport(String fill) {
    rig.send(
        login,
        "AE",
        about(id, "571=T2|487=1|856=6|150=H|17=" + fill + "|32=30|31=99|552=1|37=V1|"));
  }

  @Test
  void aBustInATradeReportCountsOnceAndALaterReportSaysWhatRests() {
    report(FIRST);
    bustInATradeReport("E1");
    assertThat(story).endsWith("BUSTED 30, leaves 70");
    report("17=B1|19=E1|150=H|39=0|14=0|151=100|");
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("BUSTED 30, leaves 70", "RESTATED NEW, leaves 100");
  }

  @Test
  void oneThatFitsNoFillRaisesAnAlarm() {
    report(FIRST);
    bustInATradeReport("T9");
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("\"T9\""));
  }

  @Test
  void anUnreadTypeIsNamedOnceUnlessItMayChangeATrade() {
    for (int copy = 0; copy < 3; copy++) {
      rig.send(login, "B", "148=News|");
      rig.send(login, "AE", "571=T1|487=0|150=F|");
      rig.send(login, "UCC", about(id, "150=G|"));
    }
    assertThat(alarms().filter(alarm -> alarm.contains("passes over")))
        .map(alarm -> alarm.replaceAll(".* of type (\\w+).*", "$1"))
        .containsExactly("AE", "UCC", "UCC", "UCC");
  }

  @Test
  void aBrokersReplaceMayComeFirstAsAPossibleResend() {
    String first = "97=Y|17=R1|150=5|39=0|14=0|151=500|";
    report(first);
    report("17=R2|150=5|39=0|14=0|151=60|");
    report(first);
    assertThat(story)
        .containsExactly(
            "ACCEPTED NEW, leaves 100", "RESTATED NEW, leaves 500", "RESTATED NEW, leaves 60");
  }

  @Test
  void aResentAnswerToOurOwnReplaceUndoesNoLaterChange() {
    String replace = rig.place(Order.Kind.REPLACE, id, 80);
    String answer = "17=R1|150=5|39=0|14=0|151=80|";
    report(replace, answer);
    report(replace, "17=R2|150=D|39=0|14=0|151=60|");
    report(replace, "97=Y|" + answer);
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 80", "RESTATED NEW, leaves 60");
  }

  @Test
  void aRestatementMayGiveTheOrderAnIdOfTheBrokers() {
    String terms = "11=DESK-7|55=AAA|54=1|";
    rig.send(login, "8", terms + "41=" + id + "|17=R1|150=D|39=0|14=0|151=100|");
    rig.send(login, "8", terms + FIRST);
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
    rig.place(Order.Kind.CANCEL, id, 0);
    assertThat(last().get(41)).isEqualTo("DESK-7");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 50})
  void afterABustWithNoTotalTheVenueMayOrMayNotCountItsFill(int total) {
    report(FIRST);
    report("17=B1|19=E1|150=H|");
    report("17=E2|150=F|39=1|32=20|31=99|151=50|14=" + total + "|");
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(20);

    report("17=E4|150=F|39=1|32=10|31=99|151=10|14=" + (total + 40) + "|");
    awaitStop("a fill is missing");
  }

  @Test
  void aUnitThatFillsInPartsIsBookedOnceItIsWhole() {
    report("17=E1|150=F|39=1|32=0.5|31=99|14=0.5|151=99.5|");
    report("17=E2|150=F|39=1|32=10.25|31=99|14=10.75|151=89.25|");
    assertThat(story).endsWith("FILL 10, leaves 90");
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("10.75 of " + id));
    report("17=E3|150=F|39=2|32=89.25|31=99|14=100|151=0|");
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(100);
  }

  @Test
  void aFractionThatStaysStopsTheLoginAndOneRestartIsEnough() {
    report("17=E1|150=F|39=1|32=0.5|31=99|14=0.5|151=99.5|");
    report("150=4|39=4|14=0.5|151=0|");
    awaitStop("a fraction of a unit");
    rig.command(new GatewayControl.Restart(login, 0, 0));
    assertThatTheLoginsGoOn();
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "11=ID|442=2|55=BBB|54=2|17=L1|150=F|32=5|31=70|14=5|",
        "11=ID|442=2|55=BBB|54=2|17=L1|150=F|32=10|31=70|14=5|151=0|",
        "11=ID|442=2|55=UNLISTED|54=2|17=L1|150=F|32=-5|31=70|",
        "11=BY-HAND|55=OTHER|54=1|150=I|39=0|14=0|151=0.5|",
        "11=BY-HAND|55=OTHER|54=1|150=5|39=0|"
      })
  void whatTheBooksPassOverNeedNotBeReadable(String report) {
    rig.send(login, "8", report.replace("=ID|", "=" + id + "|"));
    report(FIRST);
    assertThatTheLoginsGoOn();
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 30, leaves 70");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 50_000})
  void aLongListOfSymbolsHoldsUpNoFill(int count) {
    rig.send(login, "y", "320=NONE|146=" + count + "|" + group(count, "55=S%d|167=CS|15=USD|"));
    report(FIRST);
    assertThatTheLoginsGoOn();
    assertThat(filled(id)).isEqualTo(30);
    assertThat(rig.session(login).heard("A")).hasSize(1);
  }

  @Test
  void aFillMayHaveHundredsOfParties() {
    report("453=300|" + group(300, "448=P%d|447=D|452=17|") + FIRST);
    assertThat(List.of(filled(id), lastReport().leavesQuantity)).containsExactly(30L, 70L);
  }

  private static String group(int count, String entry) {
    return IntStream.range(0, count).mapToObj(entry::formatted).collect(Collectors.joining());
  }
}
