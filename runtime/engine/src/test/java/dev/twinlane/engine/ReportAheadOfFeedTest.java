package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import org.junit.jupiter.api.Test;

/** A report has moved log time 20 s ahead, and the feed then catches up. */
class ReportAheadOfFeedTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final Rig rig =
      new Rig(
          Deployment.Limits.DEFAULTS, Guards.DEFAULTS.withBand(Guards.MOST_BPS).withRates(2, 5));

  ReportAheadOfFeedTest() {
    Order none = new Order();
    none.strategy = Rig.STRATEGY;
    long epoch = rig.grant();
    rig.log.timeNs = 20 * SECOND_NS;
    rig.report(Report.Type.FENCED, none, epoch);
    rig.log.timeNs = 0;
  }

  @Test
  void oneOrderASecondIsNoRunaway() {
    for (int second = 0; second < 19; second++) {
      rig.log.timeNs = second * SECOND_NS;
      rig.tick(context -> context.buy(0, 1, 500));
    }

    assertThat(rig.replica.denials().runaway()).isFalse();
  }

  @Test
  void oneOrderASecondIsNoRunawayThoughEachDenialIsTriedAgainAtTheNextTick() {
    long[] nextNs = {0};
    for (long nowNs = 0; nowNs < 25 * SECOND_NS; nowNs += SECOND_NS / 100) {
      rig.log.timeNs = nowNs;
      rig.tick(
          context -> {
            if (rig.log.timeNs >= nextNs[0] && context.buy(0, 1, 500).isSaved()) {
              nextNs[0] = rig.log.timeNs + SECOND_NS;
            }
          });
    }

    assertThat(rig.replica.denials().runaway()).isFalse();
    assertThat(nextNs[0]).as("when its next order is due").isGreaterThan(24 * SECOND_NS);
  }

  @Test
  void runawayIsLatchedSoonAfterTheFeedIsLevel() {
    for (long nowNs = 0; nowNs < 22 * SECOND_NS; nowNs += SECOND_NS / 100) {
      rig.log.timeNs = nowNs;
      rig.tick(context -> context.buy(0, 1, 500));
    }

    assertThat(rig.replica.denials().runaway()).isTrue();
  }

  @Test
  void orderMadeAtTheBellIsAsOldAsTheBell() {
    rig.onOpen = context -> context.buy(0, 1, 500);
    rig.apply(rig.log.entry(new Entry.Session(0, SECOND_NS, true)));

    assertThat(rig.last().causeTimeNs).isEqualTo(SECOND_NS);
  }
}
