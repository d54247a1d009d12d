package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Halt;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a lane's state makes of halts that lie over each other. */
class SeveralHaltsTest {
  private final SoloLog log = new SoloLog();

  SeveralHaltsTest() {
    log.commit(SoloLog.deploy(0));
  }

  @Test
  void aLiftingEndsTheHaltsThatItHasSeenAndNoOther() {
    long first = log.commit(halt(1, "s0"));
    log.commit(halt(2, Halt.ALL), new Entry.Lift("s0", first, "ann"));
    assertThat(standing()).containsExactly(2L);
  }

  @Test
  void theLogNodeFreesAStrategyOnlyWhenItsReplicasDo() {
    long first = log.commit(halt(1, "s0"));
    long second = log.commit(halt(2, "s0"));
    log.commit(new Entry.EndHalts("s0", List.of(2L), "bob"), new Entry.Lift("s0", first, "ann"));
    assertThat(standing()).containsExactly(1L);
    log.commit(new Entry.Lift("s0", second, "ann"));
    assertThat(standing()).isEmpty();
  }

  @Test
  void aHaltOfAllThatHasEndedCoversNoLaterDeployment() {
    log.commit(halt(1, "s0"), halt(2, Halt.ALL), new Entry.EndHalts(Halt.ALL, List.of(2L), "bob"));
    log.commit(SoloLog.deploy(1));
    assertThat(standing()).containsExactly(1L);
    assertThat(log.strategy(1).hold.stands()).isFalse();
  }

  @Test
  void theListIsBoundedAndSaysThatOlderHaltsStand() {
    LongStream.rangeClosed(1, 100).forEach(id -> log.commit(halt(id, "s0")));
    assertThat(standing()).hasSize(8).endsWith(100L);
    assertThat(log.strategy(0).hold.describe()).contains("older halts");
    assertThat(new LaneState(log.state.summary().get(), log.listener).strategies().get(0).hold)
        .isEqualTo(log.strategy(0).hold);
  }

  private static Halt halt(long id, String strategy) {
    return new Halt(id, strategy, false, "ann", "reason " + id);
  }

  private List<Long> standing() {
    return log.strategy(0).hold.halt().stream().map(Halt::id).toList();
  }
}
