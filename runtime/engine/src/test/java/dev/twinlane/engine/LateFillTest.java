package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Staleness;
import org.junit.jupiter.api.Test;

/** A fill of day 1 is heard on day 2. */
class LateFillTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long OPEN_NS = 100 * SECOND_NS;

  @Test
  void theCancelThatItCausesIsSentButAnOrdinaryOrderExpires() {
    Rig rig = new Rig();
    rig.grant();
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 0, true)));
    Order yesterdays = rig.buy(10);
    rig.report(Report.Type.ACCEPTED, yesterdays);
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 10 * SECOND_NS, false)));
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), OPEN_NS, true)));
    long nowNs = OPEN_NS + 5 * SECOND_NS;
    rig.log.timeNs = nowNs;
    Order todays = rig.buy(10);
    rig.report(Report.Type.ACCEPTED, todays);

    rig.afterEvent =
        context -> {
          context.cancel(todays.id);
          context.buy(0, 1, 500);
        };
    rig.log.timeNs = 9 * SECOND_NS;
    rig.fill(yesterdays, 10, 0);

    assertThat(rig.outbox())
        .extracting(order -> Staleness.isStale(order, nowNs, OPEN_NS))
        .containsExactly(false, true);
  }

  @Test
  void soDoesATickFromBeforeTheOpenCauseACancelThatIsSent() {
    Rig rig = new Rig();
    rig.grant();
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), OPEN_NS, true)));
    long nowNs = OPEN_NS + SECOND_NS / 10;
    rig.log.timeNs = nowNs;
    Order bid = rig.buy(10);
    rig.report(Report.Type.ACCEPTED, bid);

    rig.log.timeNs = OPEN_NS - 2 * SECOND_NS;
    rig.tick(
        context -> {
          context.cancel(bid.id);
          context.buy(0, 1, 500);
        });

    assertThat(rig.outbox())
        .extracting(order -> Staleness.isStale(order, nowNs, OPEN_NS))
        .containsExactly(false, true);
  }
}
