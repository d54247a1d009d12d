package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.SECOND_NS;
import static dev.twinlane.lab.hazards.Played.column;
import static dev.twinlane.lab.hazards.Played.first;
import static dev.twinlane.lab.hazards.Played.last;
import static dev.twinlane.lab.hazards.Played.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.hazards.Played.Row;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Proves from the evidence that the hazard occurred, and then what came of it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LaggingStandbyTest {
  @Test
  void h3StandbySecondsBehindWhenTheEmittersSiteDies() throws IOException {
    Played run = new Played("lagging-standby");
    long deathNs = run.faultNs("kill", "start");
    Set<String> slow = run.strategiesOf(1);
    List<Row> samples = run.rows("status.csv", row -> row.is("endpoint", "south.worker1/0"));
    List<Row> fromSouth =
        run.rows("exchange.csv", row -> row.is("site", "south") && row.timeNs() > deathNs);
    List<Row> fromSlow = where(fromSouth, row -> slow.contains(row.text("strategy")));

    Row atDeath = first(samples, row -> row.timeNs() > deathNs);
    long lagNs = atDeath.number("lag_ns") - (atDeath.timeNs() - deathNs);
    run.sayMs("the standby's lag when North died, at least", lagNs);
    assertThat(lagNs).isGreaterThan(2 * SECOND_NS);

    Row fence = fromSlow.get(0);
    // Each replica catches up by itself. The worker's position is that of its slowest.
    Row allBehind = last(samples, row -> row.number("furthest_position") < fence.number("epoch"));
    Row oneBehind = last(samples, row -> row.number("position") < fence.number("epoch"));
    run.sayMs("from the death to its first fence", fence.timeNs() - deathNs);
    assertThat(fence.text("event")).isEqualTo("fence");
    assertThat(fence.timeNs()).isGreaterThan(allBehind.timeNs());
    assertThat(column(where(fromSlow, row -> row.timeNs() <= oneBehind.timeNs()), "strategy"))
        .as("strategies that had sent a fence while one had yet to read its grant")
        .isNotEqualTo(slow);

    List<Row> log = run.rows("status.csv", row -> row.is("endpoint", "south.log/0"));
    assertThat(where(samples, row -> row.number("emitting") > 0))
        .isNotEmpty()
        .allMatch(
            row ->
                row.number("emitting_position")
                    >= first(log, then -> then.timeNs() >= row.timeNs() - 2 * SECOND_NS)
                        .number("commit_position"),
            "no replica emits while it is behind");

    List<Row> fromReady = where(fromSouth, row -> !slow.contains(row.text("strategy")));
    long resumedNs = first(fromReady, Row::taken).timeNs();
    run.sayMs("from the death to the ready standby's first order", resumedNs - deathNs);
    assertThat(column(where(fromReady, r -> r.taken() && r.timeNs() < fence.timeNs()), "strategy"))
        .isEqualTo(run.strategiesOf(2));

    List<Row> intents = run.rows("intents.csv");
    assertOnlyHedgesAreLate(run, intents, where(fromSlow, Row::taken), fence.timeNs());
    List<Row> cancelled = where(intents, row -> row.is("outcome", "cancelled-unsent"));
    run.say("stale decisions cancelled and reported", cancelled.size());
    assertThat(column(cancelled, "strategy")).containsAll(slow);
    String printed = run.log("south.worker1") + run.log("south.worker2");
    assertThat(where(cancelled, row -> !printed.contains(row.text("order_id"))))
        .as("cancellations that South did not report")
        .isEmpty();
  }

  private static void assertOnlyHedgesAreLate(
      Played run, List<Row> intents, List<Row> sent, long fenceNs) {
    List<Row> hedges = where(intents, row -> row.is("kind", "new") && row.is("max_age_ns", ""));
    Set<String> hedgeIds = column(hedges, "order_id");
    List<Row> late = where(sent, row -> row.is("kind", "new") && row.ageNs() > SECOND_NS);
    // A hedge's age includes the scenario's report delay of 2 s.
    List<Row> waited =
        where(late, row -> row.number("cause_time_ns") < fenceNs && row.ageNs() > 3 * SECOND_NS);
    run.say("hedges, all sent", hedges.size());
    run.say("hedges that waited over a second for the standby", waited.size());
    assertThat(waited).isNotEmpty();
    assertThat(hedges).allMatch(row -> row.is("outcome", "accepted", "rejected"));
    assertThat(late).isNotEmpty().allMatch(row -> hedgeIds.contains(row.text("order_id")));
  }
}
