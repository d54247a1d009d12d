package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Prices;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupBookTest {
  @Test
  void aStrategyThatIsInTwoLanesCountsOnce() {
    GroupBook book =
        new GroupBook(resumed("*"), List.of(stake(0, "a", -6000), stake(4, "a", -6000)));

    assertThat(book.dayPnl()).isEqualTo(-6000 * Prices.UNIT);
  }

  @Test
  void aMemberThatLeavesAResumedGroupLeavesItsLossToNobodyAsRoom() {
    GroupBook book =
        new GroupBook(resumed("*"), List.of(stake(0, "a", -48_000), stake(1, "b", -2000)));

    assertThat(book.succeededBy(resumed("?"))).isEqualTo(resumed("?"));
    assertThat(book.succeededBy(resumed("b")).lossStop().baseline(1))
        .isEqualTo(-2000 * Prices.UNIT);
  }

  private static GroupStake stake(int strategy, String name, long profit) {
    return GroupStake.none(strategy, name).withProfit(1, profit * Prices.UNIT);
  }

  private static RiskGroup resumed(String pattern) {
    return new RiskGroup(
        "firm",
        List.of(pattern),
        0,
        0,
        Map.of(),
        10_000,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        new RiskGroup.LossStop(false, 1, -50_000 * Prices.UNIT));
  }
}
