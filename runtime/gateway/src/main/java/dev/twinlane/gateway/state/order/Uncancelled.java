package dev.twinlane.gateway.state.order;

import java.util.List;
import java.util.Objects;

/**
 * The orders of one strategy that must end, and whose end the venue has not confirmed.
 *
 * @param oldestId the first ID of the oldest
 * @param login where that one rests
 */
public record Uncancelled(String strategy, int count, String oldestId, String login) {
  public static List<Uncancelled> in(Book book) {
    return book.accounts().stream().map(Account::uncancelled).filter(Objects::nonNull).toList();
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
