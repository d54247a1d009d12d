package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.SECOND_NS;
import static dev.twinlane.lab.hazards.Played.first;
import static dev.twinlane.lab.hazards.Played.last;
import static dev.twinlane.lab.hazards.Played.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.hazards.Played.Row;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Proves from the evidence that the hazard occurred, and then what came of it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PausedEmitterTest {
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
}
