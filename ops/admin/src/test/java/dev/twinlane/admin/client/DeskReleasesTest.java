package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.admin.AdminMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeskReleasesTest extends ScriptedNodes {
  @Test
  @ExpectedToFail("K210: finalize does not ask the other desk for its release")
  void anUpgradeAccountsForTheOtherDesk() throws Exception {
    for (String log : List.of("south.log/0", "south.log/1")) {
      serve(
          log,
          request ->
              request instanceof AdminMessage.GetVersion
                  ? new AdminMessage.Version(3)
                  : AdminMessage.Answer.DONE);
    }

    assertThat(Releases.of(operator, "north.desk", PATIENCE).silent()).contains("south.desk");
  }
}
