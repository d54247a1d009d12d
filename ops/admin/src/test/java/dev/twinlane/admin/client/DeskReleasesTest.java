package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Versions;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.server.Telemetry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeskReleasesTest extends ScriptedNodes {
  @Test
  void anUpgradeAccountsForTheOtherDesk() throws Exception {
    for (String log : List.of("south.log/0", "south.log/1")) {
      serve(
          log,
          request ->
              request instanceof AdminMessage.GetVersion
                  ? new AdminMessage.Version(3)
                  : AdminMessage.Answer.DONE);
    }

    var desks = Map.of("south.desk", Versions.OWN.newest() - 1);
    serve(
        "north.log/0",
        Telemetry.SERVICE,
        Telemetry.CODEC,
        ask ->
            new Telemetry.Reading(
                1, 0, List.of(), new byte[0], 1, 1, 1, List.of("south.desk"), Versions.OWN, desks));

    Releases releases = Releases.of(operator, "north.desk", PATIENCE);

    assertThatThrownBy(() -> releases.requireAllUpgraded(true))
        .hasMessageEndingWith("an earlier release: south.desk");
  }
}
