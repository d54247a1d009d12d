package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Asks twin workers, at some endpoints, what their heaps hold and can still take. */
public record WorkerHeaps(Operator operator, List<String> endpoints, Duration timeout) {
  private static final Duration WEIGHING = Duration.ofSeconds(10);
  private static final long LEAST_BYTES = 1 << 20;

  /** Returns about how much heap a strategy takes on one of them, or 0 if no replica can say. */
  public long weigh(int strategy) {
    for (String endpoint : endpoints) {
      try {
        AdminMessage weigh = new DeployMessage.Weigh(strategy);
        if (operator.ask(endpoint, AdminMessage.SERVICE, AdminMessage.CODEC, weigh, WEIGHING)
            instanceof DeployMessage.Weight weight) {
          return weight.heapBytes();
        }
      } catch (IOException silent) {
        // Its twin may know. A strategy must be able to leave workers that are sick.
      }
    }
    return 0;
  }

  /** Throws {@link BadInputException} unless each can take so much more. */
  public void requireRoom(long bytes, String what) throws IOException {
    if (bytes < LEAST_BYTES) {
      return;
    }
    for (String endpoint : endpoints) {
      try {
        operator.insist(List.of(endpoint), new DeployMessage.CheckHeap(bytes), timeout, timeout);
      } catch (BadInputException full) {
        throw new BadInputException(
            "%s would need %d MB more heap on %s, where %s"
                .formatted(what, bytes >> 20, Names.nodeOf(endpoint), full.getMessage()));
      }
    }
  }
}
