package dev.twinlane.exchange;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;

/**
 * Sees what the exchange did, in order, once it is durable. Arguments are valid only during a call.
 *
 * <p>{@code entry} is the event's place in the journal, which grows but has holes. A crash can fall
 * between a sync and its calls, so a restarted exchange shows its whole journal again from its
 * constructor: an observer that outlives the exchange skips the entries that it has seen.
 */
public interface Observer {
  Observer NONE = new Observer() {};

  default void onFence(
      long entry, long timeNs, Site site, int strategy, long epoch, Result result) {}

  default void onOrder(
      long entry, long timeNs, Site site, long epoch, Order order, Result result) {}

  /** A trading day began, and the one before it ended. */
  default void onOpen(long entry, int day, long timeNs) {}

  default void onFill(long entry, Report fill) {}
}
