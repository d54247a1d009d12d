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
    Lineage lineage = Lineage.NONE.at(2).with(split);
    var news =
        new ChangeEntry.Relisted(SymbolTable.EMPTY.plus(7, Instrument.named("AAA").with(lineage)));

    LimitEntry.Policy after = GroupSplits.after(List.of(news), state).orElse(state.stakes.policy);
    return after.groups().get(0).maxPosition().get(7);
  }
}
