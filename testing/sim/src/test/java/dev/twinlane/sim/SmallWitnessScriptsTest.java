package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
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
}
