package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InstrumentsTest {
  private static Deployment of(int symbols) {
    int[] numbers = IntStream.range(0, symbols).toArray();
    return new Deployment(
        0, "s", 0, Site.NORTH, 1, "", "", Map.of(), numbers, 0, Deployment.Limits.DEFAULTS);
  }

  @Test
  void anyListComesBackFromADeploymentsBytes() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<Instrument> all =
          IntStream.range(0, 1 + random.nextInt(30))
              .mapToObj(
                  i ->
                      new Instrument(
                          " ,\u00e9\u2028".charAt(random.nextInt(4)) + "" + i,
                          1L + random.nextInt(2),
                          1L + random.nextInt(2)))
              .toList();
      Deployment described =
          of(all.size())
              .with(draft -> draft.describeSymbols(symbol -> Optional.of(all.get(symbol))));

      assertThat(Deployment.fromBytes(described.toBytes()).instruments().unpack()).isEqualTo(all);
    }
  }

  @Test
  void aSymbolThatIsAddedWithoutANameGoesByItsNumber() {
    Deployment named =
        of(1).with(draft -> draft.describeSymbols(symbol -> Optional.of(Instrument.named("A"))));

    assertThat(named.with(draft -> draft.subscribe(7)).instruments().unpack())
        .extracting(Instrument::name)
        .containsExactly("A", "7");
  }

  /** Replicas hash these bytes, so those of a deployment in an older log must not change. */
  @Test
  void onlyADeploymentWithASeriesIsWrittenInVersion3() {
    Deployment named =
        of(1).with(draft -> draft.describeSymbols(symbol -> Optional.of(Instrument.named("A"))));
    byte[] drawn = named.withSeries(77).toBytes();

    assertThat(Deployment.fromBytes(drawn).series()).isEqualTo(77);
    drawn[1] = 2;
    assertThat(named.toBytes()).isEqualTo(Arrays.copyOf(drawn, drawn.length - Integer.BYTES));
  }

  @Test
  void namesAndSizesMustMatch() {
    assertThatThrownBy(
            () -> new Instruments("A\nB", List.of(Instruments.Run.of(1, Instrument.named("A")))))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> Instrument.named("A\nB")).isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> new Instrument("A", 0, 1)).hasMessageContaining("tick size");
  }

  @Test
  void pricesAreStoredExactlyOrRefused() {
    Pricing spread = new Pricing(1000, 8, true);
    for (String price : List.of("-37.63000000", "0.00000000", "110.00390625")) {
      long stored = spread.store(new BigDecimal(price));
      assertThat(stored).isBetween(1L, Ticks.MAX_PRICE);
      assertThat(spread.decimal(stored).toPlainString()).isEqualTo(price);
    }
    for (String price : List.of("-1000", "10000", "0.000000001", "1e999999999", "1e-999999999")) {
      assertThatThrownBy(() -> spread.store(new BigDecimal(price)))
          .hasMessageContaining("above -1000");
    }
  }

  @Test
  void aTableTakesOnlyTheNextChangeAndNoSplitOfAnotherNight() {
    Instrument first = Instrument.named("A").with(Lineage.NONE.at(1));
    SymbolTable table = SymbolTable.EMPTY.plus(7, first);
    assertThat(table.refusal(7, first, 3)).isEmpty();
    assertThat(table.refusal(7, first.called("B"), 3)).contains("meanwhile");
    Instrument split = first.with(first.lineage().at(2).with(new Lineage.Split(3, 2, 1)));
    assertThat(table.refusal(7, split, 3)).isEmpty();
    assertThat(table.refusal(7, split, SymbolTable.MARKET_OPEN)).contains("has opened");
    assertThat(table.plus(7, split).plus(7, first).instruments()).containsEntry(7, split);
  }
}
