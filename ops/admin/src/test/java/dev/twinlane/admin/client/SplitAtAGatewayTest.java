package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.SymbolTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A desk can die between any two of its requests. */
class SplitAtAGatewayTest extends ScriptedNodes {
  @Override
  List<FixSettings> venues() {
    return GatewayStatuses.VENUES;
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "6, 1"})
  void allListingsGoInOneRequestOnceTheGatewayCanTakeThat(int version, int requests)
      throws Exception {
    List<GatewayControl.Relist> asked = new CopyOnWriteArrayList<>();
    serve(
        config.topology().gatewayEndpoint(Site.NORTH),
        GatewayControl.SERVICE,
        GatewayControl.CODEC,
        request -> {
          if (request instanceof GatewayControl.Relist change) {
            asked.add(change);
          }
          return GatewayStatuses.of(version, 0, 0);
        });
    Instrument first = Instrument.named("AAA").with(Lineage.NONE.at(1));
    Instrument second = Instrument.named("AAA@b").with(Lineage.NONE.at(2));
    SymbolTable changes = new SymbolTable(Map.of(0, first, 9, second));

    config.gateway().orElseThrow().relist(changes, operator::ask, PATIENCE);

    assertThat(asked).hasSize(requests);
    assertThat(
            asked.stream()
                .map(one -> new SymbolTable(one.others()).plus(one.symbol(), one.instrument()))
                .reduce(SymbolTable::plus))
        .contains(changes);
  }
}
