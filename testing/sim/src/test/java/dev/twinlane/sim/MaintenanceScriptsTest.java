package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.MaintenanceCover;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** While one member of a lane is in maintenance, no other may enter it. */
class MaintenanceScriptsTest {
  private final Script script = new Script(Setting.northTrades(1));

  @Test
  void logNodeStaysInMaintenanceThroughARestart() {
    script.command(new Entry.Maintenance(Site.NORTH, 0, true, "ann"));
    restart(NORTH_LOG);
    assertKeepsOut(NORTH_LOG, Names.WITNESS);

    script.command(new Entry.Maintenance(Site.NORTH, 0, false, "ann"));
    script.runMs(500);
    assertThat(obstacles(Names.WITNESS)).isEmpty();
  }

  @Test
  void logNodeInMaintenanceLeadsWhileTheOtherCannot() {
    script.command(new Entry.Maintenance(Site.NORTH, 0, true, "ann"));
    script.runMs(200);
    script.network.cut(Names.EXCHANGE, SOUTH_LOG);
    script.runMs(2000);
    assertThat(SmallDisks.ordersIn(script, 500)).isPositive();

    script.network.heal(Names.EXCHANGE, SOUTH_LOG);
    script.runMs(2500);
    assertThat(script.lane(SOUTH_LOG).member().role()).isEqualTo("leader");
    script.command(new Entry.Maintenance(Site.NORTH, 0, false, "ann"));
    script.finish();
  }

  @Test
  void gatewayInMaintenanceLeadsWhileTheOtherIsLowOnDisk() {
    Script atFix = new Script(Setting.longDay(1, true));
    atFix.command(new Entry.Maintenance(Site.SOUTH, 0, true, "ann"));
    atFix.runMs(2000);
    FakeVolume disk = atFix.node(NORTH_LOG).data();
    disk.setCapacityBytes(256 << 20);
    disk.setForeignBytes(243 << 20);
    atFix.runMs(2500);

    assertThat(SmallDisks.ordersIn(atFix, 500)).isPositive();
  }

  @Test
  void splitLeavesAHandedOverSiteOutThoughItLeads() {
    script.command(new Entry.Handover(Site.SOUTH, 0, true, "ann"));
    script.runMs(200);
    long splitNs = script.nowNs();
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.network.cut(SOUTH_LOG, NORTH_LOG);
    script.runMs(2000);

    assertThat(SmallDisks.ordersIn(script, 500)).isPositive();
    assertThat(script.tap.sentSince(splitNs)).allMatch(seen -> seen.site() == Site.NORTH);
  }

  @Test
  void witnessStaysInMaintenanceThoughItGetsAnEmptyDisk() {
    script.command(Entry.Maintenance.ofWitness(true, "ann"));
    script.powerOff(200, Names.WITNESS);
    script.node(Names.WITNESS).data().wipe();
    script.runMs(3000);
    assertKeepsOut(Names.WITNESS, NORTH_LOG);

    script.command(Entry.Maintenance.ofWitness(false, "ann"));
    restart(Names.WITNESS);
    assertThat(obstacles(NORTH_LOG)).noneMatch(why -> why.contains("maintenance"));
  }

  @Test
  void archiveThatHasRoomAgainKeepsNoNodeOutOfMaintenance() {
    script.runUntil(() -> script.count("log trimmed") > 0);
    SmallDisks.shrinkDisks(script);
    FakeVolume archive = script.node(SOUTH_LOG).archive();
    SmallDisks.fill(archive);
    script.runUntil(
        () -> script.node(SOUTH_LOG).alarms().stream().anyMatch(line -> line.contains("lane0: ")));
    script.runMs(3000);
    assertThat(obstacles(NORTH_LOG)).anyMatch(why -> why.contains("archive"));

    archive.setCapacityBytes(1L << 30);
    script.runMs(4000);
    assertThat(obstacles(NORTH_LOG)).isEmpty();
    assertThat(script.health().alerts()).anyMatch(alert -> alert.line().contains("ArchiveFull"));
  }

  private void restart(String node) {
    script.powerOff(200, node);
    script.runMs(1500);
  }

  private void assertKeepsOut(String node, String other) {
    assertThat(obstacles(other)).anyMatch(why -> why.matches(node + ".*in maintenance"));
    assertThat(script.health().alerts())
        .anyMatch(alert -> alert.line().contains("NodeInMaintenance"));
  }

  private List<String> obstacles(String node) {
    script.health();
    return new MaintenanceCover(script.stage.plan.topology(), node, script.stage.operator.survey())
        .withoutIt();
  }
}
