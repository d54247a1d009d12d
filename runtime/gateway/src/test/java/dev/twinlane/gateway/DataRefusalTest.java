package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import org.junit.jupiter.api.Test;

class DataRefusalTest {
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
