package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * How far an operator had seen each lane's log when they gave a command. It is fixed before the
 * command waits for anything, and the command undoes nothing that was logged later.
 *
 * @param positions one for each lane. 0 means that the lane did not say how far it goes
 */
public record LogSeen(List<Long> positions) {
  private static final long RETRY_NS = 50_000_000L;

  /** Returns what a survey shows of so many lanes. */
  public static LogSeen of(Survey survey, int lanes) {
    return new LogSeen(
        IntStream.range(0, lanes)
            .mapToObj(lane -> survey.lane(lane).map(LaneStatus::position).orElse(0L))
            .toList());
  }

  /**
   * Returns what a request says that it has seen. A position that the log has yet to reach would
   * end whatever comes until then, so it is refused.
   */
  public static LogSeen of(Operator operator, List<Long> seen) throws IOException {
    int lanes = operator.config().topology().lanes();
    if (seen.size() != lanes) {
      throw new BadInputException(
          "seen must have one position for each of the " + lanes + " lanes");
    }
    List<LogEndQuery> queries = queries(operator);
    for (int lane = 0; lane < lanes; lane++) {
      LogEndQuery query = queries.get(lane);
      if (seen.get(lane) > query.end() && query.led()) {
        throw new BadInputException(
            "seen names position "
                + seen.get(lane)
                + " of lane "
                + lane
                + ", which its log has not reached");
      } else if (seen.get(lane) > query.end()) {
        throw new IOException(
            "nothing was done, since lane " + lane + " has no leader in reach to check seen");
      }
    }
    return new LogSeen(seen);
  }

  /**
   * Returns how far the log goes, by the word of the log nodes that answer at once. A later answer
   * could tell of what came after the command, so a silent lane stays unknown.
   */
  public static LogSeen now(Operator operator) {
    return new LogSeen(queries(operator).stream().map(LogEndQuery::position).toList());
  }

  /**
   * Likewise, but asks again while a lane is silent. It is for a step that a command times itself.
   */
  public static LogSeen whenHeard(Operator operator, int lane, Duration timeout) {
    long endNs = System.nanoTime() + timeout.toNanos();
    LogSeen seen = now(operator);
    while (seen.position(lane) == 0
        && System.nanoTime() - endNs < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(RETRY_NS);
      seen = now(operator);
    }
    return seen;
  }

  private static List<LogEndQuery> queries(Operator operator) {
    return IntStream.range(0, operator.config().topology().lanes())
        .mapToObj(lane -> new LogEndQuery(operator, lane))
        .toList();
  }

  public long position(int lane) {
    return positions.get(lane);
  }

  /** Throws if a lane was silent. Nothing in it can then be called newer than the command. */
  public void requireHeard(int lane) throws IOException {
    if (position(lane) == 0) {
      throw new IOException(
          "lane %d did not answer when the command was given, and a later change must not be undone; give the command again"
              .formatted(lane));
    }
  }

  /** Returns whether a strategy's last change was seen. */
  boolean covers(DeployMessage.Description now) {
    return now.position() <= position(now.deployment().lane());
  }

  /** Throws {@link BadInputException} if a strategy was deployed or changed since. */
  void requireSeen(DeployMessage.Description now) throws IOException {
    if (!covers(now)) {
      requireHeard(now.deployment().lane());
      throw new BadInputException(
          now.deployment().name()
              + (now.changes() == 0 ? " was deployed meanwhile" : " was changed meanwhile")
              + (now.operator().isEmpty() ? "" : " by " + now.operator())
              + AdminMessage.Command.LOOK_AGAIN);
    }
  }
}
