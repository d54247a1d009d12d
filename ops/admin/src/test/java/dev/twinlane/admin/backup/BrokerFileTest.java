package dev.twinlane.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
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

  private static List<BrokerFile.Position> read(String text) {
    return BrokerFile.read("f", text.getBytes(StandardCharsets.UTF_8), "TOTAL"::equals);
  }
}
