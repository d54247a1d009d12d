package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.HaltMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Judges a halt that was held up on its way. It is dropped only if all that it names was meanwhile
 * halted by another route and freed again. In doubt, it is carried out.
 */
public final class LateHalt {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private LateHalt() {}

  /** Returns whether it would stop only strategies whose halt was lifted after {@code seen}. */
  public static boolean isOvertaken(Operator operator, String strategy, List<Long> seen) {
    int lanes = operator.config().topology().lanes();
    if (seen.size() != lanes) {
      return false;
    }
    AdminMessage question = new HaltMessage.GetFreed(strategy);
    try {
      List<Long> freedAt =
          Parallel.map(
              IntStream.range(0, lanes).boxed().toList(),
              lane ->
                  operator.askBoth(lane, question, HaltMessage.Freed.class, PATIENCE).position());
      // A lane of which nothing was seen makes every lifting look new.
      return freedAt.stream().anyMatch(position -> position != HaltMessage.Freed.NONE)
          && IntStream.range(0, lanes)
              .allMatch(lane -> seen.get(lane) > 0 && freedAt.get(lane) > seen.get(lane));
    } catch (IOException | BadInputException unknown) {
      return false;
    }
  }
}
