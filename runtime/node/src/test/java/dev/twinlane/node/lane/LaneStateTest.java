package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.HangGuard;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LaneStateTest {
  private final SoloLog log = new SoloLog();
  private final long deployedAt = log.commit(SoloLog.deploy(0));
  private final long oldEpoch = log.commit(new Entry.Grant(0, Site.NORTH, 1));
  private final long epoch = log.commit(new Entry.Grant(0, Site.SOUTH, 2));

  @Test
  void everyGrantHasAnEpochOfItsOwn() {
    assertThat(log.strategy(0).right.epoch())
        .as("the second epoch")
        .isEqualTo(epoch)
        .isNotEqualTo(oldEpoch);
  }

  @Test
  void whatAnEarlierHolderProposedIsVoid() {
    log.commit(new Entry.Release(0, oldEpoch), new Entry.Recall(0, oldEpoch));
    log.commitReport(Report.Type.CANCELLED_UNSENT, 0, oldEpoch);
    log.commitReport(Report.Type.FENCED, 0, oldEpoch);

    assertThat(log.strategy(0).right)
        .isEqualTo(new GrantState(epoch, Site.SOUTH, 2, false, false, 0, List.of()));
  }

  @Test
  void anAcknowledgementLeavesWhatItsOperatorHadNotSeen() {
    log.commitCancellation(0, epoch, 1);
    log.commitCancellation(0, epoch, 0);

    log.commit(new Entry.Acknowledge(0, 2, "ann"));
    assertThat(log.strategy(0).mishaps.unacknowledged()).isEqualTo(1);
    log.commit(new Entry.Acknowledge(0, 3, "ann"), new Entry.Acknowledge(0, 2, "late"));
    assertThat(log.strategy(0).mishaps.unacknowledged()).isZero();
  }

  @Test
  void eachLegOfACancelledGroupCounts() {
    log.commitCancellation(0, epoch, 1);
    log.commitCancellation(0, epoch, 0);

    assertThat(log.strategy(0).right.cancellations()).isEqualTo(3);
  }

  /** At a quadratic cost, it takes minutes. */
  @Test
  void aBurstOfCancellationsEndsAndCountsEachOnce() throws Throwable {
    HangGuard.run(Duration.ofSeconds(30), () -> log.commitBurstOfCancellations(0, epoch, 150_000));
    log.commitBurstOfCancellations(0, epoch, 10);

    assertThat(log.strategy(0).right.cancellations()).isEqualTo(150_000);
  }

  @Test
  void reportOfAnUnknownEpochHaltsEveryStrategy() {
    log.commit(SoloLog.deploy(1));
    log.commitReport(Report.Type.ACCEPTED, 0, epoch + 100);

    assertThat(log.state.suspension(log.strategy(1))).startsWith("history is lost");
    assertThat(log.alarms).singleElement().asString().startsWith("trading is halted");
  }

  @Test
  void logIsKeptUntilBothSitesHoldATrustedSnapshotAndANewerOne() {
    long checkpoint = log.commit(new Entry.Checkpoint());
    log.commit(hashes(Site.NORTH, checkpoint), hashes(Site.SOUTH, checkpoint));
    log.commit(
        held(Site.NORTH, epoch), new Entry.SnapshotsHeld(Site.SOUTH, 1, 0, oldEpoch, epoch, 0));
    assertThat(log.state.keepFrom()).isEqualTo(deployedAt + 1);

    log.commit(held(Site.SOUTH, oldEpoch));
    assertThat(log.state.keepFrom()).isEqualTo(oldEpoch + 1);

    log.commit(new Entry.SiteGone(Site.SOUTH));
    assertThat(log.state.keepFrom()).isEqualTo(epoch + 1);
    log.commit(new Entry.SiteBack(Site.SOUTH));
    assertThat(log.state.keepFrom()).as("once South is back").isEqualTo(oldEpoch + 1);
  }

  @Test
  void lastDrainThatCoversAWorkerDecides() {
    log.commit(new Entry.Handover(Site.NORTH, 0, true), new Entry.Handover(Site.NORTH, 2, false));

    assertThat(log.state.drained(Site.NORTH, 1)).isTrue();
    assertThat(log.state.drained(Site.NORTH, 2)).isFalse();
    assertThat(log.state.drained(Site.SOUTH, 1)).isFalse();
  }

  @Test
  void anOrderFromBeforeTheCloseIsNotAfterHoursThoughItsTickBearsALaterTime() {
    long open = log.commit(new Entry.Rules(Entry.Rules.LATEST, 9), new Entry.Session(0, 10, true));
    long close = log.commit(new Entry.Checkpoint(), new Entry.Session(1, 20, false));

    accept(open + 1, 21);
    assertThat(log.state.tradesAfterHours(log.strategy(0))).isFalse();
    accept(close + 1, 22);
    assertThat(log.state.tradesAfterHours(log.strategy(0))).isTrue();
  }

  @Test
  void anOrderIsAfterHoursThoughLogTimeHasNotMovedSinceTheClose() {
    log.commit(new Entry.Rules(Entry.Rules.LATEST, 9), new Entry.Session(0, 10, true));
    long close = log.commit(new Entry.Checkpoint(), new Entry.Session(1, 20, false));

    accept(close + 1, 20);
    assertThat(log.state.tradesAfterHours(log.strategy(0))).isTrue();
  }

  private void accept(long position, long causeNs) {
    Report report = new Report();
    report.epoch = epoch;
    report.order.id = OrderIds.of(position, 0);
    report.order.causeTimeNs = causeNs;
    log.appender.add(new UnsafeBuffer(report.toBytes()), 0, Report.BYTES);
    log.commit();
  }

  @Test
  void summaryRestoresEveryField() {
    StreamMessage.Source source = new StreamMessage.Source(5);
    log.commit(
        new Entry.Sources(source, source, new StreamMessage.Life(6, 7)),
        new Entry.Rules(Entry.Rules.LATEST, 9),
        new Entry.Session(0, 10, true),
        new Entry.Clock(11, 12, 13),
        hashes(Site.NORTH, epoch),
        held(Site.NORTH, epoch),
        new Entry.Handover(Site.NORTH, 1, true),
        new Entry.SiteGone(Site.NORTH),
        new Entry.HistoryLost("a reason"));

    assertThat(new LaneState(log.state.summary().get(), log.listener))
        .usingRecursiveComparison()
        .ignoringFields(
            "listener", "report", "byNumber", "sessionAt", "strategyEntries.state.sessionAt")
        .isEqualTo(log.state);
  }

  @Test
  void summaryThatIsEncodedLaterShowsNothingLater() {
    Supplier<byte[]> summary = log.state.summary();
    byte[] atOnce = summary.get();
    log.commit(
        hashes(Site.NORTH, epoch),
        held(Site.NORTH, epoch),
        new Entry.Handover(Site.NORTH, 1, true),
        new Entry.Release(0, epoch));

    assertThat(summary.get()).isEqualTo(atOnce).isNotEqualTo(log.state.summary().get());
  }

  private static Entry held(Site site, long older) {
    return new Entry.SnapshotsHeld(site, 1, 0, older, older + 1, older);
  }

  private static Entry hashes(Site site, long checkpoint) {
    return new Entry.Hashes(site, checkpoint, List.of(new Entry.Hash(0, 0, 42)));
  }

  @Test
  void aVersionOfALaterReleaseIsRefusedByName() {
    assertThatThrownBy(() -> log.commit(new Entry.Rules(Entry.Rules.LATEST + 1, 0, "9.1.0")))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("install release 9.1.0 or later");
  }

  @Test
  void aSiteThatIsGoneLetsNoStrategyTradeThatIsNotDeterministic() {
    log.commit(new Entry.Rules(Entry.Rules.LATEST, 0));
    publish(Site.NORTH, Site.SOUTH);
    publish(Site.NORTH, Site.SOUTH);
    assertThat(log.strategy(0).agreement.differedWhenRebuilt()).isTrue();

    log.commit(new Entry.SiteGone(Site.NORTH));
    publish(Site.SOUTH);
    assertThat(log.state.suspension(log.strategy(0))).contains("not deterministic");

    log.commit(new Entry.Rebuild(0));
    publish(Site.SOUTH);
    assertThat(log.state.suspension(log.strategy(0))).isEmpty();
  }

  /** Has each site publish a hash of its own for a new checkpoint. */
  private void publish(Site... sites) {
    long checkpoint = log.commit(new Entry.Checkpoint());
    long rebuild = log.strategy(0).agreement.rebuild();
    for (Site site : sites) {
      log.commit(
          new Entry.Hashes(site, checkpoint, List.of(new Entry.Hash(0, rebuild, site.ordinal()))));
    }
  }
}
