package dev.twinlane.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerFileTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "symbol,quantity\nAAPL,1200\nTOTAL,-300",
        "\ufeffStatement\r\n\r\nAccount,Ticker,Qty.\r\nA,AAPL,\"1,200\"\r\nA,TOTAL,(300)\r\nTotal,,900\r\n",
        "Instrument;Long/Short;Shares\nAAPL;Long;1 200,00\nInstrument;Long/Short;Shares\nTOTAL;Short;300\nGrand Total;;900\nPrinted today"
      })
  void readsStatementsAsPeopleSaveThem(String text) {
    assertThat(read(text))
        .map(row -> row.symbol() + " " + row.quantity().toPlainString())
        .containsExactly("AAPL 1200", "TOTAL -300");
  }

  @Test
  void refusesWhatCouldBeReadWrongly() {
    assertThatThrownBy(() -> read("symbol;qty\nA;1.200"))
        .hasMessageContainingAll("f:2", "could be");
    assertThatThrownBy(() -> read("symbol,qty\n,5")).hasMessageContaining("no symbol");
    assertThatThrownBy(() -> read("symbol,qty\nA,")).hasMessageContaining("must be a number");
    assertThatThrownBy(() -> read("symbol,qty\nA")).hasMessageContaining("number of cells");
    assertThatThrownBy(() -> read("symbol,qty,side\nA,-5,long")).hasMessageContaining("the side");
    assertThatThrownBy(() -> read("symbol,qty,shares\nA,5,6")).hasMessageContaining("once each");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Position", "Long/Short Indicator", "Position Side", "Buy/Sell", "B/S"})
  void aColumnOfSidesGoesByManyNames(String heading) {
    assertThat(held("Symbol," + heading + ",Quantity\nA,Short,300\nB,Long,5"))
        .containsExactly("A -300", "B 5");
  }

  @Test
  void whatElseSeemsToCallAPositionShortIsRefused() {
    assertThatThrownBy(() -> read("symbol,qty,Type\nB,1,Cash\nA,5,Short"))
        .hasMessageContainingAll("f:3", "'type'");
    assertThatThrownBy(() -> read("symbol,qty,Code\nA,5,S\nB,1,L"))
        .hasMessageContainingAll("f:2", "'code'");
    assertThatThrownBy(() -> read("symbol,qty,Short?\nA,5,Y")).hasMessageContaining("'short'");
    assertThatThrownBy(() -> read("Short positions\nsymbol,qty\nA,5"))
        .hasMessageContaining("a title");
    assertThatThrownBy(() -> read("symbol,qty\nB,1\nShort positions\nA,5"))
        .hasMessageContaining("f:4");
    assertThat(held("symbol,qty,Class\nS,5,S\nB,1,F")).containsExactly("S 5", "B 1");
    assertThat(held("Short positions\nsymbol,qty\nA,-5\nLong positions\nB,1"))
        .containsExactly("A -5", "B 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "symbol,qty\nA,100\nA\u00a0,200\u00a0\nA Total,300\nGrand Total,300",
        "level,symbol,qty\nSummary,A,300\nLot,A,100\nLot,A,200",
        "account,symbol,qty\nX,A,100\nY,A,200\nTotal,A,300\nX Total,,100",
        "symbol,qty,note\nA,300,\"by phone,\nin two parts\""
      })
  void sharesCountOnce(String text) {
    assertThat(held(text)).containsExactly("A 300");
  }

  @Test
  void theRowsOfTwoDaysAreNotAddedUp() {
    assertThatThrownBy(() -> read("Report Date,symbol,qty\n2031-03-13,A,100\n2031-03-14,A,100"))
        .hasMessageContainingAll("f:3", "2031-03-13 and 2031-03-14");
    assertThat(held("date,symbol,qty,Open Date\n3/14,A,100,3/1\n3/14,A,200,3/2"))
        .containsExactly("A 300");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Equity Short", "SHORT STOCK", "Equities - Short", "Margin (Short)"})
  void aKindThatCallsAPositiveQuantityShortIsRefusedThoughOtherRowsHaveSigns(String kind) {
    assertThatThrownBy(() -> read("symbol,qty,type\nB,-1,Cash\nA,5," + kind))
        .hasMessageContainingAll("f:3", "may mean a short");
    assertThat(held("symbol,qty,name\nA,-5," + kind + "\nB,1,Short-Term Bond\nC,2,Funds Short S&P"))
        .containsExactly("A -5", "B 1", "C 2");
  }

  @Test
  void aSignMayHaveAColumnOfItsOwn() {
    assertThat(held("Symbol,Sign,Quantity\nA,-,300\nB,+,1\nC,,2"))
        .containsExactly("A -300", "B 1", "C 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Dr/Cr:CR", "+/-:-", "Market Value:-30.5", "Mkt Val:($30)", "Value (USD):30-"})
  void anotherMarkOfAShortIsRefusedUnlessTheFileHasSigns(String column) {
    String text = "symbol,qty,%s\nA,5,%s".formatted((Object[]) column.split(":"));
    assertThatThrownBy(() -> read(text)).hasMessageContainingAll("f:2", "may mean a short");
    assertThat(held(text + "\nB,-1,")).containsExactly("A 5", "B -1");
    assertThat(held("symbol,qty,value,Dr/Cr,note\nA,5,-,DR,-")).containsExactly("A 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Short Positions\nAccount: Acme Long/Short Fund\nSymbol,Quantity\nA,300",
        "Symbol,Quantity\nA,300\nTotal Short Positions,300",
        "Securities Sold, Not Yet Purchased\nSymbol,Quantity\nA,300",
        "Symbol,Quantity,Position\nA,300,-300"
      })
  void shortsThatOnlyTheirSurroundingsShowAreRefused(String text) {
    assertThatThrownBy(() -> read(text)).hasMessageContaining("write shorts as negative");
  }

  @Test
  void aFundWithNoShortsIsRead() {
    assertThat(held("Acme Long/Short Fund\nsymbol,qty\nA,3\nTotal Long,3\nTotal Short,"))
        .containsExactly("A 3");
    assertThat(held("symbol,qty\nA,3\nTotal Short,0")).containsExactly("A 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"B,\"2,5\"\nA,1.000", "A,1.000\nB,\"2,5\""})
  void oneDecimalCommaPutsTheOtherNumbersInDoubt(String rows) {
    assertThatThrownBy(() -> read("symbol,qty\n" + rows))
        .hasMessageContaining("1.000 could be 1 or 1000");
  }

  @Test
  void aSummaryStandsOnlyForItsOwnAccount() {
    assertThat(held("account,level,symbol,qty\nX,Summary,A,100\nY,Lot,A,100"))
        .containsExactly("A 200");
    assertThat(held("account,level,symbol,qty\nX,Summary,A,3\nX,Lot,A,3\nY,Lot,A,4\nAll,Total,A,7"))
        .containsExactly("A 7");
  }

  @Test
  void aFileWithSignsIsNotDoubtedForItsTitleOrItsGrossShorts() {
    assertThat(held("Positions (- = short)\nsymbol,long,short,net\nA,150,50,100\nB,0,5,-5"))
        .containsExactly("A 100", "B -5");
  }

  @Test
  void oneOtherWordDoesNotHideAColumnOfSides() {
    assertThatThrownBy(() -> read("symbol,qty,type\nA,5,S\nB,1,L\nUSD,9,CASH"))
        .hasMessageContainingAll("f:2", "may mean a short");
  }

  @Test
  void rowsThatDoNotAddUpOrLieInsideACellAreRefused() {
    assertThatThrownBy(() -> read("level,symbol,qty\nSummary,A,300\nLot,A,100"))
        .hasMessageContaining("other rows make 100");
    assertThatThrownBy(() -> read("symbol|qty|note\nA|1|\"\nB|2|x\nC|3|\""))
        .hasMessageContaining("hold other rows");
  }

  @Test
  void whatWouldFillTheMemoryIsRefused() {
    assertThatThrownBy(() -> read("symbol,qty\nA,1" + ",".repeat(1 << 20)))
        .hasMessageContaining("characters");
    String many =
        IntStream.range(0, 1001).mapToObj(i -> "A" + i + ",1\n").collect(Collectors.joining());
    assertThatThrownBy(() -> read("symbol,qty\n" + many))
        .hasMessageContaining("over 1000 positions");
  }

  private static List<String> held(String text) {
    return read(text).stream()
        .map(row -> row.symbol() + " " + row.quantity().toPlainString())
        .toList();
  }

  private static List<BrokerFile.Position> read(String text) {
    return BrokerFile.read(
        "f",
        text.getBytes(StandardCharsets.UTF_8),
        name -> Optional.of(name).filter("TOTAL"::equals),
        1000);
  }
}
