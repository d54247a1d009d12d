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
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test proves from the evidence that its hazard occurred, and then what came of it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HazardScenariosTest {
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

  @Test
  void h7EmitterPausedBetweenItsLeaseCheckAndItsSend() {
    Played run = new Played("paused-emitter");
    long pausedNs = run.faultNs("pause-at-send", "start");
    long wokeNs = run.faultNs("pause-at-send", "end");
    List<Row> exchange = run.rows("exchange.csv");
    run.sayMs("pause", wokeNs - pausedNs);
    assertThat(wokeNs - pausedNs).isGreaterThanOrEqualTo(3 * SECOND_NS);

    Row late = first(exchange, row -> row.timeNs() > wokeNs && row.is("site", "north"));
    assertThat(late.text("event")).isEqualTo("order");
    assertThat(late.number("cause_time_ns")).isLessThan(pausedNs);
    assertThat(late.text("result")).isEqualTo("stale-epoch");

    List<Row> ofStrategy = where(exchange, row -> row.is("strategy", late.text("strategy")));
    Row fence = last(ofStrategy, row -> row.is("event", "fence") && row.timeNs() < late.timeNs());
    List<Row> successor =
        where(ofStrategy, row -> row.taken() && row.is("epoch", fence.text("epoch")));
    assertThat(fence.text("site")).isEqualTo("south");
    assertThat(successor)
        .anyMatch(row -> row.timeNs() < late.timeNs())
        .anyMatch(row -> row.timeNs() > late.timeNs());

    List<Row> woken =
        where(
            exchange,
            row ->
                row.timeNs() > wokeNs
                    && row.is("site", "north")
                    && row.number("epoch") < fence.number("epoch"));
    assertThat(woken).allMatch(row -> row.is("result", "stale-epoch"));
    run.say("orders sent on waking, all rejected", woken.size());
    run.say(
        "orders that South placed during the pause",
        where(exchange, r -> r.taken() && r.is("site", "south") && r.timeNs() < wokeNs).size());
    run.say(
        "the held order's outcome",
        first(run.rows("intents.csv"), row -> row.is("order_id", late.text("order_id")))
            .text("outcome"));
  }

  @Test
  void h17SiteDiesWithHundredsOfOrdersUnacknowledged() {
    long reportDelayNs = 2 * SECOND_NS;
    Played run = new Played("unacknowledged-orders");
    long deathNs = run.faultNs("kill", "start");
    List<Row> orders = run.rows("exchange.csv", row -> row.is("event", "order"));
    Map<String, List<Row>> arrivals =
        orders.stream().collect(Collectors.groupingBy(row -> row.text("order_id")));
    List<Row> fromNorth = where(orders, row -> row.is("site", "north"));
    Set<String> reached = column(fromNorth, "order_id");

    // North had sent each intent up to the position at which it was last seen emitting.
    Row lastSeen =
        last(
            run.rows("status.csv"),
            row -> row.is("endpoint", "north.worker1/0") && row.timeNs() < deathNs);
    assertThat(lastSeen.number("emitting")).isEqualTo(run.strategiesOf(1).size());
    List<Row> intents = run.rows("intents.csv");
    List<Row> received = where(fromNorth, row -> row.timeNs() + reportDelayNs > deathNs);
    List<Row> lost =
        where(
            intents,
            row ->
                row.number("position") <= lastSeen.number("position")
                    && !reached.contains(row.text("order_id")));
    run.say("unacknowledged at North's last status", lastSeen.number("outbox"));
    run.say("received, and unanswered when North died", received.size());
    run.say("sent and never received", lost.size());
    assertThat(lastSeen.number("outbox")).isGreaterThanOrEqualTo(300);
    assertThat(received.size() + lost.size()).isGreaterThanOrEqualTo(300);
    assertThat(received).isNotEmpty();
    assertThat(lost).isNotEmpty();

    assertThat(arrivals.values()).as("none is resent").allMatch(rows -> rows.size() == 1);
    assertThat(orders).allMatch(Row::taken);
    assertThat(arrivals.keySet()).as("none is lost").isEqualTo(column(intents, "order_id"));
    run.say("intents, each taken once", intents.size());
  }

  @Test
  void fullDiskStopsItsNodeWithAClearErrorAndLosesNothing() throws IOException {
    Played run = new Played("full-disks");
    for (String node : List.of("north.log", "south.worker1", "exchange")) {
      List<String> errors =
          run.log(node).lines().filter(line -> line.contains("No space left on device")).toList();
      assertThat(errors).as(node).isNotEmpty();
      assertThat(run.log(node)).as(node).doesNotContain("\tat ");
      run.say(node, errors.get(0));
    }
    long mendedNs = last(run.rows("faults.csv"), row -> row.is("phase", "end")).timeNs();
    assertThat(run.rows("exchange.csv")).anyMatch(row -> row.taken() && row.timeNs() > mendedNs);
  }
}
