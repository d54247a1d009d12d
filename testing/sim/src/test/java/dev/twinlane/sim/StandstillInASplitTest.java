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
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sites are cut apart, and for 5 s the witness has no room, so nothing commits. */
class StandstillInASplitTest {
  private static final long DISK_BYTES = 1L << 30;

  @Test
  @ExpectedToFail("NC34: a chosen site that works off a backlog looks like one that stays late")
  void siteThatWorksOffTheBacklogKeepsTheChoice() {
    assertThat(sitesThatTrade(1000)).hasSize(1);
  }

  @Test
  void siteThatStaysLateLosesIt() {
    assertThat(sitesThatTrade(5000)).hasSize(2);
  }

  /** Only a leader takes the ticks that have gathered, so only its link is backed up. */
  private static List<Site> sitesThatTrade(long backedUpMs) {
    Setting setting = new Setting(1);
    setting.marketNs = 30 * SECOND_NS;
    Script script = new Script(setting);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1500);
    long fromNs = script.nowNs();
    script.runMs(200);
    String chosen = Names.logNode(script.tap.sentSince(fromNs).get(0).site());

    FakeVolume disk = script.node(Names.WITNESS).data();
    disk.setCapacityBytes(DISK_BYTES);
    disk.setForeignBytes(DISK_BYTES);
    script.runMs(5000);
    disk.setForeignBytes(0);
    script.network.slowOneWay(Names.EXCHANGE, chosen, 300 * MILLISECOND_NS);
    script.runMs(backedUpMs);
    script.network.slowOneWay(Names.EXCHANGE, chosen, 0);
    script.runMs(4000);
    return script.tap.sentSince(fromNs).stream().map(Tap.Seen::site).distinct().toList();
  }
}
