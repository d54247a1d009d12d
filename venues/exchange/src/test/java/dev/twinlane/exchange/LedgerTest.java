package dev.twinlane.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LedgerTest {
  private record Quote(long id, long price) {}

  @ParameterizedTest
  @EnumSource(Side.class)
  void lateTicksReachJustTheOrdersThatAreOlder(Side side) {
    Ledger ledger = new Ledger(1);
    SplittableRandom random = new SplittableRandom(1);
    Report report = new Report();
    report.order.side = side;
    report.leavesQuantity = 1;
    int reached = 0;

    for (long timeNs = 1; timeNs < 3000; timeNs++) {
      report.type = Report.Type.ACCEPTED;
      report.timeNs = 10 * timeNs + 200;
      report.order.id = report.order.rootId = timeNs;
      report.order.price = random.nextLong(1, 12);
      report.leavesQuantity = 1;
      ledger.apply(report);
      for (long tickNs = 10 * timeNs; tickNs < 10 * timeNs + 10; tickNs++) {
        long price = random.nextLong(1, 12);
        RestingOrder old = ledger.best(0, side);
        while (old != null && !(old.accepts(price) && old.changedNs <= tickNs)) {
          old = old.worse;
        }
        assertThat(ledger.reaches(0, side, price, tickNs)).isEqualTo(old != null);
        if (old != null) {
          reached++;
          report.type = Report.Type.CANCELLED;
          report.order.rootId = old.root.id;
          report.leavesQuantity = 0;
          ledger.apply(report);
        }
      }
    }
    assertThat(reached).isGreaterThan(2000);
  }

  @ParameterizedTest
  @EnumSource(Side.class)
  void ordersRestByPriceAndThenByTime(Side side) {
    Ledger ledger = new Ledger(1);
    List<Quote> expected = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    Report report = new Report();
    report.type = Report.Type.ACCEPTED;
    Order order = report.order;
    order.side = side;

    for (order.id = 1; order.id < 3000; order.id++) {
      order.kind = expected.isEmpty() ? Order.Kind.NEW : Order.Kind.values()[random.nextInt(3)];
      boolean isNew = order.kind == Order.Kind.NEW;
      order.rootId = isNew ? order.id : expected.remove(random.nextInt(expected.size())).id;
      order.price = random.nextLong(1, 12);
      report.leavesQuantity = order.kind == Order.Kind.CANCEL ? 0 : 1;
      ledger.apply(report);
      if (order.kind != Order.Kind.CANCEL) {
        expected.add(new Quote(order.rootId, order.price));
        expected.sort(Comparator.comparingLong(quote -> -side.sign() * quote.price));
      }

      List<Quote> resting = new ArrayList<>();
      for (RestingOrder next = ledger.best(0, side); next != null; next = next.worse) {
        resting.add(new Quote(next.root.id, next.price));
      }
      assertThat(resting).isEqualTo(expected);
    }
  }
}
