package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.wire.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Lane 1 passes a command's trial, and then refuses it, as after another operator's came first. */
class HalfDoneTest extends ScriptedNodes {
  private static final Entry.Handover HANDOVER = new Entry.Handover(Site.SOUTH, 0, true, "kim");
  private static final LogSeen SEEN = new LogSeen(List.of(1L, 1L));

  private final List<Entry> loggedInLane0 = new CopyOnWriteArrayList<>();

  @Test
  void aHandoverIsTakenBackAndRefusedWhole() throws Exception {
    serveLanes(new Answer("nowhere to go", false));

    assertThatThrownBy(() -> operator.handOver(HANDOVER, SEEN, Set.of(), PATIENCE))
        .isInstanceOf(BadInputException.class)
        .hasMessageEndingWith("nowhere to go");
    assertThat(loggedInLane0)
        .containsExactly(HANDOVER, new Entry.Handover(Site.SOUTH, 0, false, "kim"));
  }

  @Test
  void aLaneThatNeverAnswersIsNotCalledDoneOrUndone() throws Exception {
    serveLanes(new Answer("it has no leader", true));
    Map<Integer, List<Entry>> both = Map.of(0, List.of(HANDOVER), 1, List.of(HANDOVER));

    assertThatThrownBy(() -> operator.command(both, SEEN, Duration.ofSeconds(2)))
        .hasMessageContaining("LOGGED, of the lanes: 0. NOT KNOWN, of the lanes: 1");
  }

  @Test
  void aHandoverOverAnEarlierOneIsRefusedWholeToo() throws Exception {
    serveLanes(new Answer("nowhere to go", false));

    assertThatThrownBy(() -> operator.handOver(HANDOVER, SEEN, Set.of(1), PATIENCE))
        .isInstanceOf(BadInputException.class);
    assertThat(loggedInLane0).as("the only worker stays handed over").containsExactly(HANDOVER);
    assertThat(Commander.undoing(HANDOVER, 2, Set.of(1)))
        .containsExactly(new Entry.Handover(Site.SOUTH, 2, false, "kim"));
  }

  private void serveLanes(Answer ofLane1) throws InterruptedException {
    serve(
        "south.log/0",
        request -> {
          if (request instanceof AdminMessage.Command command && !command.trial()) {
            command.entries().forEach(bytes -> loggedInLane0.add(Entry.CODEC.fromBytes(bytes)));
          }
          return Answer.DONE;
        });
    serve(
        "south.log/1",
        request ->
            request instanceof AdminMessage.Command command && !command.trial()
                ? ofLane1
                : Answer.DONE);
  }
}
