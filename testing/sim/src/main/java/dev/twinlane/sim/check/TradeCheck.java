package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.api.Prices;
import dev.twinlane.fakes.fix.FakeFixOrder;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Holds the fills, busts and corrections in the log against a FIX venue's record of each order. */
public final class TradeCheck {
  private record Logged(long position, String execId, long value) {}

  private final Map<List<Long>, List<Logged>> byOrder = new HashMap<>();

  public void logged(long position, Report report) {
    if (report.type.isTrade()) {
      long value = report.bought() * report.order.side.sign() * report.fillPrice;
      byOrder
          .computeIfAbsent(
              List.of((long) report.order.strategy, report.order.rootId), any -> new ArrayList<>())
          .add(new Logged(position, report.details.executionId(), value));
    }
  }

  /**
   * Returns each CumQty that a replace may count. It is no older than the last trade that was
   * logged by a position, and the venue had sent it by the time of the write.
   */
  LongStream totalsKnown(FakeFixOrder order, long position, long writtenNs) {
    List<String> seen =
        of(order).stream().filter(one -> one.position <= position).map(Logged::execId).toList();
    List<Long> totals = new ArrayList<>(List.of(0L));
    for (FakeFixOrder.Told told : order.reports) {
      if (seen.contains(told.body().get(17))) {
        totals.clear();
      }
      if (told.timeNs() <= writtenNs) {
        totals.add(told.body().whole(14));
      }
    }
    return totals.stream().mapToLong(total -> total);
  }

  /** At the end: what stands of an order's fills cost the same in the log as at the venue. */
  public void requireSameValue(FakeFixOrder order) {
    long logged = of(order).stream().mapToLong(Logged::value).sum();
    long traded = order.value.multiply(BigDecimal.valueOf(Prices.UNIT)).longValueExact();
    if (logged != traded) {
      throw violation("P8:", order.first.get(11), "traded for", traded, "but the log has", logged);
    }
  }

  private List<Logged> of(FakeFixOrder order) {
    OrderIds.Parts id = OrderIds.parse(order.first.get(11));
    return byOrder.getOrDefault(List.of((long) id.strategy(), id.id()), List.of());
  }
}
