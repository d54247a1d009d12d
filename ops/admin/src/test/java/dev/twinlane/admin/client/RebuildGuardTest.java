package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.engine.orders.Denials;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A worker on a hung disk runs and answers, but could not load its replica again. */
class RebuildGuardTest extends ScriptedNodes {
  @Test
  void aRebuildIsRefusedWhileAWorkersDiskHangs() throws Exception {
    var age = new AdminMessage.Age(1, 1, 1);
    var books = new BooksMessage.Books(1, age, "", "", 0, List.of(), Denials.NONE);
    serve("north.worker1/0", request -> request instanceof AdminMessage.ProbeDisk ? null : books);
    Survey survey = new Survey(Map.of(), Map.of(), null, Map.of());
    var client = new StrategyClient(operator, survey, 0, 0, 1, Duration.ofSeconds(1));

    assertThatThrownBy(client::rebuild)
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("nothing was done", "at north runs, and its disk answers");
  }
}
