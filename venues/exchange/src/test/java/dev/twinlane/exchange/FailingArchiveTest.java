package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.brief;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.wire.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that befalls its archive stops a running exchange, or costs it an entry. */
class FailingArchiveTest {
  private static final int ORDERS = 100;

  private final Rig rig = Rig.plain();
  private final FakeVolume archive = rig.node.archive();
  private final FakeEndpoint<Peer> north = rig.emitter("north.worker1");
  private final Peer reader = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
  private int orders;

  @BeforeEach
  void tradeForAWhile() {
    rig.open();
    fence(north, 5);
    trade();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "read-only", "syncs fail"})
  void reportsLeaveMeanwhileAndTheArchiveCatchesUp(String fault) {
    ail(fault, true);
    trade();
    List<String> reports = brief(reader.reports());
    assertThat(reports).hasSize(1 + orders);
    assertThat(brief(rig.allReports())).isEqualTo(reports);
    assertThat(rig.node.alarms()).singleElement().asString().contains("the archive fails");
    assertThat(saysOneCopy()).isTrue();

    ail(fault, false);
    rig.runMs(2000);
    assertThat(saysOneCopy()).isFalse();
    assertBothCopiesHold(reports);
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "read-only", "syncs fail"})
  void itRestartsMeanwhileAndLosesNothing(String fault) {
    ail(fault, true);
    trade();
    List<String> reports = brief(reader.reports());
    rig.node.powerLoss();
    rig.node.restart();
    assertThat(brief(rig.allReports())).isEqualTo(reports).hasSize(1 + orders);

    ail(fault, false);
    rig.runMs(2000);
    assertBothCopiesHold(reports);
  }

  @Test
  void onlyAReaderOfOldReportsWaitsWhileTheArchiveCannotBeRead() {
    archive.failReads(true);
    Peer late = rig.subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
    submit(north, 5, idle(1));
    trade();
    assertThat(reader.reports()).hasSize(1 + orders);
    assertThat(late.reports()).isEmpty();

    archive.failReads(false);
    rig.runMs(2000);
    assertThat(brief(late.reports())).isEqualTo(brief(reader.reports()));
  }

  @Test
  void aCsvThatFindsNoRoomIsRefused() {
    ail("full", true);
    FakeEndpoint<Peer> operator = rig.connect("operator", ExchangeControl.SERVICE);
    operator.call(peer -> peer.send(ExchangeControl.CODEC.toBytes(new ExchangeControl.WriteCsv())));
    trade();

    assertThat(operator.agent().frames).isEmpty();
    assertThat(reader.reports()).hasSize(1 + orders);
  }

  private void assertBothCopiesHold(List<String> reports) {
    assertThat(rig.exchange.disk().list()).hasSize(1);
    rig.node.powerLoss();
    rig.node.data().wipe();
    rig.node.restart();
    assertThat(brief(rig.allReports())).isEqualTo(reports);
  }

  private boolean saysOneCopy() {
    var beats = reader.messages(StreamMessage.CODEC, StreamMessage.Heartbeat.class);
    return beats.get(beats.size() - 1).oneCopy();
  }

  private void ail(String fault, boolean on) {
    switch (fault) {
      case "full" -> archive.setCapacityBytes(on ? archive.usedBytes() : Long.MAX_VALUE);
      case "read-only" -> archive.setReadOnly(on);
      default -> archive.failSyncs(on);
    }
  }

  private void trade() {
    for (int i = 0; i < ORDERS; i++) {
      submit(north, 5, idle(++orders));
      rig.runMs(10);
    }
    rig.runMs(50);
  }
}
