package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A node that does not answer is not taken to have said anything. */
class SilenceTest extends ScriptedNodes {
  private static final String SILENT = "lane 0 did not answer when the command was given";

  @Test
  void nothingInASilentLaneIsCalledNewerThanTheCommand() {
    Deployment one =
        new Deployment(
            0,
            "one",
            0,
            Site.SOUTH,
            1,
            "",
            "S",
            Map.of(),
            new int[0],
            0,
            Deployment.Limits.DEFAULTS);
    var deployed =
        new DeployMessage.Description(one, 0, 9, "admin", false, "", Optional.empty(), false, 0);

    assertThatThrownBy(() -> LogSeen.now(operator).requireSeen(deployed))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(SILENT);
    assertThatThrownBy(() -> new LogSeen(List.of(8L, 0L)).requireSeen(deployed))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("one was deployed meanwhile by admin");
  }

  @Test
  void norDoesALeadersObjectionPassForOne() throws Exception {
    LogSeen unknown = LogSeen.now(operator);
    serve(
        "south.log/0",
        request -> new Answer("it was drained meanwhile" + AdminMessage.Command.LOOK_AGAIN, false));
    Map<Integer, List<Entry>> undo = Map.of(0, List.of(new Entry.DrainWorker(1, false)));

    assertThatThrownBy(() -> operator.command(undo, unknown, PATIENCE))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(SILENT);
  }

  @Test
  void aRequestIsNotCalledForgottenBecauseNobodyAnswers() {
    FormerRequests requests = new FormerRequests(operator, Duration.ZERO);

    assertThatThrownBy(() -> requests.find(0, 0, 7)).isInstanceOf(IOException.class);
  }
}
