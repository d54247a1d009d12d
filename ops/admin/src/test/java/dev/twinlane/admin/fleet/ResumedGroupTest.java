package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResumedGroupTest {
  @Test
  void whileALeaverStillCountsItsLossBeforeTheResumptionDoesNot() {
    RiskGroup both = resumedAt(-120_000_000, "loser", "other");

    assertThat(Tightening.between(both, resumedAt(0, "other"))).isEqualTo(both);
  }

  private static RiskGroup resumedAt(long profit, String... members) {
    return new RiskGroup(
        "firm",
        List.of(members),
        0,
        0,
        Map.of(),
        10_000,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        new RiskGroup.LossStop(false, 1, profit));
  }
}
