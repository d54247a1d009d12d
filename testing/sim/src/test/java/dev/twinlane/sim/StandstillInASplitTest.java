package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sites are cut apart, and for 5 s the witness has no room, so nothing commits. */
class StandstillInASplitTest {
  private static final long DISK_BYTES = 1L << 30;

  private long fromNs;

  /** Both workers fall behind the log, and the other site's is the first to be level again. */
  @Seeds
  void siteWhoseWorkerReplaysTheBacklogKeepsTheChoice(long seed) {
    Script script = start(new Setting(seed));
    Site chosen = split(script);
    slowDown(script, chosen, 600_000);
    slowDown(script, chosen.other(), 300_000);
    standStill(script);
    script.runMs(5000);

    assertThatOnlyItTrades(script, chosen);
  }

  /** Only a leader takes the ticks that have gathered, so only its link is backed up. */
  @Seeds
  void siteWhoseLinkCarriesTheBacklogKeepsTheChoice(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.timeoutMs = 40;
    setting.ticksPerSecond = 2000;
    setting.logMemoryBytes = 4 << 20;
    Script script = start(setting);
    Site chosen = split(script);
    script.network.throttle(Names.EXCHANGE, NORTH_LOG, 500_000);
    script.network.throttle(Names.EXCHANGE, SOUTH_LOG, 500_000);
    standStill(script);
    script.runMs(5000);

    assertThatOnlyItTrades(script, chosen);
  }

  @Test
  void siteThatStaysLateLosesIt() {
    Script script = start(new Setting(1));
    String chosen = Names.logNode(split(script));
    standStill(script);
    script.network.slowOneWay(Names.EXCHANGE, chosen, 300 * MILLISECOND_NS);
    script.runMs(5000);
    script.network.slowOneWay(Names.EXCHANGE, chosen, 0);
    script.runMs(4000);

    assertThat(sitesThatTrade(script)).hasSize(2);
  }

  @Seeds
  void siteWhoseWorkerDoesNotGainOnTheBacklogLosesIt(long seed) {
    Script script = start(new Setting(seed));
    Site chosen = split(script);
    standStill(script);
    slowDown(script, chosen, 3 * MILLISECOND_NS);
    script.runMs(1000);

    assertThat(choices(script)).isEqualTo(2);
  }

  private static Script start(Setting setting) {
    setting.marketNs = 30 * SECOND_NS;
    return new Script(setting);
  }

  /** Returns the site that is chosen. */
  private Site split(Script script) {
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1500);
    fromNs = script.nowNs();
    script.runMs(200);
    return sitesThatTrade(script).get(0);
  }

  private static void standStill(Script script) {
    FakeVolume disk = script.node(Names.WITNESS).data();
    disk.setCapacityBytes(DISK_BYTES);
    disk.setForeignBytes(DISK_BYTES);
    script.runMs(5000);
    disk.setForeignBytes(0);
  }

  private static void slowDown(Script script, Site site, long workNs) {
    for (int strategy = 0; strategy < Setting.KINDS.size(); strategy++) {
      script.stage.checks.replicas().slow(site, strategy, workNs);
    }
  }

  private void assertThatOnlyItTrades(Script script, Site chosen) {
    assertThat(sitesThatTrade(script)).containsExactly(chosen);
    assertThat(choices(script)).isOne();
    long cancelled = script.count("cancelled");
    script.awaitTradingFrom(chosen);
    assertThat(script.count("cancelled")).as("expired after the backlog").isEqualTo(cancelled);
  }

  private static long choices(Script script) {
    return script.node(Names.WITNESS).alarms().stream()
        .filter(alarm -> alarm.contains("is chosen"))
        .count();
  }

  private List<Site> sitesThatTrade(Script script) {
    return script.tap.sentSince(fromNs).stream().map(Tap.Seen::site).distinct().toList();
  }
}
