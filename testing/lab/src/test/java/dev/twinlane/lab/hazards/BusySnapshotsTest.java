package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.column;
import static dev.twinlane.lab.hazards.Played.last;
import static dev.twinlane.lab.hazards.Played.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.hazards.Played.Row;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@link BigSnapshotsCheck} requires, as far as that is no matter of speed. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BusySnapshotsTest {
  @Test
  void bothTwinsReplayAndOrdersGoOutWhileTheirSnapshotsAreWritten() {
    Played run = new Played("busy-snapshots");
    List<Row> orders = run.rows("exchange.csv", Row::taken);
    for (String worker : List.of("north.worker1/0", "south.worker1/0")) {
      List<Row> samples = run.rows("status.csv", row -> row.is("endpoint", worker));
      List<Row> during = where(samples, row -> row.number("snapshots_pending") > 0);
      assertThat(column(during, "position"))
          .as("positions of %s during its snapshot", worker)
          .hasSizeGreaterThan(2);
      long startNs = during.get(0).timeNs();
      long endNs = last(during, any -> true).timeNs();
      run.sayMs("the snapshot of " + worker + " took at least", endNs - startNs);
      assertThat(orders)
          .as("an order that was caused and taken meanwhile")
          .anyMatch(row -> row.number("cause_time_ns") > startNs && row.timeNs() < endNs);
      assertThat(last(samples, any -> true).number("snapshots_taken")).isEqualTo(1);
    }
    assertThat(run.rows("intents.csv")).noneMatch(row -> row.is("outcome", "cancelled-unsent"));
  }
}
