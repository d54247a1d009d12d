package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WholeSecondsTest {
  @Test
  void aDelayWithinTheVenuesSecondIsSeen() {
    Rig rig = Rig.scripted("A");
    rig.session("DATA1").wholeSeconds = true;
    rig.world.runFor(2 * SECOND - rig.timeNs() % SECOND + 50 * MS);
    rig.world.network().hiccup(Rig.VENUE, rig.login("DATA1").holder() + ".log", 220 * MS);
    long sentNs = rig.timeNs();
    long ticks = rig.lane.ticks;
    rig.send("DATA1", "X", "268=1|279=0|269=2|55=AAA|270=7|271=2|");
    rig.await(() -> rig.lane.ticks > ticks);
    assertThat(rig.lane.lastTicksNs - sentNs).isBetween(-MS, 110 * MS);
  }
}
