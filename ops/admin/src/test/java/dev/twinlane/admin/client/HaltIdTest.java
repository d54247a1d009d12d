package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.wire.Entry.Halt;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Under which IDs a halt is given, when followers say that it is logged before a leader answers.
 */
class HaltIdTest extends ScriptedNodes {
  private static final Halt ORDER = new Halt(5, Halt.ALL, false, "ann", "");

  private final Set<Long> ids = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void onlyFollowersAnswer() throws InterruptedException {
    for (String follower : List.of("north.log/0", "north.log/1")) {
      serve(
          follower,
          request -> {
            ids.add(((HaltMessage.Latch) request).halt().id());
            return new HaltMessage.Latched(HaltStage.LOGGED, true, false, false, "");
          });
    }
  }

  @Test
  void copiesOfANewHaltKeepItsId() throws Exception {
    assertThat(operator.halt(ORDER, true, PATIENCE).logged()).isTrue();
    assertThat(operator.halt(ORDER, true, PATIENCE).logged()).isTrue();
    assertThat(ids).containsExactly(ORDER.id());
  }

  @Test
  void haltWithoutAKeyIsGivenOnce() throws Exception {
    assertThat(operator.halt(Halt.ALL, false, "ann", "", PATIENCE).logged()).isTrue();
    assertThat(ids).hasSize(1);
  }

  @Test
  void haltThatMayHaveBeenLiftedIsNotConfirmed() throws Exception {
    HaltOutcome outcome = operator.halt(ORDER, false, Duration.ofSeconds(2));

    assertThat(outcome.complete()).isFalse();
    assertThat(outcome.unreachable().get("north.log")).contains("new key");
    assertThat(ids).containsExactly(ORDER.id());
  }
}
