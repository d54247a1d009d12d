package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far an operator had seen each lane's log when they gave a command. It is fixed before the
 * command waits for anything, and the command undoes nothing that was logged later.
 *
 * @param positions one for each lane. 0 means that nothing of it was seen
 */
public record LogSeen(List<Long> positions) {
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

  /** Returns how far the log goes, by the word of the log nodes that answer at once. */
  public static LogSeen now(Operator operator) {
    return new LogSeen(queries(operator).stream().map(LogEndQuery::position).toList());
  }

  private static List<LogEndQuery> queries(Operator operator) {
    return IntStream.range(0, operator.config().topology().lanes())
        .mapToObj(lane -> new LogEndQuery(operator, lane))
        .toList();
  }

  public long position(int lane) {
    return positions.get(lane);
  }

  /** Throws {@link BadInputException} if a strategy was deployed or changed since. */
  public void requireSeen(DeployMessage.Description now) {
    if (now.position() > position(now.deployment().lane())) {
      throw new BadInputException(
          now.deployment().name()
              + (now.changes() == 0 ? " was deployed meanwhile" : " was changed meanwhile")
              + (now.operator().isEmpty() ? "" : " by " + now.operator())
              + AdminMessage.Command.LOOK_AGAIN);
    }
  }
}
