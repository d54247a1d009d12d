package dev.twinlane.engine.orders;

import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.List;

/** A strategy's saved intents that have no outcome in the log yet, in log order. */
public interface Outbox {
  int size();

  /**
   * Reads the first intent whose ID is above {@code afterId}, or returns false if there is none.
   *
   * <p>An intent is {@code linked} only while the first of its group is still in the outbox. Once
   * the exchange has taken the first, the rest are unlinked and never expire.
   */
  boolean next(long afterId, Order into);

  /** Returns the positions above {@code after} and up to {@code last} that caused its intents. */
  default List<Long> causes(long after, long last) {
    List<Long> causes = new ArrayList<>();
    Order intent = new Order();
    long latest = after;
    for (long id = 0; next(id, intent) && OrderIds.position(intent.id) <= last; id = intent.id) {
      if (OrderIds.position(intent.id) > latest) {
        latest = OrderIds.position(intent.id);
        causes.add(latest);
      }
    }
    return causes;
  }

  /** Returns the highest ID that the exchange has taken, or 0. */
  long lastTakenId();
}
