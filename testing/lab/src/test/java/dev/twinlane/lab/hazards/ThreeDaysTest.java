package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.column;
import static dev.twinlane.lab.hazards.Played.last;
import static dev.twinlane.lab.hazards.Played.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.hazards.Played.Row;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreeDaysTest {
  @Test
  void threeDaysPassWithAFailoverAcrossTheEndOfOne() {
    Played run = new Played("scenarios", "three-days");
    List<Row> sessions = run.rows("days.csv", row -> row.is("lane", "0"));
    assertThat(sessions)
        .extracting(row -> row.text("event") + row.text("day"))
        .containsExactly("open1", "close1", "open2", "close2", "open3", "close3");
    List<Row> accepted =
        run.rows("exchange.csv", row -> row.taken() && row.is("result", "accepted"));
    Set<String> all = column(run.rows("strategies.csv"), "strategy");
    for (int open = 0; open < sessions.size(); open += 2) {
      long fromNs = sessions.get(open).timeNs();
      long toNs = sessions.get(open + 1).timeNs();
      assertThat(
              column(
                  where(accepted, row -> row.timeNs() > fromNs && row.timeNs() < toNs), "strategy"))
          .as("those that traded on day " + sessions.get(open).text("day"))
          .isEqualTo(all);
    }

    long deathNs = run.faultNs("kill", "start");
    long secondOpenNs = sessions.get(2).timeNs();
    assertThat(deathNs).isLessThan(secondOpenNs);
    assertThat(run.faultNs("kill", "end")).isGreaterThan(secondOpenNs);
    // Rights also move with no fault, so only the last fence tells who emitted at the death.
    List<Row> fences = run.rows("exchange.csv", row -> row.is("event", "fence"));
    for (String strategy : all) {
      List<Row> own = where(fences, row -> row.is("strategy", strategy));
      if (last(own, row -> row.timeNs() < deathNs).is("site", "north")) {
        assertThat(own)
            .as("South's takeover of " + strategy)
            .anyMatch(row -> row.is("site", "south") && row.timeNs() > deathNs);
      }
    }

    assertThat(
            run.rows(
                "intents.csv",
                row -> row.is("max_age_ns", "") && row.is("outcome", "cancelled-unsent")))
        .as("cancels and hedges whose day ended while they waited")
        .isNotEmpty()
        .allMatch(row -> row.number("cause_time_ns") < sessions.get(4).timeNs());
  }
}
