package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North's small data disk stays nearly full of its own log. */
class FullDiskAtAFixVenueTest {
  @Test
  @ExpectedToFail("intents expire while one site's data disk fills")
  void soundSiteTradesOn() {
    tradesOn(false);
  }

  @Test
  @ExpectedToFail("trading stops for seconds while one site's data disk fills")
  void soundSiteTradesOnThoughItIsInMaintenance() {
    tradesOn(true);
  }

  private static void tradesOn(boolean inMaintenance) {
    Script script = new Script(Setting.longDay(1, true));
    if (inMaintenance) {
      script.command(new Entry.Maintenance(Site.SOUTH, 0, true, "ann"));
    }
    script.runMs(2000);
    FakeVolume disk = script.node(Script.NORTH_LOG).data();
    for (int i = 0; i < 60; i++) {
      disk.setCapacityBytes(disk.usedBytes() * 21 / 20);
      script.runMs(50);
    }

    assertThat(script.tap.sentSince(script.nowNs() - 500 * MILLISECOND_NS)).isNotEmpty();
    assertThat(script.count("cancelled")).isZero();
  }
}
