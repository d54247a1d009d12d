package dev.twinlane.desk.monitor;

import dev.twinlane.engine.orders.Valuation;
import java.util.List;
import java.util.Map;

/**
 * What a scrape tells of the firm's trading beside the status.
 *
 * @param valuations by strategy number, of those that have an up-to-date replica in reach
 */
public record Trading(Map<Integer, Valuation> valuations, List<LimitUse> limits) {
  /** One limit of a group, in shares or whole units of currency. */
  public record LimitUse(
      String group, int strategies, String limit, long used, long max, String state) {}
}
