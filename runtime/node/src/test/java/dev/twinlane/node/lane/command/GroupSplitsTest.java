package dev.twinlane.node.lane.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.SymbolTable;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupSplitsTest {
  @ParameterizedTest
  @CsvSource({"GROUPS_TOO, 4000", "STRATEGIES, 1000", "NOTHING, 1000"})
  void aSplitFromABackupOrAnEarlierReleaseLeavesTheLimits(Lineage.Reach reach, long limit) {
    assertThat(after(stateWith(1000), new Lineage.Split(1, 4, 1, reach))).isEqualTo(limit);
  }

  @ParameterizedTest
  @CsvSource({"100, 1000", "1000, 1000", "70, 70"})
  void undoingASplitLeavesALimitThatWasGivenSince(long standing, long limit) {
    LaneState state = stateWith(standing);
    Lineage.Reach reach = Lineage.Reach.GROUPS_TOO;
    state.symbols.put(7, Lineage.NONE.at(1).with(new Lineage.Split(1, 1, 10, reach)));
    state.unsplitLimits.put(7, Map.of("firm", 1000L));

    assertThat(after(state, new Lineage.Split(1, 1, 1, reach))).isEqualTo(limit);
  }

  @Test
  void aSplitAfterAnUndoneOneConvertsALimitThatWasGivenSinceAndCanBeCorrected() {
    LaneState state = stateWith(1000);
    state.symbols.put(7, Lineage.NONE.at(1).with(split(1, 1, 1)));
    state.unsplitLimits.put(7, Map.of("firm", 5000L));

    assertThat(log(state, split(1, 1, 7000)).maxPosition()).containsEntry(7, 1L);
    assertThat(log(state, split(1, 1, 10)).maxPosition()).containsEntry(7, 100L);
    assertThat(log(state, split(1, 1, 1))).isEqualTo(stateWith(1000).stakes.policy.groups().get(0));
  }

  @Test
  void aFileThatKeepsItsFigureThroughTwoSplitsUndoesNeither() {
    LaneState state = stateWith(1000);
    RiskGroup stated = state.stakes.policy.groups().get(0);
    log(state, split(1, 1, 10));
    RiskGroup converted = log(state, split(2, 2, 1));

    assertThat(converted.maxPosition()).containsEntry(7, 200L);
    assertThat(stated.restating(converted)).isEqualTo(converted);
    RiskGroup rewritten = stated.withPositions(Map.of(7, 200L), Map.of()).restating(converted);
    assertThat(stated.restating(rewritten).maxPosition()).containsEntry(7, 1000L);
  }

  private static Lineage.Split split(int day, long newShares, long oldShares) {
    return new Lineage.Split(day, newShares, oldShares, Lineage.Reach.GROUPS_TOO);
  }

  /** Returns the group as a split leaves it in the lane. */
  private static RiskGroup log(LaneState state, Lineage.Split split) {
    Lineage lineage = Lineage.NONE.at(2).with(split);
    var news =
        new ChangeEntry.Relisted(SymbolTable.EMPTY.plus(7, Instrument.named("AAA").with(lineage)));
    GroupSplits.after(List.of(news), state).ifPresent(policy -> state.stakes.policy = policy);
    state.symbols.put(7, lineage);
    return state.stakes.policy.groups().get(0);
  }

  private static LaneState stateWith(long limit) {
    Class<?>[] listener = {LaneState.Listener.class};
    Object deaf =
        Proxy.newProxyInstance(
            LaneState.class.getClassLoader(), listener, (self, method, all) -> null);
    LaneState state = new LaneState(new byte[0], (LaneState.Listener) deaf);
    var group =
        new RiskGroup(
            "firm",
            List.of("*"),
            0,
            0,
            Map.of(7, limit),
            0,
            List.of(),
            RiskGroup.SelfTrade.DENY,
            RiskGroup.LossStop.NONE);
    state.stakes.policy = new LimitEntry.Policy(1, List.of(group), "kim");
    return state;
  }

  private static long after(LaneState state, Lineage.Split split) {
    return log(state, split).maxPosition().get(7);
  }
}
