package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import org.junit.jupiter.api.Test;

/** North's small data disk stays nearly full of its own log. */
class FullDiskAtAFixVenueTest {
  @Test
  void soundSiteTradesOn() {
    Script script = fillNorthsDisk(false, 2000, 5);
    assertTrading(script);
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  void soundSiteTradesOnThoughItIsInMaintenance() {
    long expired = expiredInMaintenance(2000, 5);
    // The cost depends on which write the disk refuses first.
    for (int fromMs = 2000; fromMs < 2500; fromMs += 130) {
      expired += expiredInMaintenance(fromMs, 1);
    }
    assertThat(expired).as("expired intents").isZero();
  }

  private static long expiredInMaintenance(int fromMs, int percentFree) {
    Script script = fillNorthsDisk(true, fromMs, percentFree);
    script.node(Script.NORTH_LOG).data().setCapacityBytes(1L << 30);
    script.runMs(3000);
    assertTrading(script);
    return script.count("cancelled");
  }

  private static Script fillNorthsDisk(boolean inMaintenance, int fromMs, int percentFree) {
    Script script = new Script(Setting.longDay(1, true));
    if (inMaintenance) {
      script.command(new Entry.Maintenance(Site.SOUTH, 0, true, "ann"));
    }
    script.runMs(fromMs);
    FakeVolume disk = script.node(Script.NORTH_LOG).data();
    for (int i = 0; i < 60; i++) {
      disk.setCapacityBytes(disk.usedBytes() * (100 + percentFree) / 100);
      script.runMs(50);
    }
    return script;
  }

  private static void assertTrading(Script script) {
    assertThat(script.tap.sentSince(script.nowNs() - 500 * MILLISECOND_NS)).isNotEmpty();
  }
}
