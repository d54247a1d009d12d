package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import org.agrona.collections.Long2LongHashMap;

/** P2: no order is taken twice or sent again, and epochs are enforced. */
public final class AtMostOnceCheck extends Check {
  private static final long NOT_TAKEN = Long.MIN_VALUE;

  private final Long2LongHashMap takenEpochByKey = new Long2LongHashMap(NOT_TAKEN);
  private long refused;

  public AtMostOnceCheck() {
    super(Promise.P2);
  }

  @Override
  public void onFence(Arrival fence) {
    if (fence.result().equals(Words.ACCEPTED) && fence.epoch() < fence.fencedEpoch()) {
      breach(fence, "had a fence accepted below its epoch " + fence.fencedEpoch());
    }
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Arrival at = order.at();
    long takenEpoch = takenEpochByKey.get(order.key());
    // An old emitter's order may arrive after its successor's copy; the reverse is a resend.
    boolean resent = takenEpoch != NOT_TAKEN && at.epoch() >= takenEpoch;
    boolean late = at.result().equals(Words.TOO_LATE);
    if (order.taken() && takenEpoch != NOT_TAKEN) {
      breach(at, "had the order " + at.row().text("order_id") + " taken twice");
    } else if (resent || at.result().equals(Words.DUPLICATE)) {
      breach(at, "resent the order " + at.row().text("order_id") + ", which the exchange had");
    } else if (at.epoch() > at.fencedEpoch() || at.fencedEpoch() == 0) {
      breach(at, "sent an order under the unfenced epoch " + at.epoch());
    } else if (late) {
      if (at.epoch() < at.fencedEpoch()) {
        breach(at, "had an order judged by its age under the superseded epoch " + at.epoch());
      }
    } else if (order.taken() && at.epoch() < at.fencedEpoch()) {
      breach(at, "had an order taken under the superseded epoch " + at.epoch());
    } else if (!order.taken() && at.epoch() == at.fencedEpoch()) {
      breach(at, "had an order refused as stale under its current epoch");
    }
    if (order.taken()) {
      takenEpochByKey.put(order.key(), at.epoch());
    } else if (!late) {
      refused++;
    }
  }

  @Override
  String conclude() {
    return Spelling.count(takenEpochByKey.size())
        + " orders were each taken once under the current epoch, none was resent, and "
        + Spelling.count(refused)
        + " from a superseded emitter were refused";
  }
}
