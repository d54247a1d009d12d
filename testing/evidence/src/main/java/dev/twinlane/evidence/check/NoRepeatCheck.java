package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.output.Spelling;
import org.agrona.collections.LongHashSet;

/** P2 at a FIX venue, which knows no epochs and trades a repeat: no order ID may come twice. */
public final class NoRepeatCheck extends Check {
  private final LongHashSet keys = new LongHashSet();

  public NoRepeatCheck() {
    super(Promise.P2);
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    if (!keys.add(order.key())) {
      breach(order.at(), "sent the order " + order.at().row().text("order_id") + " twice");
    }
  }

  @Override
  String conclude() {
    return Spelling.count(keys.size()) + " orders each came once to a venue that refuses no repeat";
  }
}
