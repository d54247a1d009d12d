package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.brief;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.wire.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The exchange trades on with one copy of its journal, but only while the archive hangs. */
class HangingArchiveTest {
  private static final int ORDERS = 200;

  private final Rig rig = Rig.plain();
  private final FakeEndpoint<Peer> north = rig.emitter("north.worker1");
  private final Peer reader = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();

  @Test
  void reportsLeaveMeanwhileAndTheArchiveCatchesUp() {
    tradeWhileItHangs();
    assertThat(reader.reports()).hasSize(1 + ORDERS);
    assertThat(brief(rig.allReports())).isEqualTo(brief(reader.reports()));
    assertThat(rig.node.alarms()).singleElement().asString().contains("archive does not answer");

    rig.archive.answer();
    rig.runMs(500);
    assertThat(rig.exchange.disk().list()).hasSize(1);
    List<String> reports = brief(reader.reports());
    rig.node.powerLoss();
    rig.node.data().wipe();
    rig.node.restart();
    assertThat(brief(rig.allReports())).isEqualTo(reports);
  }

  @Test
  void aPowerLossMeanwhileLosesNothing() {
    tradeWhileItHangs();
    List<String> reports = brief(reader.reports());
    rig.node.powerLoss();
    rig.node.restart();
    rig.archive.answer();

    assertThat(brief(rig.allReports())).isEqualTo(reports).hasSize(1 + ORDERS);
  }

  @Test
  void reportsWaitForBothCopiesAgainAfterwards() {
    tradeWhileItHangs();
    rig.archive.answer();
    rig.runMs(500);
    rig.archive.hang();
    submit(north, 5, idle(ORDERS + 1));
    rig.runMs(200);

    assertThat(reader.reports()).hasSize(1 + ORDERS);
  }

  @Test
  void aPauseOfTheProcessIsNotTakenForAHang() {
    rig.archive.hang();
    fence(north, 5);
    rig.runMs(20);
    rig.node.pauseFor(3 * Rig.SECOND);
    rig.runMs(3100);

    assertThat(reader.reports()).isEmpty();
    assertThat(rig.node.alarms()).isEmpty();
  }

  private void tradeWhileItHangs() {
    rig.open();
    fence(north, 5);
    rig.runMs(50);
    rig.archive.hang();
    for (int id = 1; id <= ORDERS; id++) {
      submit(north, 5, idle(id));
      rig.runMs(10);
    }
    rig.runMs(50);
  }
}
