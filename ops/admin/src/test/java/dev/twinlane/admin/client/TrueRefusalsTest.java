package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.node.admin.HaltMessage.Latched;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request is called refused only if nothing that it has sent can take effect. */
class TrueRefusalsTest extends ScriptedNodes {
  private static final Latched UNKNOWN = new Latched(HaltStage.IGNORED, false, true, false, "");
  private static final Entry.Halt FIRST = new Entry.Halt(5, "late", false, "ann", "");

  @Test
  void anUnknownNameIsRefusedIfTheOtherNodesAreDown() throws Exception {
    serve("south.log/0", request -> UNKNOWN);
    serve("south.log/1", request -> UNKNOWN);

    assertThatThrownBy(() -> halt(PATIENCE)).isInstanceOf(BadInputException.class);
  }

  @Test
  void aNodeThatHasNotAnsweredMayStillTakeTheHalt() throws Exception {
    serve("south.log/0", request -> UNKNOWN);
    serve("south.log/1", request -> UNKNOWN);
    serve("north.worker1/0", request -> null);

    assertThatThrownBy(() -> halt(Duration.ofSeconds(2))).isInstanceOf(IOException.class);
  }

  @Test
  void aHaltThatWasLatchedOnTrustIsNotRefused() throws Exception {
    serve("south.log/0", request -> UNKNOWN);
    serve(
        "south.log/1",
        request ->
            ((HaltMessage.Latch) request).anyName()
                ? new Latched(HaltStage.LOGGED, false, true, false, "")
                : new Latched(HaltStage.IGNORED, false, false, false, ""));

    assertThatThrownBy(() -> halt(PATIENCE))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("may hold the halt");
  }

  @Test
  void aStrategyThatIsDeployedMeanwhileIsHalted() throws Exception {
    AtomicBoolean deployed = new AtomicBoolean();
    serve("south.log/1", request -> UNKNOWN);
    serve(
        "south.log/0",
        request ->
            deployed.getAndSet(true)
                ? new Latched(HaltStage.LOGGED, true, true, false, "")
                : UNKNOWN);
    serve("north.worker1/0", request -> new Latched(HaltStage.LATCHED, true, false, false, ""));

    assertThat(halt(PATIENCE).logged()).isTrue();
  }

  @Test
  void theLogOfALaneThatAStrategyIsLeavingDoesNotVouchForItsHalt() throws Exception {
    serve("south.log/0", request -> new Latched(HaltStage.LOGGED, true, true, false, "", 2, true));
    serve("north.worker1/0", request -> new Latched(HaltStage.LOGGED, true, false, false, ""));
    AtomicBoolean latched = new AtomicBoolean();
    serve(
        "north.worker1/1",
        request -> {
          latched.set(((HaltMessage.Latch) request).anyName());
          return new Latched(
              latched.get() ? HaltStage.LATCHED : HaltStage.IGNORED, false, false, false, "");
        });

    assertThat(halt(Duration.ofSeconds(10)).complete()).isFalse();
    assertThat(latched).isTrue();

    serve("south.log/1", request -> UNKNOWN);
    assertThat(halt(PATIENCE).logged()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aHaltThatWasLoggedBeforeTheDeploymentIsGivenAnew(boolean leaderKnew, boolean newId)
      throws Exception {
    Set<Long> later = callTheFirstHaltLifted(leaderKnew, 0);

    for (int copy = 0; copy < 2; copy++) {
      assertThat(operator.halt(FIRST, newId, PATIENCE).liftedSince()).isFalse();
    }
    assertThat(later).hasSize(1);
  }

  @Test
  void aHaltThatAnOperatorHasLiftedStaysLifted() throws Exception {
    Set<Long> later = callTheFirstHaltLifted(true, 70);

    assertThat(operator.halt(FIRST, true, PATIENCE).liftedSince()).isTrue();
    assertThatThrownBy(() -> operator.halt(FIRST, false, PATIENCE))
        .isInstanceOf(BadInputException.class);
    assertThat(later).isEmpty();
  }

  /** Returns the IDs of all other halts that the leader gets. */
  private Set<Long> callTheFirstHaltLifted(boolean leaderKnew, long freedAt) throws Exception {
    Set<Long> later = ConcurrentHashMap.newKeySet();
    serve("south.log/1", request -> UNKNOWN);
    serve(
        "south.log/0",
        request -> {
          if (!(request instanceof HaltMessage.Latch latch)) {
            return new HaltMessage.Freed(freedAt);
          } else if (latch.halt().equals(FIRST)) {
            HaltStage stage = leaderKnew ? HaltStage.LIFTED : HaltStage.LOGGED;
            return new Latched(stage, leaderKnew, true, false, "");
          }
          later.add(latch.halt().id());
          return new Latched(HaltStage.LOGGED, true, true, false, "");
        });
    serve(
        "north.worker1/0",
        request -> {
          boolean first = ((HaltMessage.Latch) request).halt().equals(FIRST);
          return new Latched(first ? HaltStage.LIFTED : HaltStage.LATCHED, true, false, false, "");
        });
    return later;
  }

  @Test
  void aRefusalAfterAnyLoggedCommandIsAFailure() throws Exception {
    serve("south.log/0", request -> Answer.DONE);
    serve("south.log/1", request -> new Answer("it is out of date", false));

    assertThatThrownBy(() -> Effects.watch(() -> logIn(List.of(1))))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> Effects.watch(() -> logIn(List.of(0, 1))))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("only a part", "out of date");
  }

  @Test
  void aChangeOfLanesIsRefusedOnlyWhileItCanBeCalledOff() throws Exception {
    serve("south.log/0", request -> Answer.DONE);

    assertThatThrownBy(() -> refuseAfter(new LaneChange.Leave(0, 1, "ann")))
        .isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> refuseAfter(new LaneChange.Left(0, 1, 2, "ann")))
        .isInstanceOf(IOException.class);
  }

  private void refuseAfter(Entry entry) throws IOException {
    Effects.watch(
        () -> {
          new Commander(operator, PATIENCE).send(0, List.of(entry), 0, false);
          throw new BadInputException("the other lane has no room");
        });
  }

  private HaltOutcome halt(Duration timeout) throws IOException {
    return operator.halt("late", false, "ann", "", timeout);
  }

  private List<Integer> logIn(List<Integer> lanes) throws IOException {
    for (int lane : lanes) {
      List<Entry> entries = List.of(new Entry.DrainWorker(1, true));
      operator.command(Map.of(lane, entries), new LogSeen(List.of(1L, 1L)), PATIENCE);
    }
    return lanes;
  }
}
