package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What operators have done to one strategy since its deployment.
 *
 * @param last the latest change, if there has been one
 * @param position where that change, or else the deployment, stands in the log
 * @param operator who asked for it
 * @param formerFiles the jars and data sets of earlier deployments that a replica may still run
 *     under, since a change that fails leaves the old one in force
 */
public record ChangeHistory(
    List<Entry.Change> last,
    long position,
    String operator,
    boolean paused,
    List<String> formerFiles) {
  static ChangeHistory none(long deployedAt, String operator) {
    return new ChangeHistory(List.of(), deployedAt, operator, false, List.of());
  }

  ChangeHistory with(Entry.Change change, long at, Deployment before) {
    boolean nowPaused =
        change.action() == Entry.Change.Action.PAUSE
            || (paused && change.action() != Entry.Change.Action.RESUME);
    // Retiring runs none of the strategy's code, so it cannot fail.
    List<String> former =
        change.deployment().retired()
            ? List.of()
            : Stream.concat(formerFiles.stream(), before.files()).distinct().toList();
    return new ChangeHistory(List.of(change), at, change.operator(), nowPaused, former);
  }

  /** A failed change faults a strategy, so one that has decided something since took it up. */
  ChangeHistory withIntent(Order order) {
    boolean proves =
        !formerFiles.isEmpty()
            && order.kind != Order.Kind.CANCEL
            && OrderIds.position(order.id) > position;
    return proves ? new ChangeHistory(last, position, operator, paused, List.of()) : this;
  }

  public long count() {
    return last.isEmpty() ? 0 : last.get(0).number();
  }

  public boolean endWith(Entry.Change change) {
    return !last.isEmpty()
        && Arrays.equals(Entry.CODEC.toBytes(last.get(0)), Entry.CODEC.toBytes(change));
  }
}
