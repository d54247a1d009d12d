package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.grant.EmissionReport;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What the log's outcomes alone tell the status. */
class ExpiriesTest {
  private final SoloLog log = new SoloLog();
  private long epoch;

  @Test
  void strategyWhoseIntentsAllExpireForASecondIsToldUntilOneIsTaken() {
    log.commit(SoloLog.deploy(0));
    epoch = log.commit(new Entry.Grant(0, Site.NORTH, 1));
    assertThat(cancelsAt(1000)).isFalse();
    assertThat(cancelsAt(5000)).as("two mishaps that are far apart").isFalse();
    assertThat(cancelsAt(5600)).isFalse();
    assertThat(cancelsAt(6100)).isTrue();
    log.commitReport(Report.Type.ACCEPTED, 0, epoch);
    assertThat(cancelsAt(6200)).isFalse();
    assertThat(cancelsAt(7300)).isTrue();
    log.commit(new Entry.Clock(10_000_000_000L, 0, 0));
    assertThat(isExpiring()).as("once it has made none for a while").isFalse();
  }

  @Test
  void strategyThatSendsRarelyIsToldOnceThreeInARowHaveExpired() {
    log.commit(SoloLog.deploy(0));
    epoch = log.commit(new Entry.Grant(0, Site.NORTH, 1));
    cancelsAt(1000);
    cancelsAt(6000);

    assertThat(cancelsAt(11_000)).isTrue();
    log.commit(new Entry.Clock(16_000_000_000L, 0, 0));
    assertThat(isExpiring()).isTrue();
    log.commit(new Entry.Clock(22_000_000_000L, 0, 0));
    assertThat(isExpiring()).as("once its next is long overdue").isFalse();
  }

  private boolean cancelsAt(long ms) {
    Report report = new Report();
    report.type = Report.Type.CANCELLED_UNSENT;
    report.epoch = epoch;
    report.order.id = OrderIds.of(log.commit(new Entry.Clock(ms * 1_000_000, 0, 0)), 0);
    log.appender.add(new UnsafeBuffer(report.toBytes()), 0, Report.BYTES);
    log.commit();
    return isExpiring();
  }

  private boolean isExpiring() {
    return new EmissionReport(log.state, SoloLog.health(), 1).of(log.strategy(0), true).expiring();
  }
}
