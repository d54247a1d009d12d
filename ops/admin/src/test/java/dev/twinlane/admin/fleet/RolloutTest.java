package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.ScriptedNodes;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.client.Turn;
import dev.twinlane.fakes.KnownBug;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ten strategies are changed: s0 in lane 1, and one more in lane 0 than it takes at once. */
class RolloutTest extends ScriptedNodes {
  private static final Answer REFUSAL = new Answer("someone else has changed it", false);
  private static final String FIRST_WAVE = "s1, s2, s3, s4, s5, s6, s7, s8";

  private final List<String> logged = new CopyOnWriteArrayList<>();

  @Test
  void aLaneThatNeverAnswersLeavesItsStepsNotKnown() throws Exception {
    serveLane(0, Answer.DONE);
    serveLane(1, new Answer("it has no leader", true));

    assertThatThrownBy(this::commit)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(
            ". LOGGED, of the strategies: "
                + FIRST_WAVE
                + ". NOT KNOWN, of the strategies: s0. NOT LOGGED, of the strategies: s9.");
    assertThat(String.join(", ", logged)).isEqualTo(FIRST_WAVE);
  }

  @Test
  void aRefusalAfterSomeStepsIsNoRefusalOfTheWhole() throws Exception {
    serveLane(0, Answer.DONE);
    serveLane(1, REFUSAL);

    assertThatThrownBy(this::commit)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(REFUSAL.refusal())
        .hasMessageContaining(FIRST_WAVE + ". NOT LOGGED, of the strategies: s0, s9.");
    assertThat(String.join(", ", logged)).isEqualTo(FIRST_WAVE);
  }

  @Test
  void aRefusalWithNothingLoggedStaysOne() throws Exception {
    serveLane(0, REFUSAL);
    serveLane(1, REFUSAL);

    assertThatThrownBy(this::commit).isInstanceOf(BadInputException.class);
  }

  @Test
  void aChangeDuringTheRehearsalsLeavesAllUndone() throws Exception {
    serveLane(0, Answer.DONE);
    serveLane(1, REFUSAL);

    assertThatThrownBy(this::commitInTurn).isInstanceOf(BadInputException.class);
    assertThat(logged).isEmpty();
  }

  @Test
  void nothingIsLoggedWhileAnotherCommandHasTheTurn() throws Exception {
    serve(
        "south.log/0",
        request ->
            request instanceof DeployMessage.TakeTurn ? new DeployMessage.Turn(false) : REFUSAL);
    serveLane(1, Answer.DONE);

    assertThatThrownBy(this::commitInTurn).hasMessageContaining("still changing the fleet");
    assertThat(logged).isEmpty();
  }

  @Test
  void aChangeIsLoggedBehindAPauseThatCameAfterTheLastCheck() throws Exception {
    serveLane(0, Answer.DONE);
    var paused =
        new DeployMessage.Description(
            step(0).before().deployment(), 1, 9, "", true, "", Optional.empty(), false, 0);
    List<Long> numbers = new CopyOnWriteArrayList<>();
    serve(
        "south.log/1",
        request -> {
          if (request instanceof AdminMessage.Command command
              && !command.trial()
              && !command.entries().isEmpty()) {
            numbers.add(((Entry.Change) Entry.CODEC.fromBytes(command.entries().get(0))).number());
            return numbers.size() == 1 ? REFUSAL : Answer.DONE;
          }
          return request instanceof DeployMessage.Describe ? paused : Answer.DONE;
        });

    // No worker is scripted, so the command ends once it has logged its first changes.
    assertThatThrownBy(this::commitInTurn).hasMessageNotContaining(REFUSAL.refusal());
    assertThat(numbers).containsExactly(1L, 2L);
  }

  @Test
  void theTurnIsGivenBackBeforeTheCommandEnds() throws Exception {
    List<Boolean> ends = new CopyOnWriteArrayList<>();
    serve(
        "south.log/0",
        request -> {
          ends.add(((DeployMessage.TakeTurn) request).ends());
          return new DeployMessage.Turn(true);
        });

    Turn.take(operator, Duration.ofSeconds(30)).close();

    assertThat(ends).endsWith(true);
  }

  /** A retirement waits for no turn, and a change that may have traded cannot be taken back. */
  @Test
  @ExpectedToFail(
      value = "NX10: a rival change that comes while apply logs its own leaves it half done",
      withExceptions = KnownBug.class)
  void aRivalChangeAfterTheLastCheckLeavesAllDoneOrAllUndone() throws Exception {
    serveLane(0, Answer.DONE);
    serve(
        "south.log/1",
        request ->
            request instanceof AdminMessage.Command command && !command.trial()
                ? REFUSAL
                : Answer.DONE);

    assertThatThrownBy(this::commitInTurn).hasMessageContaining(REFUSAL.refusal());
    KnownBug.shows(FIRST_WAVE, () -> assertThat(String.join(", ", logged)).isEmpty());
  }

  private void serveLane(int lane, Answer answer) throws InterruptedException {
    serve(
        "south.log/" + lane,
        request -> {
          if (request instanceof AdminMessage.Command command
              && !command.trial()
              && answer.equals(Answer.DONE)) {
            for (byte[] entry : command.entries()) {
              logged.add(((Entry.Change) Entry.CODEC.fromBytes(entry)).deployment().name());
            }
          }
          return answer;
        });
  }

  private void commit() throws IOException {
    Outcome unused = rollout().commit("changed");
  }

  private void commitInTurn() throws IOException {
    Outcome unused = rollout().commitInTurn(new LogSeen(List.of(0L, 0L)), "changed");
  }

  private Rollout rollout() {
    Survey survey = new Survey(Map.of(), Map.of(), null, Map.of());
    Roster roster =
        new Roster(operator, survey, SymbolNames.orNumbers(null), Duration.ofSeconds(4));
    List<Step> steps = IntStream.range(0, 10).mapToObj(RolloutTest::step).toList();
    return new Rollout(roster, "kim", steps);
  }

  private static Step step(int strategy) {
    int lane = strategy == 0 ? 1 : 0;
    Deployment first =
        new Deployment(
            strategy,
            "s" + strategy,
            lane,
            Site.SOUTH,
            1,
            "",
            "S",
            Map.of(),
            new int[0],
            0,
            Deployment.Limits.DEFAULTS);
    var now = new DeployMessage.Description(first, 0, 1, "", false, "", Optional.empty(), false, 0);
    Deployment next = first.with(draft -> draft.parameters.put("lot", "2"));
    return Step.changing(now, Entry.Change.Action.REVISE, next, 1, "");
  }
}
