package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.LaneStatus;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far an operator had seen each lane's log when they gave a command. It is fixed before the
 * command waits for anything, and the command undoes nothing that was logged later.
 *
 * @param positions one for each lane. 0 means that nothing of it was seen
 */
public record Basis(List<Long> positions) {
  /** Returns what a survey shows of so many lanes. */
  public static Basis of(Survey survey, int lanes) {
    return new Basis(
        IntStream.range(0, lanes)
            .mapToObj(lane -> survey.lane(lane).map(LaneStatus::position).orElse(0L))
            .toList());
  }

  /** Returns what a request says that it has seen. */
  public static Basis of(Operator operator, List<Long> seen) {
    int lanes = operator.config().topology().lanes();
    if (seen.size() != lanes) {
      throw new BadInputException(
          "seen must have one position for each of the " + lanes + " lanes");
    }
    return new Basis(seen);
  }

  /** Returns how far the log goes, by the word of the log nodes that answer at once. */
  public static Basis now(Operator operator) {
    List<Glance> glances =
        IntStream.range(0, operator.config().topology().lanes())
            .mapToObj(lane -> new Glance(operator, lane))
            .toList();
    return new Basis(glances.stream().map(Glance::position).toList());
  }

  public long position(int lane) {
    return positions.get(lane);
  }

  /** Throws {@link BadInputException} if a strategy was deployed or changed since. */
  public void requireSeen(AdminMessage.Description now) {
    if (now.position() > position(now.deployment().lane())) {
      throw new BadInputException(
          now.deployment().name()
              + (now.changes() == 0 ? " was deployed meanwhile" : " was changed meanwhile")
              + (now.operator().isEmpty() ? "" : " by " + now.operator())
              + AdminMessage.Command.LOOK_AGAIN);
    }
  }
}
