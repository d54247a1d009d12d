package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.SymbolTable;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SpecTest {
  @Test
  void aRestoredStrategyKeepsItsTickSizeButTakesTheMarketsMultiplier() {
    Instrument old = new Instrument("ES", 100, 1);
    Instrument listed = new Instrument("ES", 25, 1, new Pricing(50, 4, false), Lineage.NONE.at(1));
    Deployment saved =
        new Deployment(
                0,
                "fut",
                0,
                Site.NORTH,
                1,
                "ab".repeat(32),
                "F",
                Map.of(),
                new int[] {0},
                1 << 20,
                Deployment.Limits.DEFAULTS)
            .with(draft -> draft.describeSymbols(symbol -> Optional.of(old)));
    SymbolNames market = new SymbolNames(null).with(SymbolTable.EMPTY.plus(0, listed));

    Deployment restored =
        Spec.restoring(saved, Map.of(), number -> number).start(0, 0, Site.NORTH, 1, market);

    assertThat(restored.instrumentsBySymbol())
        .containsEntry(0, new Instrument("ES", 100, 1, listed.pricing(), listed.lineage()));
  }
}
