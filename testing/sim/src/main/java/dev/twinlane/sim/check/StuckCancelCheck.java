package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.wire.OrderIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A gateway that rejects a cancel unsent owes the end of its order, for as long as that rests. */
public final class StuckCancelCheck {
  /** By strategy and order, a number of the report stream that lies behind the rejection. */
  private final Map<List<Long>, Long> owedFrom = new HashMap<>();

  public void onRejected(int strategy, long rootId, long sequence) {
    owedFrom.putIfAbsent(List.of((long) strategy, rootId), sequence + 1);
  }

  boolean isOwed(OrderIds.Parts id, long nextReport) {
    return owedFrom.getOrDefault(List.of((long) id.strategy(), id.id()), Long.MAX_VALUE)
        <= nextReport;
  }

  /** Holds a gateway's status against the first IDs of the orders that the venues still have. */
  public void check(long nextReport, List<Uncancelled> duties, Stream<String> resting) {
    Map<Integer, Integer> spare = new HashMap<>();
    duties.forEach(duty -> spare.put(OrderIds.parse(duty.oldestId()).strategy(), duty.count()));
    for (OrderIds.Parts id : resting.map(OrderIds::parse).toList()) {
      if (isOwed(id, nextReport) && spare.merge(id.strategy(), -1, Integer::sum) < 0) {
        throw violation("P1: the gateway has dropped the cancel of", id.text());
      }
    }
  }
}
