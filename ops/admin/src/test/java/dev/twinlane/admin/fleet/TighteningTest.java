package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "SWAP: under a limit on the loss, a leaver is freed before its change",
      withExceptions = KnownBug.class)
  void soItIsUnderALimitOnTheLoss() {
    maxDayLoss = 100;
    RiskGroup between =
        Tightening.between(group(500, "stays", "leaves"), group(900, "stays", "joins"));

    assertThat(between.maxDayLoss()).isEqualTo(100);
    KnownBug.shows("leaves", () -> assertThat(between.strategies()).contains("leaves"));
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
