package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Reports about fills that have left the gateway's memory. */
class OldFillsTest extends ScriptedOrder {
  private static final int KEPT = 20_000;
  private static final List<Site> SITES = List.of(Site.values());

  private int total;

  private void burst(int count, IntFunction<String> fields) {
    String terms = about(id, "");
    rig.venue.call(
        venue -> {
          for (int i = 1; i <= count; i++) {
            venue.session(login).send("8", fields.apply(i) + terms);
          }
        });
  }

  private void fill(int count) {
    burst(count, i -> "17=E%d|150=F|32=1|31=99|14=%<d|151=1|".formatted(++total));
    rig.await(() -> filled(id) == total);
  }

  private void assertThatABustIsBooked(String fill) {
    report("17=B%s|19=%<s|150=H|14=%d|151=1|".formatted(fill, --total));
    rig.await(() -> filled(id) == total);
  }

  @Test
  void aBustMayNameACorrectionThatStillWaits() {
    fill(KEPT + 600);
    burst(1, i -> "17=C1|19=E1|150=G|32=1|31=98|14=%d|151=1|".formatted(total));
    assertThatABustIsBooked("C1");
  }

  @Test
  void eachSitesDiskMakesUpForTheOthersGap() {
    fill(KEPT + 600);
    for (Site site : SITES) {
      rig.world.runFor(6 * SECOND);
      rig.node(site).crash();
      fill(600);
      rig.world.runFor(12 * SECOND);
      rig.node(site).data().wipe();
      rig.node(site).restart();
      rig.awaitLogins();
    }
    report("17=B1|19=NEVER|150=H|14=%d|151=1|".formatted(total));
    awaitStop("\"NEVER\"");
  }

  @Test
  void aFewOutlastASummaryAndTheLossOfPower() {
    fill(KEPT + 300);
    rig.world.runFor(12 * SECOND);
    SITES.forEach(site -> rig.node(site).powerLoss());
    SITES.forEach(site -> rig.node(site).restart());
    assertThatABustIsBooked("E1");
  }

  @Test
  void theyWaitInTheLogWhileBothArchivesAreFull() {
    SITES.forEach(site -> rig.node(site).archive().setCapacityBytes(1));
    fill(KEPT + 1400);
    rig.world.runFor(12 * SECOND);
    SITES.forEach(site -> rig.node(site).archive().setCapacityBytes(1L << 40));
    rig.world.runFor(12 * SECOND);
    SITES.forEach(site -> rig.node(site).crash());
    SITES.forEach(site -> rig.node(site).restart());
    assertThatABustIsBooked("E1");
  }

  @Test
  void theDisksTellALateFillFromARepeat() {
    accept();
    String old = rig.place(Order.Kind.NEW, "", 100);
    String then = "60=" + FixValues.timestampText(rig.timeNs()) + "|150=F|31=99|39=4|151=0|";
    report(old, then + "17=OLD|32=30|14=30|");
    forgetEndedOrders();
    fill(KEPT + 100);
    report(old, then + "17=OLD|32=30|14=30|");
    report(old, then + "17=LATE|32=50|14=80|");
    report(old, then + "17=LATE|32=50|14=80|");
    assertThatTheLoginsGoOn();
    assertThat(filled(old)).isEqualTo(80);
  }

  @Test
  void aFillIsFoundAsItWasCorrectedHoweverManyCorrectionsFollow() {
    fill(KEPT / 2 + 600);
    int told = story.size();
    burst(total, i -> "17=C%d|19=E%<d|150=G|32=1|31=98|14=%d|151=1|".formatted(i, total));
    rig.await(() -> story.size() == told + 2 * total);
    assertThatABustIsBooked("E1");
    assertThat(rig.lane.reports.get(story.size() - 1).fillPrice).isEqualTo(980_000);
  }

  @Test
  void aBustOfAFillThatWholeDisksLackStopsTheLoginWithoutAWait() {
    fill(KEPT + 100);
    report("17=B1|19=NEVER|150=H|14=%d|151=1|".formatted(total));
    awaitStop("\"NEVER\"");
  }
}
