package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.SymbolTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A row has the ticker and the multiplier of its own time. */
class LoggedSymbolsTest {
  private static final Instrument SHARE = new Instrument("FB", 100, 1);
  private static final Instrument CHANGED =
      new Instrument("FB", 100, 1, new Pricing(50, 4, false), Lineage.NONE.at(1)).renamed("META");

  private final LoggedSymbols symbols =
      new LoggedSymbols(SymbolNames.of(List.of("FB")).with(SymbolTable.EMPTY.plus(0, CHANGED)));

  @Test
  void aLaneThatHasLoggedNoChangeKeepsTheOldTerms() {
    symbols.add(5, deployment(SHARE));

    assertThat(symbols.at(9).apply(0)).isEqualTo("FB");
    assertThat(symbols.at(9).pricing(0)).isEqualTo(Pricing.USUAL);
  }

  @Test
  void theFirstChangeHoldsOnlyFromItsPosition() {
    symbols.add(5, deployment(SHARE));
    symbols.add(10, deployment(CHANGED));

    assertThat(symbols.at(9).pricing(0)).isEqualTo(Pricing.USUAL);
    assertThat(symbols.at(11).pricing(0)).isEqualTo(CHANGED.pricing());
  }

  @Test
  void aMultiplierThatIsTakenOutOfTheSettingsEndsWithThatChange() {
    symbols.add(5, deployment(new Instrument("FB", 100, 1, CHANGED.pricing(), Lineage.NONE)));
    symbols.add(10, deployment(SHARE));

    assertThat(symbols.at(9).pricing(0)).isEqualTo(CHANGED.pricing());
    assertThat(symbols.at(11).pricing(0)).isEqualTo(Pricing.USUAL);
  }

  private static Deployment deployment(Instrument terms) {
    return new Deployment(
            0,
            "one",
            0,
            Site.NORTH,
            1,
            "",
            "",
            Map.of(),
            new int[] {0},
            0,
            Deployment.Limits.DEFAULTS)
        .with(draft -> draft.describeSymbols(any -> Optional.of(terms)));
  }
}
