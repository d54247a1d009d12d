package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.OrderIds;
import java.util.Arrays;

/** P3: the orders that the exchange took rise in log order, strategy by strategy. */
public final class LogOrderCheck extends Check {
  private final long[] lastIds;
  private long taken;

  public LogOrderCheck(Replayed log) {
    super(Promise.P3);
    lastIds = new long[log.strategies.size()];
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    if (order.taken()) {
      taken++;
      int strategy = order.at().strategy().index();
      if (order.id() < lastIds[strategy]) {
        breach(
            order.at(),
            "had its order "
                + place(order.id())
                + " taken after its later order "
                + place(lastIds[strategy]));
      }
      lastIds[strategy] = Math.max(lastIds[strategy], order.id());
    }
  }

  private static String place(long id) {
    return OrderIds.position(id) + "." + OrderIds.ordinal(id);
  }

  @Override
  String conclude() {
    return Spelling.count(taken)
        + " orders of "
        + Spelling.count(Arrays.stream(lastIds).filter(id -> id > 0).count())
        + " strategies arrived in the order in which they were decided";
  }
}
