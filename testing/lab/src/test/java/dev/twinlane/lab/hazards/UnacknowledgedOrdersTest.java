package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.SECOND_NS;
import static dev.twinlane.lab.hazards.Played.column;
import static dev.twinlane.lab.hazards.Played.last;
import static dev.twinlane.lab.hazards.Played.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.hazards.Played.Row;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Proves from the evidence that the hazard occurred, and then what came of it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnacknowledgedOrdersTest {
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
}
