package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WholeSecondsTest {
  @ParameterizedTest
  @CsvSource({"0, 800", "3, 0"})
  void slowOrRefusedEchoesCostNoTicks(String type, int afterMs) {
    Rig rig = Rig.scripted("A");
    var data = rig.session("DATA1");
    data.wholeSeconds = true;
    data.onTestRequest =
        test ->
            rig.world.after(
                afterMs * MS,
                () -> rig.venue.call(venue -> data.send(type, "372=1|112=" + test.get(112) + "|")));
    rig.market().quoteRatio = 0.1;
    int news = rig.lane.feedNews.size();
    rig.world.runFor(5 * SECOND);
    assertThat(rig.lane.feedNews).as("gaps").hasSize(news);
  }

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
