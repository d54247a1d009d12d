package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.UsageReporter;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a replica reports its use of its groups' limits between two checkpoints. */
class UsageReportsTest {
  @ParameterizedTest
  @CsvSource({"10, true", "1000, false"})
  void onlyANarrowStrategyReportsAtEachChangeOfItsShares(int symbols, boolean due) {
    int[] ids =
        IntStream.concat(IntStream.of(Rig.SYMBOL_IDS), IntStream.iterate(1000, id -> id + 1))
            .limit(symbols)
            .toArray();
    Rig rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS, ids);
    List<Integer> measures =
        IntStream.of(ids).mapToObj(id -> Measures.position(id, Side.BUY)).sorted().toList();
    UsageReporter reporter = rig.replica.ledger().usageReporter;
    rig.apply(
        rig.log.entry(
            new LimitEntry.Binding(Rig.STRATEGY, 1, 0, true, false, List.of(), measures, true)));
    assertThat(reporter.isReportDue()).isTrue();
    share(rig, measures.get(0), 100);
    assertThat(reporter.report(rig.replica)).isPresent();

    share(rig, measures.get(0), 50);
    assertThat(reporter.isReportDue()).isEqualTo(due);
  }

  private static void share(Rig rig, int measure, long amount) {
    rig.apply(rig.log.entry(new LimitEntry.Share(Rig.STRATEGY, Map.of(measure, amount))));
  }
}
