package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelistTest {
  private final Rig rig = Rig.scripted("A");

  @Test
  void severalSymbolsChangeTogetherOrNotAtAll() {
    Instrument first = Instrument.named("CCC").with(Lineage.NONE.at(1));
    Instrument second = Instrument.named("DDD").with(Lineage.NONE.at(2));
    Instrument late = second.with(second.lineage().with(new Lineage.Split(0, 2, 1)));

    assertThat(rig.command(new GatewayControl.Relist(2, first, Map.of(3, late))))
        .isEqualTo(new GatewayControl.Refused("the market has opened meanwhile", false));
    assertThat(symbols()).isEmpty();

    for (int copy = 0; copy < 2; copy++) {
      assertThat(rig.command(new GatewayControl.Relist(2, first, Map.of(3, second))))
          .isInstanceOf(GatewayControl.Status.class);
      assertThat(symbols()).isEqualTo(Map.of(2, first, 3, second));
    }
  }

  private Map<Integer, Instrument> symbols() {
    var answer = (GatewayControl.Symbols) rig.command(new GatewayControl.GetSymbols(0));
    return answer.news().changes().instruments();
  }
}
