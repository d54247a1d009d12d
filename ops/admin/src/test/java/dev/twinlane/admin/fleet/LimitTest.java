package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.LocalLane;
import dev.twinlane.wire.Deployment;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LimitTest {
  private static final Deployment OLD =
      LocalLane.deployment("S", Map.of(), new int[] {0}, 0, Deployment.Limits.DEFAULTS);

  private static Deployment withNotional(long most, Deployment before) {
    return Limit.apply(Map.of("max_notional", most), before);
  }

  @Test
  void theLargestOrderSetsTheLimitOnAPositionsValueOnlyAtDeployment() {
    Deployment small = withNotional(1, OLD).withUsualPositionLimit();
    assertThat(small.maxPositionValue()).isEqualTo(20_000_000);
    assertThat(withNotional(50_000_000, OLD).withUsualPositionLimit().maxPositionValue())
        .isEqualTo(100_000_000);

    Deployment chosen = Limit.apply(Map.of("max_position_value", 20_000_000L), small);
    assertThat(withNotional(50_000_000, chosen).maxPositionValue()).isEqualTo(20_000_000);
    assertThat(withNotional(50_000_000, OLD).maxPositionValue()).isZero();
    assertThat(Limit.apply(Limit.of(OLD), OLD).isSameAs(OLD)).isTrue();
  }

  @Test
  void aLimitInSharesLeavesTheUsualLimitOnValue() {
    Deployment inShares = Limit.apply(Map.of("max_position", 90_000_000L), OLD);

    assertThat(inShares.withUsualPositionLimit().maxPositionValue()).isEqualTo(20_000_000);
  }
}
