package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShareCountTest {
  @Test
  void aMemberHasOneShareForEachLimitedSymbolThatItHas() {
    var policy = new LimitEntry.Policy(1, List.of(group("a*", 0, 600), group("*1", 500, 700)), "");

    assertThat(ShareCount.count(policy, List.of(strategy("a1")))).isEqualTo(700);
    assertThat(ShareCount.count(policy, List.of(strategy("a2"), strategy("b1")))).isEqualTo(800);
    assertThat(
            ShareCount.count(policy, List.of(strategy("b2"), strategy("a1").with(Draft::retire))))
        .isZero();
  }

  @Test
  void onlyGrowthPastTheLimitIsRefused() {
    ShareCount.require(0, ShareCount.MOST);
    ShareCount.require(ShareCount.MOST + 2, ShareCount.MOST + 1);
    assertThatThrownBy(() -> ShareCount.require(ShareCount.MOST, ShareCount.MOST + 1))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("400001");
  }

  private static RiskGroup group(String members, int from, int to) {
    Map<Integer, Long> limits =
        IntStream.range(from, to).boxed().collect(Collectors.toMap(symbol -> symbol, any -> 9L));
    return new RiskGroup(
        "g" + from,
        List.of(members),
        0,
        0,
        limits,
        0,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        RiskGroup.LossStop.NONE);
  }

  private static Deployment strategy(String name) {
    int[] symbols = IntStream.range(0, 1000).toArray();
    return new Deployment(
        0, name, 0, Site.SOUTH, 1, "", "S", Map.of(), symbols, 0, Deployment.Limits.DEFAULTS);
  }
}
