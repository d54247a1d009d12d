package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDoubtTest {
  private final Rig rig = Rig.scripted("A");

  @ParameterizedTest
  @CsvSource({
    "W, 262=SNAP1|55=AAA|268=1|269=0|270=9|271=1|, 10, 2",
    "W, 262=SNAP1|55=AAA|268=2|269=0|270=10|271=1|269=0|270=9|271=1|, 10, 1",
    "Y, 262=SNAP1|, 10, 2",
    "j, 379=SNAP1|, 10, 2",
    "0, '', 150, 2"
  })
  void ticksWaitForASnapshotButNotForLong(String type, String answer, int withinMs, int told) {
    rig.send("DATA1", "W", "55=AAA|268=1|269=0|270=10|271=1|");
    var data = rig.session("DATA1");
    // The market's own answer is held back, and gives up its number.
    data.losing = sent -> sent.type().equals("W") && sent.get(262).isEmpty() && data.next-- > 0;
    long ticks = rig.lane.ticks;
    int gaps = rig.lane.feedNews.size();
    rig.send("DATA1", "X", "268=2|279=0|269=0|55=AAA|270=9|271=1|279=0|269=2|55=BBB|270=7|271=2|");
    assertThat(rig.session("DATA1").heard("V").get(2).get(263)).isEqualTo("0");
    assertThat(rig.lane.ticks).isEqualTo(ticks);

    rig.send("DATA1", type, answer);
    rig.world.runFor(withinMs * MS);
    assertThat(rig.lane.ticks).isEqualTo(ticks + told);
    assertThat(rig.lane.feedNews).hasSize(gaps);
  }

  @Test
  void ticksThatFillSeveralRunsAtOnceAllReachTheLane() {
    long ticks = rig.lane.ticks;
    int gaps = rig.lane.feedNews.size();
    String trades = "268=1600|" + "279=0|269=2|55=AAA|270=7|271=2|".repeat(1600);
    for (int message = 0; message < 10; message++) {
      rig.venue.call(agent -> agent.session("DATA1").send("X", trades));
    }
    rig.world.runFor(100 * MS);
    assertThat(rig.lane.ticks).isEqualTo(ticks + 16_000);
    assertThat(rig.lane.feedNews).hasSize(gaps);
  }

  @Test
  void aLongNoticeCostsNoData() {
    int gaps = rig.lane.feedNews.size();
    String text = "x".repeat(5000);
    rig.send("DATA1", "B", "148=" + text + "|33=1|58=" + text + "|149=" + text + "|");
    rig.world.runFor(100 * MS);
    assertThat(rig.lane.feedNews).hasSize(gaps);
  }
}
