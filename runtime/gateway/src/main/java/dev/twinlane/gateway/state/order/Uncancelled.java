package dev.twinlane.gateway.state.order;

import java.util.ArrayList;
import java.util.List;

/**
 * The orders of one strategy that must end, and whose end the venue has not confirmed.
 *
 * @param oldestId the first ID of the oldest
 * @param login where that one rests
 */
public record Uncancelled(String strategy, int count, String oldestId, String login) {
  public static List<Uncancelled> in(Book book) {
    List<Uncancelled> all = new ArrayList<>();
    for (Account account : book.accounts()) {
      List<LiveOrder> orders =
          account.orders.values().stream()
              .filter(order -> (order.doomed || order.vanishedNs != 0) && order.rests())
              .toList();
      if (!orders.isEmpty()) {
        LiveOrder oldest = orders.get(0);
        all.add(
            new Uncancelled(account.name, orders.size(), oldest.ids.get(0), oldest.login.name()));
      }
    }
    return all;
  }

  public String describe() {
    return "the venue has not confirmed the end of %s of %s, %s %s on %s"
        .formatted(
            count == 1 ? "an order" : count + " orders",
            strategy,
            count == 1 ? "namely" : "such as",
            oldestId,
            login);
  }
}
