package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.ReportsLate;
import dev.twinlane.wire.Sequences;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A listing shows what the venue had, within the age that it states. */
class ListedBooksTest {
  private static final long PRICE = 1_000_000;

  private final Rig rig = new Rig();

  @Test
  void halfACorrectionIsNeverListed() {
    Order bought = buy(100);
    rig.log.reason = Reason.CORRECTION;

    rig.apply(rig.log.report(Report.Type.BUSTED, bought, rig.replica.epoch(), 100, 0));
    assertThat(listed()).containsExactly(100L);

    rig.fill(bought, 50, 0);
    assertThat(listed()).containsExactly(50L);

    rig.log.reason = Reason.NONE;
    rig.apply(rig.log.report(Report.Type.BUSTED, bought, rig.replica.epoch(), 50, 0));
    assertThat(listed()).isEmpty();
  }

  @Test
  void lateReportsAgeTheBooksAfterTheCloseTooSinceOneMayBeABust() {
    buy(100);
    long sinceNs = rig.replica.timeNs();
    rig.apply(rig.log.entry(new ReportsLate(sinceNs)));
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 1, false)));
    rig.clock(3_000_000_000L);
    assertThat(rig.replica.reportedNs()).isEqualTo(sinceNs);

    rig.apply(rig.log.entry(new ReportsLate(sinceNs + 1)));
    assertThat(rig.replica.reportedNs()).isEqualTo(sinceNs + 1);
  }

  private Order buy(long shares) {
    rig.grant();
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 1, true)));
    rig.market(TickKind.TRADE, 1, PRICE, 100);
    rig.tick(context -> context.buy(1, shares, PRICE));
    Order sent = rig.last();
    rig.report(Report.Type.ACCEPTED, sent);
    rig.fill(sent, shares, 0);
    return sent;
  }

  private List<Long> listed() {
    return Inventory.of(rig.replica).positions().stream()
        .map(one -> one.holding().quantity())
        .toList();
  }
}
