package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import java.io.IOException;
import java.util.List;

/**
 * What a request did, in words.
 *
 * @param good false if a strategy is faulted or suspended afterwards, or was not dealt with
 */
public record Outcome(List<String> lines, boolean good) {
  static Outcome of(String line) {
    return new Outcome(List.of(line), true);
  }

  static Outcome join(List<Outcome> parts) {
    return new Outcome(
        parts.stream().flatMap(part -> part.lines.stream()).toList(),
        parts.stream().allMatch(Outcome::good));
  }

  /** Waits for a replica to get past a change, and says how the strategy then stands. */
  static Outcome past(
      StrategyClient client, DeployMessage.Description after, boolean failed, String done)
      throws IOException {
    BooksMessage.Books books = client.await(after, any -> true);
    String problem = books.problem();

    String line =
        after.deployment().name()
            + (failed ? " is as it was, since the change failed at" : " " + done + " from")
            + " position "
            + after.position()
            + ".";
    return problem.isEmpty()
        ? of(line)
        : new Outcome(
            List.of(
                line,
                "It is faulted: " + problem + ". Upgrade it, or resume it to try its code again."),
            false);
  }

  /** Adds that the strategy is suspended, unless the reason is empty. */
  Outcome suspendedFor(String reason) {
    String line = "It is suspended, and sends nothing: " + reason + ".";
    return reason.isEmpty() ? this : join(List.of(this, new Outcome(List.of(line), false)));
  }

  Outcome lacking(List<String> gaps) {
    List<String> marks = gaps.stream().map(gap -> "INCOMPLETE: " + gap).toList();
    return join(List.of(this, new Outcome(marks, gaps.isEmpty())));
  }

  Outcome followedBy(List<Holding> holdings, SymbolNames symbols) {
    return join(List.of(this, new Outcome(StrategyText.holdings(holdings, symbols), true)));
  }
}
