package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.limits.PolicyCheck;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TighteningTest {
  private long maxDayLoss;

  @Test
  void aMemberThatLeavesAsAnotherJoinsIsBoundUntilItsOwnChange() {
    RiskGroup between =
        Tightening.between(group(500, "stays", "leaves"), group(900, "stays", "joins"));

    assertThat(between.strategies()).containsExactlyInAnyOrder("stays", "leaves", "joins");
    assertThat(between.maxGross()).isEqualTo(500);
  }

  @Test
  void soItIsUnderALimitOnTheLossWhichNoMixtureOfMembersIsHeldTo() {
    maxDayLoss = 100;
    List<RiskGroup> standing =
        Tightening.meanwhile(group(500, "stays", "leaves"), group(900, "stays", "joins"), 7);

    assertThat(standing)
        .extracting(RiskGroup::strategies)
        .containsExactly(List.of("stays", "joins"), List.of("stays", "leaves"));
    assertThat(standing).allMatch(one -> one.maxDayLoss() == 100 && one.maxGross() == 500);
    assertThat(standing.get(1).name()).startsWith(Tightening.standInPrefix("desk"));
    standing.forEach(PolicyCheck::check);
  }

  private RiskGroup group(long maxGross, String... members) {
    return new RiskGroup(
        "desk",
        List.of(members),
        maxGross,
        0,
        Map.of(),
        maxDayLoss,
        List.of(),
        RiskGroup.SelfTrade.DENY,
        RiskGroup.LossStop.NONE);
  }
}
