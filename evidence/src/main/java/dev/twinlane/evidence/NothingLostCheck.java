package dev.twinlane.evidence;

import dev.twinlane.wire.Order;
import java.util.BitSet;

/** P1: the log's intents and the exchange's orders tell the same story. */
final class NothingLostCheck extends Check {
  private final Replayed log;
  private final BitSet taken = new BitSet();

  NothingLostCheck(Replayed log) {
    super(Promise.P1);
    this.log = log;
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Arrival at = order.at();
    Replayed.Intent intent = order.intent();
    if (intent == null) {
      breach(at, "sent an order that the log never saved");
      return;
    }
    if (intent.terms() != Replayed.terms(at.row())) {
      breach(at, "sent other terms than the log saved at " + intent.place());
    } else if (order.taken() && !at.result().equals(intent.outcome())) {
      breach(
          at,
          "had an order "
              + at.result()
              + ", but "
              + intent.place()
              + " has the outcome "
              + intent.outcome());
    }
    if (order.taken()) {
      taken.set(intent.index());
    }
  }

  @Override
  String conclude() {
    long cancelled = 0;
    for (Replayed.Intent intent : log.intents) {
      if (intent.outcome().equals(Words.CANCELLED_UNSENT)) {
        cancelled++;
        if (intent.maxAgeNs() == Order.NEVER_EXPIRES) {
          breach(intent, "never expires, yet was cancelled unsent");
        }
      } else if (!taken.get(intent.index())) {
        breach(
            intent,
            intent.outcome().equals(Words.NONE)
                ? "was neither sent nor cancelled"
                : "is logged as " + intent.outcome() + ", but the exchange never took it");
      }
    }
    return "Of "
        + Words.count(log.intents.size())
        + " saved intents, the exchange took "
        + Words.count(taken.cardinality())
        + " with the same terms and outcome, and "
        + Words.count(cancelled)
        + " expired unsent";
  }

  private void breach(Replayed.Intent intent, String what) {
    breach(intent.place(), "an intent of " + intent.strategy().name() + " " + what);
  }
}
