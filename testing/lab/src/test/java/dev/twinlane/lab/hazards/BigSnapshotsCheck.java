package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.SECOND_NS;
import static dev.twinlane.lab.hazards.Played.column;
import static dev.twinlane.lab.hazards.Played.last;
import static dev.twinlane.lab.hazards.Played.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.hazards.Played.Row;
import dev.twinlane.lab.scenario.Scenario;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Judges timings, so it needs a quiet machine and runs only when it is named. */
class BigSnapshotsCheck {
  private static final long STALL_LIMIT_NS = 1_000_000;
  private static final long BASELINE_NS = 10 * SECOND_NS;

  /** A sample's {@code longest_step_ns} looks back at most this far. */
  private static final long LOOK_BACK_NS = 2 * SECOND_NS;

  private final Played run = new Played("big-snapshots");
  private final List<Row> samples = run.rows("status.csv", row -> !row.is("snapshots_taken", ""));
  private final List<Row> exchange = run.rows("exchange.csv");

  @BeforeAll
  static void requireCoresToSpare() {
    assertThat(Scenario.CORES_TO_SPARE)
        .as(
            "it has 16 cores and -Dtwinlane.crowded=false, or the nodes would not run as in production")
        .isTrue();
  }

  @Test
  void snapshotsOfBusyStrategiesMoveNoEmitterAndStallNoStrategy() {
    long startNs = run.faultNs("snapshot", "start");
    long endNs = last(samples, row -> row.number("snapshots_pending") > 0).timeNs();
    run.sayMs("the snapshots took", endNs - startNs);
    assertThat(run.rows("strategies.csv")).allMatch(row -> row.number("state_bytes") >= 2L << 30);
    assertThat(column(where(samples, row -> row.number("snapshots_taken") > 0), "endpoint"))
        .as("replicas that took a snapshot")
        .hasSize(4);
    assertThat(exchange).as("trading outlasts them").anyMatch(row -> row.timeNs() > endNs);

    describe("before", startNs - BASELINE_NS, startNs);
    long stepNs = describe("during", startNs, endNs + LOOK_BACK_NS);
    long workNs = longest(samples, "longest_stall_ns");
    List<Row> moves = where(exchange, row -> row.is("event", "fence") && row.timeNs() > startNs);
    run.sayMs("longest snapshot work on a strategy's thread", workNs);
    run.say("emitters moved", moves.size());
    assertThat(moves).isEmpty();
    assertThat(Math.max(stepNs, workNs)).as("the longest stall").isLessThan(STALL_LIMIT_NS);
  }

  /** Prints the figures of a stretch of time, and returns its longest step. */
  private long describe(String when, long fromNs, long toNs) {
    Predicate<Row> within = row -> row.timeNs() >= fromNs && row.timeNs() < toNs;
    long[] agesNs =
        exchange.stream()
            .filter(within.and(row -> row.taken() && row.is("cause", "tick")))
            .mapToLong(Row::ageNs)
            .sorted()
            .toArray();
    run.sayMs(when + ", tick to order, p50", agesNs[agesNs.length / 2]);
    run.sayMs(when + ", tick to order, p99", agesNs[agesNs.length * 99 / 100]);
    run.sayMs(when + ", tick to order, longest", agesNs[agesNs.length - 1]);
    long stepNs = longest(where(samples, within), "longest_step_ns");
    run.sayMs(when + ", longest step of replay", stepNs);
    return stepNs;
  }

  private static long longest(List<Row> rows, String column) {
    return rows.stream().mapToLong(row -> row.number(column)).max().orElseThrow();
  }
}
