package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TighteningTest {
  @Test
  void aMemberThatLeavesAsAnotherJoinsIsBoundUntilItsOwnChange() {
    RiskGroup between =
        Tightening.between(group(500, "stays", "leaves"), group(900, "stays", "joins"));

    assertThat(between.strategies()).containsExactlyInAnyOrder("stays", "leaves", "joins");
    assertThat(between.maxGross()).isEqualTo(500);
    assertThat(between.maxDayLoss()).isEqualTo(200);
  }

  private static RiskGroup group(long maxGross, String... members) {
    return new RiskGroup(
        "desk",
        List.of(members),
        maxGross,
        0,
        Map.of(),
        100,
        List.of(),
        RiskGroup.SelfTrade.DENY,
        RiskGroup.LossStop.NONE);
  }
}
