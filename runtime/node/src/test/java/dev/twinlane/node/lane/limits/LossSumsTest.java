package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Prices;
import dev.twinlane.node.lane.limits.LimitMessage.Tally;
import dev.twinlane.node.lane.limits.LossSums.Finding;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group that may lose 10,000, with one strategy in each lane. */
class LossSumsTest {
  private static final Finding WITHIN = new Finding(false, "");
  private static final Finding REACHED = new Finding(true, "");

  private final Tallies tallies = new Tallies();
  private final Map<Integer, Boolean> unheard = new HashMap<>();

  @Test
  void membersThatOffsetEachOtherAreNotStoppedThoughOneLaneIsBehind() {
    for (int cut = 4; cut < 50; cut++) {
      tell(0, "long", cut, -20_000L * cut);
      tell(1, "short", cut - 3, 20_000L * (cut - 3));
      assertThat(judge("*", cut).reached()).isFalse();
    }
    assertThat(judge("*", 49)).isEqualTo(WITHIN);
  }

  @Test
  void aLossOverTwoLanesStopsTheGroupOnceTwoCutsShowIt() {
    tell(0, "a", 1, -6000);
    tell(1, "b", 1, -4000);
    assertThat(judge("*", 1)).isEqualTo(WITHIN);
    tell(0, "a", 2, -6000);
    tell(1, "b", 2, -4000);
    assertThat(judge("*", 2)).isEqualTo(REACHED);
  }

  @Test
  void aStrategyThatIsInTwoLanesCountsOnce() {
    for (int cut = 1; cut <= 3; cut++) {
      tell(0, "mover", cut, -6000);
      tell(1, "mover", cut, -6000);
    }
    assertThat(judge("*", 3)).isEqualTo(WITHIN);
  }

  @Test
  void aSilentLanePutsOnlyTheGroupsOfItsStrategiesInDoubt() {
    tell(0, "gone", 1, 0);
    for (int cut = 1; cut <= 12; cut++) {
      tell(1, "loser", cut, -1000L * cut);
    }
    assertThat(judge("*", 12)).isEqualTo(new Finding(false, "lane 0 gives no current figures"));
    assertThat(judge("los*", 12)).isEqualTo(REACHED);
  }

  @Test
  void aLaneThatWasNeverHeardMayHaveAnyMemberThatIsNotKnownToBeElsewhere() {
    tell(1, "loser", 1, 0);
    unheard.put(0, false);
    assertThat(judge("*", 1)).as("beside a lane that is being added").isEqualTo(WITHIN);
    unheard.put(0, true);
    assertThat(judge("*", 1).doubt()).contains("lane 0");

    tell(1, "loser", 2, -10_000);
    tell(1, "loser", 3, -10_000);
    assertThat(judge("*", 3).reached()).isFalse();
    assertThat(judge("loser", 3)).isEqualTo(REACHED);
  }

  @Test
  void aMemberWhoseBooksAreUnknownIsNamed() {
    tallies.add(tally(0, "mute", 1, Tally.UNKNOWN));
    assertThat(judge("*", 1).doubt()).contains("mute");
  }

  private void tell(int lane, String name, int cut, long profit) {
    tallies.add(tally(lane, name, cut, profit * Prices.UNIT));
  }

  private static Tally tally(int lane, String name, int cut, long profit) {
    return new Tally(
        lane,
        cut * LiveProfits.CUT_EVERY_NS,
        1,
        List.of(lane),
        List.of(name),
        List.of(profit),
        1,
        LimitEntry.Losses.NONE);
  }

  private Finding judge(String pattern, int cut) {
    RiskGroup group =
        new RiskGroup(
            "firm",
            List.of(pattern),
            0,
            0,
            Map.of(),
            10_000,
            List.of(),
            RiskGroup.SelfTrade.UNSAID,
            RiskGroup.LossStop.NONE);
    Membership membership = new Membership(new LimitEntry.Policy(1, List.of(group), ""));
    return new LossSums(membership, tallies.take(), unheard, cut * LiveProfits.CUT_EVERY_NS)
        .judge(group);
  }
}
