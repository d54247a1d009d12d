package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The witness holds less than the ticks that a leader lets the feed send ahead. */
class SmallWitnessScriptsTest {
  @ParameterizedTest
  @ValueSource(strings = {SOUTH_LOG, Names.WITNESS})
  void siteGoneFreesItAfterARestart(String node) {
    Setting setting = Setting.northTrades(1);
    setting.witnessQuotaBytes = 64 << 10;
    setting.logMemoryBytes = 2 << 20;
    setting.marketNs = 60 * SECOND_NS;
    Script script = new Script(setting);
    script.powerOff(100_000, NORTH_LOG, NORTH_WORKER);
    script.runMs(15_000);
    script.node(node).crash();
    script.runMs(3000);

    script.command(new Entry.SiteGone(Site.NORTH));
    script.awaitTradingFrom(Site.SOUTH);
  }

  /** A file system in a full pool shows its own files as its whole size. */
  @Test
  void witnessThatStartedOnADiskWithNoSizeServesOnceThatHasGrown() {
    Script script = new Script(Setting.northTrades(1));
    FakeVolume disk = script.node(Names.WITNESS).data();
    disk.setCapacityBytes(1);
    script.node(Names.WITNESS).crash();
    script.runMs(500);
    disk.setCapacityBytes(2 << 20);
    script.runMs(1000);

    script.powerOff(100_000, NORTH_LOG, NORTH_WORKER);
    script.awaitTradingFrom(Site.SOUTH);
  }

  @Seeds
  void siteGoneFreesItOfTheGatewaysLogToo(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.fix = new FixPlan(1, List.of("ORDERS1", "ORDERS2"), List.of("DATA1"), true, 0);
    setting.witnessQuotaBytes = 64 << 10;
    // The lane logs few of the ticks, so the room that it gives back is too little for the gateway.
    setting.ticksPerSecond = 5000;
    setting.symbols = strategy -> new int[] {2, 3};
    setting.marketNs = 60 * SECOND_NS;
    Script script = new Script(setting);
    script.powerOff(100_000, NORTH_LOG, NORTH_WORKER);
    script.runUntil(
        () ->
            script.node(Names.WITNESS).alarms().stream()
                .anyMatch(alarm -> alarm.contains("at its quota")));
    script.runMs(3000);

    script.command(new Entry.SiteGone(Site.NORTH));
    script.awaitTradingFrom(Site.SOUTH);
  }
}
