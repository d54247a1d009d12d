package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataRefusalTest {
  @ParameterizedTest
  @CsvSource({"j, 379, 262", "3, 45, 34"})
  void anyRefusalOfAListedSymbolLeavesTheOthersTheirData(String type, int tag, int refersTo) {
    Rig rig = Rig.scripted("A");
    rig.command(new GatewayControl.Relist(2, Instrument.named("TYPO").with(Lineage.NONE.at(1))));
    rig.await(() -> rig.session("DATA1").heard("V").size() == 3);
    rig.send("DATA1", type, tag + "=" + rig.session("DATA1").heard("V").get(2).get(refersTo) + "|");
    assertThat(rig.login("DATA1").stage()).isEqualTo(GatewayControl.LoginStage.OPEN);
    assertThat(rig.world.nodes().stream().flatMap(node -> node.alarms().stream()))
        .anyMatch(alarm -> alarm.contains("TYPO"));
  }

  @ParameterizedTest
  @CsvSource({"Y, 262, 262", "j, 379, 262", "3, 45, 34"})
  void aRefusedSymbolOfTheSettingsCostsTheOthersNothingAndIsAskedForAgain(
      String type, int tag, int refersTo) {
    Rig rig = Rig.scripted("A");
    rig.await(() -> rig.session("DATA1").heard("V").size() == 2);
    var request = rig.session("DATA1").heard("V").get(1);
    rig.send("DATA1", type, tag + "=" + request.get(refersTo) + "|");
    assertThat(rig.login("DATA1").stage()).isEqualTo(GatewayControl.LoginStage.OPEN);
    assertThat(rig.world.nodes().stream().flatMap(node -> node.alarms().stream()))
        .anyMatch(alarm -> alarm.contains("refuses market data for " + request.get(55)));

    rig.await(() -> rig.session("DATA1").heard("V").size() == 3);
    assertThat(rig.session("DATA1").heard("V").get(2).get(55)).isEqualTo(request.get(55));
    assertThat(rig.session("DATA1").heard("A")).hasSize(1);
  }

  @Test
  void itsAlarmHidesAPasswordThatTheVenueQuotes() {
    Rig rig = Rig.scripted("A");
    rig.command(new GatewayControl.Relist(2, Instrument.named("CCC").with(Lineage.NONE.at(1))));
    rig.await(() -> rig.session("DATA1").heard("V").size() == 3);
    String request = rig.session("DATA1").heard("V").get(2).get(262);
    rig.send("DATA1", "Y", "262=" + request + "|58=not for " + Rig.PASSWORD + "|");
    assertThat(rig.world.nodes().stream().flatMap(node -> node.alarms().stream()))
        .anyMatch(alarm -> alarm.endsWith("not for ***"))
        .noneMatch(alarm -> alarm.contains(Rig.PASSWORD));
  }
}
