package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What operators have done to one strategy since its deployment.
 *
 * @param last the latest change, if there has been one
 * @param position where that change, or else the deployment, stands in the log
 * @param operator who asked for it
 * @param formerFiles the jars and data sets of earlier deployments that a replica may still run
 *     under, since a change that fails leaves the old one in force
 * @param formerCode what it ran before its last upgrade, until the change after it has gone back to
 *     that
 * @param rolledBack whether its code and settings are still those that a rollback gave it
 */
public record ChangeHistory(
    List<Entry.Change> last,
    long position,
    String operator,
    boolean paused,
    List<String> formerFiles,
    @Since(2) Optional<Deployment.Code> formerCode,
    @Since(3) boolean rolledBack) {
  static ChangeHistory none(long deployedAt, String operator) {
    return new ChangeHistory(
        List.of(), deployedAt, operator, false, List.of(), Optional.empty(), false);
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
    return new ChangeHistory(
        List.of(change),
        at,
        change.operator(),
        nowPaused,
        former,
        switch (change.action()) {
          case UPGRADE -> Optional.of(change.replaced().orElse(before.code()));
          // It may fail, and must then be repeatable. If it does not, a repeat changes nothing.
          case ROLLBACK -> formerCode;
          // One that names the code that it replaces shows that the rollback failed.
          case REVISE ->
              rolledBack && change.replaced().isEmpty() && change.deployment().hasSameCode(before)
                  ? Optional.empty()
                  : codeBefore(change.deployment(), before);
          default -> codeBefore(change.deployment(), before);
        },
        switch (change.action()) {
          case ROLLBACK -> true;
          case UPGRADE, REVISE -> false;
          default -> rolledBack && change.deployment().code().equals(before.code());
        });
  }

  /** An older log does not say which of its changes are upgrades and which are rollbacks. */
  private Optional<Deployment.Code> codeBefore(Deployment next, Deployment before) {
    if (!next.retired() && next.hasSameCode(before)) {
      return formerCode;
    }
    return next.retired() || formerCode.filter(code -> code.runsIn(next)).isPresent()
        ? Optional.empty()
        : Optional.of(before.code());
  }

  /** A failed change faults a strategy, so one that has decided something since took it up. */
  ChangeHistory withIntent(Order order) {
    boolean proves =
        !formerFiles.isEmpty()
            && order.kind != Order.Kind.CANCEL
            && OrderIds.position(order.id) > position;
    return proves
        ? new ChangeHistory(last, position, operator, paused, List.of(), formerCode, rolledBack)
        : this;
  }

  public long count() {
    return last.isEmpty() ? 0 : last.get(0).number();
  }

  public boolean endWith(Entry.Change change) {
    return !last.isEmpty()
        && Arrays.equals(Entry.CODEC.toBytes(last.get(0)), Entry.CODEC.toBytes(change));
  }
}
