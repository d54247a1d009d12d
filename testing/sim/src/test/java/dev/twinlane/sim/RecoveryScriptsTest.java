package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.SiteLoss;
import dev.twinlane.admin.health.StatusText;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lost or spoiled state comes back, with the operator's help where that is needed. */
class RecoveryScriptsTest {
  @Seeds
  void rebootWhileAnotherMemberIsGoneWaitsForAVouch(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 12 * SECOND_NS;
    Script script = new Script(setting);
    script.powerOff(7000, NORTH_LOG, NORTH_WORKER);
    script.awaitTradingFrom(Site.SOUTH);
    script.powerOff(100, SOUTH_LOG);
    script.runMs(500);
    long stoppedNs = script.nowNs();
    script.runMs(2000);
    assertThat(script.lane(SOUTH_LOG).member().waiting()).contains("north", "vouch");
    assertThat(script.tap.sentSince(stoppedNs)).isEmpty();

    assertThat(script.ask("south.log/0", new AdminMessage.Vouch(false)))
        .isEqualTo(AdminMessage.Answer.DONE);
    script.awaitTradingFrom(Site.SOUTH);
    assertThat(script.node(NORTH_LOG).up()).isFalse();
    script.finish();
  }

  @Seeds
  void fullWitnessPausesTradingUntilTheLostSiteIsDeclaredGone(long seed) {
    Setting setting = new Setting(seed);
    setting.witnessQuotaBytes = 1 << 20;
    setting.marketNs = 28 * SECOND_NS;
    Script script = new Script(setting);
    FakeNode witness = script.node(Names.WITNESS);
    script.powerOff(22_000, NORTH_LOG, NORTH_WORKER);
    script.runUntil(() -> alarmed(witness, "over half of its quota"));
    script.awaitTradingFrom(Site.SOUTH);
    script.runUntil(() -> alarmed(witness, "at its quota"));
    script.runMs(1000);
    long fullNs = script.nowNs();
    script.runMs(1000);
    assertThat(script.tap.sentSince(fullNs)).isEmpty();

    script.command(new Entry.SiteGone(Site.NORTH));
    script.awaitTradingFrom(Site.SOUTH);
    script.runUntil(() -> script.node(NORTH_LOG).up());
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS)).isNotEmpty();
    assertThat(witness.data().usedBytes()).isLessThan(setting.witnessQuotaBytes);
    script.finish();
  }

  @Seeds
  void siteStopsBeingGoneWithItsLogNodeAndTheWitnessCoversItsNextAbsence(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 14 * SECOND_NS;
    Script script = new Script(setting);
    script.powerOff(9000, NORTH_WORKER);
    script.powerOff(2000, NORTH_LOG);
    script.command(new Entry.SiteGone(Site.NORTH));
    script.runMs(1000);
    assertThat(script.lane(SOUTH_LOG).goneSite()).isEqualTo("north");
    script.runMs(2500);
    assertThat(script.lane(SOUTH_LOG).goneSite()).isEmpty();

    script.powerOff(2000, NORTH_LOG);
    script.runMs(1500);
    script.powerOff(1000, SOUTH_LOG);
    script.node(SOUTH_LOG).data().wipe();
    script.finish();
  }

  @Seeds
  void jarsOutliveTheLossOfBothLogDisksInTurn(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.powerOff(100, NORTH_LOG);
    script.node(NORTH_LOG).data().wipe();
    // The other site's disk goes before this one has replayed far enough to ask for a jar.
    long recoveries = script.count("log recovered");
    script.runUntil(() -> script.count("log recovered") > recoveries);
    script.powerOff(100, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER);
    script.node(SOUTH_LOG).data().wipe();
    script.finish();
  }

  @Seeds
  void exchangeEchoesNoTimeThatItsStalledDiskHoldsBack(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.node(Names.EXCHANGE).stallDisk(true);
    script.runMs(1100);
    long frozenNs = script.nowNs();
    script.world.after(SECOND_NS, () -> script.node(Names.EXCHANGE).stallDisk(false));
    int echo = VenueMessage.CODEC.tagOf(VenueMessage.Echo.class);
    script.tap.strikeAt(
        frame -> !frame.arriving() && frame.is(VenueMessage.SERVICE, echo), frame -> {});
    assertThat(script.nowNs() - frozenNs)
        .as("the wait for an echo")
        .isGreaterThanOrEqualTo(SECOND_NS);
    script.finish();
  }

  @Seeds
  void h6DivergenceOfALaggingReplicaSuspendsItsStrategyUntilBothAreRebuilt(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.node(SOUTH_WORKER).pause();
    script.runMs(2000);
    script.stage.checks.replicas().plant("south.worker1/0", 0, () -> {});
    script.node(SOUTH_WORKER).resume();
    script.runUntil(() -> alarmed(script.node(NORTH_LOG), "juggler-0 is suspended"));
    assertThat(script.lane(NORTH_LOG).strategies())
        .filteredOn(status -> !status.trading())
        .extracting(StatusMessage.StrategyStatus::name)
        .containsExactly("juggler-0");

    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
    for (String worker : List.of(NORTH_WORKER, SOUTH_WORKER)) {
      assertThat(script.node(worker).notes())
          .filteredOn(note -> note.startsWith("rebuilding"))
          .containsExactly("rebuilding juggler-0");
    }
  }

  @Seeds
  void siteCannotBeLostUntilOneThatWasGoneHasItsLogAgain(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 12 * SECOND_NS;
    Script script = new Script(setting);
    script.node(SOUTH_LOG).pause();
    script.runMs(500);
    script.command(new Entry.SiteGone(Site.SOUTH));
    // A suspended strategy needs no standby, so only the log can stand in the way.
    script.stage.checks.replicas().starve(Site.NORTH, true);
    script.stage.plan.deployments().forEach(d -> script.command(new Entry.Rebuild(d.strategy())));
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.network.cut(SOUTH_LOG, NORTH_LOG);
    script.runMs(2000);
    script.node(SOUTH_LOG).resume();
    script.runMs(1000);
    script.health();

    assertThat(
            SiteLoss.obstacles(
                script.stage.plan.topology(), Site.NORTH, script.stage.operator.survey()))
        .contains("south.log/0 may lack log that the witness no longer has");
    script.network.healAll();
    script.stage.checks.replicas().starve(Site.NORTH, false);
    script.finish();
    script.health();
    assertThat(
            SiteLoss.obstacles(
                script.stage.plan.topology(), Site.NORTH, script.stage.operator.survey()))
        .isEmpty();
  }

  @Seeds
  void h6PowerFailsAtEachStepOfTheEmittersSnapshots(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 300 * SECOND_NS; // each return home that fails doubles the wait, up to 16 s
    Script script = new Script(setting);
    FakeNode worker = script.node(NORTH_WORKER);
    for (int calls = 0; calls < 12; calls++) {
      script.awaitHealth();
      int lives = worker.lives();
      worker.afterDiskCalls(calls, worker::powerLoss);
      script.runUntil(() -> worker.lives() > lives);
    }
    script.runMs(Math.max(0, 50_000 - script.nowNs() / 1_000_000));
    script.awaitHealth();
    script.world.after(
        2 * SECOND_NS,
        () -> script.stage.operator.askExchange(new ExchangeControl.Close(1), status -> {}));
    script.finish();
    assertThat(script.count("log trimmed")).as("so each restart needed a snapshot").isPositive();
  }

  @Seeds
  void wipedWorkerIsRebuiltFromItsTwinOnceTheLogIsTrimmed(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.runMs(3000);
    assertThat(script.lane(NORTH_LOG).member().firstPosition()).isGreaterThan(1000);
    script.powerOff(500, NORTH_WORKER);
    script.node(NORTH_WORKER).data().wipe();
    script.awaitTradingFrom(Site.SOUTH);
    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.worker(NORTH_WORKER).snapshots().fetched()).isEqualTo(Setting.KINDS.size());
    script.finish();
  }

  @Test
  void siteThatIsHandedOverStepsInForATwinThatIsDownAndSaysSo() {
    Script script = new Script(new Setting(1));
    script.command(new Entry.Handover(Site.NORTH, 0, true));
    script.awaitTradingFrom(Site.SOUTH);
    assertThat(script.health().alerts())
        .noneMatch(alert -> alert.name() == AlertKind.SITE_STEPS_IN);
    script.powerOff(3000, SOUTH_WORKER);
    script.awaitTradingFrom(Site.NORTH);
    assertThat(StatusText.lines(script.health()))
        .anyMatch(line -> line.contains("SiteStepsIn (warning) north.worker1"));

    script.awaitTradingFrom(Site.SOUTH);
    assertThat(script.health().alerts())
        .noneMatch(alert -> alert.name() == AlertKind.SITE_STEPS_IN);
  }

  @Seeds
  void handoverAndTheMoveHomeCancelAndResendNothing(long seed) {
    Script script = new Script(new Setting(seed));
    script.command(new Entry.Handover(Site.NORTH, 0, true));
    script.awaitTradingFrom(Site.SOUTH);
    long awayNs = script.nowNs();
    script.runMs(2000);
    assertThat(script.tap.sentSince(awayNs)).allMatch(seen -> seen.site() == Site.SOUTH);

    script.command(new Entry.Handover(Site.NORTH, 0, false));
    script.finish();
    assertThat(script.count("entry Release")).isGreaterThanOrEqualTo(4);
    assertThat(script.count("cancelled")).isZero();
    assertThat(script.tap.sent).extracting(Tap.Seen::intent).doesNotHaveDuplicates();
  }

  @Seeds
  void outcomesOutliveTheArchivedLog(long seed) throws IOException {
    Setting setting = Setting.northTrades(seed);
    setting.archiveRetentionMs = 500;
    Script script = new Script(setting);
    script.finish();
    script.runMs(10_000);

    List<String> accepted =
        script.tap.reports(Report.Type.ACCEPTED).stream()
            .map(heard -> heard.report().order)
            .map(order -> OrderIds.text(7, 0, order.strategy, order.id))
            .distinct()
            .toList();
    for (String node : List.of(NORTH_LOG, SOUTH_LOG)) {
      FakeDisk archive = script.firstLane(node).archive();
      Trail trail = new StoredTrail(List.of(archive), 7, 0);
      assertThat(archive.list())
          .noneMatch(name -> name.startsWith("lane0-at1-to") && name.endsWith(".archive1"));
      assertThat(reports(trail, Report.Type.ACCEPTED))
          .map(order -> OrderIds.text(7, 0, order.strategy, order.id))
          .isNotEmpty()
          .containsExactlyElementsOf(accepted);
      assertThat(reports(trail, Report.Type.FILL)).hasSize((int) script.count("fill"));
      for (Order order : reports(trail, Report.Type.ACCEPTED)) {
        assertThat(trail.about(order.strategy, order.id).cause()).isNotEmpty();
      }
    }
  }

  static List<Order> reports(Trail trail, Report.Type type) throws IOException {
    List<Order> found = new ArrayList<>();
    var query = new Trail.Query(1, new int[0], 0, Long.MAX_VALUE, Trail.Query.bit(type), false);
    while (query.position() != Trail.END) {
      Trail.Step step =
          trail.read(
              query,
              (timeNs, buffer, record) -> {
                Report report = new Report();
                report.read(buffer, Records.body(record), Records.bodyLength(buffer, record));
                found.add(report.order);
              });
      query = query.at(step.next());
    }
    return found;
  }

  private static boolean alarmed(FakeNode node, String words) {
    return node.alarms().stream().anyMatch(alarm -> alarm.contains(words));
  }
}
