package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Verdict;
import dev.twinlane.engine.orders.Verdict.Fate;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManualTextTest {
  @Test
  void theLimitsAreBlamedOnlyForSharesThatTheFlattenMet() {
    assertThat(afterAFill(Fate.TIME_UP)).anyMatch(line -> line.contains("its limits"));
    assertThat(afterAFill(Fate.FLAT)).hasSize(2).noneMatch(line -> line.contains("its limits"));
  }

  private static List<String> afterAFill(Fate end) {
    var left = List.of(new ManualResult.Left(0, 5, Verdict.of(Fate.FILLED)));
    var result = new ManualResult(1, 0, Verdict.of(end), 0, 0, left);
    return ManualText.ofFlatten("maker", result, new SymbolNames(null)).lines();
  }
}
