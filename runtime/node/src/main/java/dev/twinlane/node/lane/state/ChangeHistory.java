package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Change.Action;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What operators have done to one strategy since its deployment, and what came of it.
 *
 * @param last the latest change, if there has been one
 * @param position where that change, or else the deployment, stands in the log
 * @param operator who asked for it
 * @param formerFiles while a change is pending, the jars and data sets that stay in force if it
 *     fails
 * @param formerCode what a rollback returns to: the code before the last upgrade that took effect
 * @param rolledBack only ever true in a summary from before outcomes were logged, which keeps
 *     {@code formerCode} after a rollback
 * @param pending the change whose outcome the log lacks
 * @param kept the deployment in force, if it is not that of the latest change
 * @param failedAt the position of the last change that failed, or 0
 */
public record ChangeHistory(
    List<Entry.Change> last,
    long position,
    String operator,
    boolean paused,
    List<String> formerFiles,
    @Since(2) Optional<Deployment.Code> formerCode,
    @Since(3) boolean rolledBack,
    @Since(4) Optional<Pending> pending,
    @Since(4) Optional<Deployment> kept,
    @Since(4) long failedAt) {

  /** Under earlier versions, even an upgrade that failed took the place of the former code. */
  private static final int FORMER_CODE_LASTS_SINCE = 3;

  /** A change that runs the strategy's code, and so may fail, and the code that it replaces. */
  public record Pending(long position, Action action, Deployment.Code before) {}

  /**
   * Converts a summary from before outcomes were logged, which shows a pending change only by its
   * {@code formerFiles}.
   */
  public ChangeHistory {
    if (pending.isEmpty() && !formerFiles.isEmpty()) {
      Action action = rolledBack ? Action.ROLLBACK : Action.REVISE;
      pending = Optional.of(new Pending(position, action, last.get(0).deployment().code()));
    } else if (rolledBack) {
      formerCode = Optional.empty();
    }
    rolledBack = false;
  }

  static ChangeHistory none(long deployedAt, String operator) {
    return none(deployedAt, operator, Optional.empty());
  }

  static ChangeHistory none(
      long deployedAt, String operator, Optional<Deployment.Code> formerCode) {
    return new ChangeHistory(
        List.of(),
        deployedAt,
        operator,
        false,
        List.of(),
        formerCode,
        false,
        Optional.empty(),
        Optional.empty(),
        0);
  }

  /** Returns the deployment in force or pending, which is {@code first} until there is a change. */
  Deployment deployment(Deployment first) {
    return kept.orElse(last.isEmpty() ? first : last.get(0).deployment());
  }

  ChangeHistory with(Entry.Change change, long at, Deployment before, int version) {
    Action action = change.action();
    Deployment next = change.deployment();
    boolean nowPaused = action == Action.PAUSE || (paused && action != Action.RESUME);
    if (!action.revises()) {
      // Its operator may have copied the deployment from a pending change that has failed since.
      Optional<Deployment> standing = Optional.of(before).filter(one -> !one.isSameAs(next));
      return new ChangeHistory(
          List.of(change),
          at,
          change.operator(),
          nowPaused,
          formerFiles,
          formerCode,
          false,
          pending,
          standing,
          failedAt);
    }
    // Commands wait for an outcome, so only an older log has a change right behind a pending one.
    Optional<Deployment.Code> former =
        change.replaced().isPresent() ? formerCode : formerCodeOnceInForce(before);
    Deployment.Code replaced = change.replaced().orElse(before.code());
    if (action == Action.UPGRADE && version < FORMER_CODE_LASTS_SINCE) {
      // The other site may go on from an older summary, which has lost the code before that.
      former = Optional.of(replaced);
    }
    // Retiring runs none of the strategy's code, so it cannot fail.
    boolean mayFail = !next.retired();
    return new ChangeHistory(
        List.of(change),
        at,
        change.operator(),
        nowPaused,
        Stream.concat(formerFiles.stream(), before.files())
            .filter(any -> mayFail)
            .distinct()
            .toList(),
        former.filter(any -> mayFail),
        false,
        Optional.of(new Pending(at, action, replaced)).filter(any -> mayFail),
        Optional.empty(),
        failedAt);
  }

  /** Settles the pending change to {@code asked}, if the outcome is of that one. */
  ChangeHistory with(ChangeEntry.Outcome outcome, Deployment asked) {
    if (pending.isEmpty() || outcome.through() < pendingAt()) {
      return this;
    }

    // Symbols that a failed change added keep their indexes, as dropped ones.
    Optional<Deployment> other =
        outcome
            .faultedUnder()
            .map(running -> running.withWorker(asked.worker()).withIndexesOf(asked))
            .filter(running -> !running.isSameAs(asked));
    boolean failed = outcome.failures() > 0 || other.isPresent();
    Deployment.Code inForce = other.orElse(asked).code();
    return new ChangeHistory(
        last,
        position,
        operator,
        paused,
        List.of(),
        failed ? formerCode.filter(code -> !code.equals(inForce)) : formerCodeOnceInForce(asked),
        false,
        Optional.empty(),
        other.or(() -> kept),
        failed ? pendingAt() : failedAt);
  }

  /** Returns the position of the pending change, or 0. */
  public long pendingAt() {
    return pending.map(Pending::position).orElse(0L);
  }

  /** Returns what a rollback returns to if the pending change, to {@code next}, takes effect. */
  private Optional<Deployment.Code> formerCodeOnceInForce(Deployment next) {
    Pending change = pending.orElse(null);
    if (change == null) {
      return formerCode;
    } else if (change.action == Action.UPGRADE) {
      return Optional.of(change.before);
    } else if (change.action == Action.ROLLBACK) {
      return Optional.empty();
    } else if (change.before.runsIn(next)) {
      return formerCode;
    }
    // An older log does not say which of its changes are upgrades and which are rollbacks.
    boolean wentBack = formerCode.filter(code -> code.runsIn(next)).isPresent();
    return wentBack ? Optional.empty() : Optional.of(change.before);
  }

  public long count() {
    return last.isEmpty() ? 0 : last.get(0).number();
  }

  public boolean endWith(Entry.Change change) {
    return !last.isEmpty()
        && Arrays.equals(Entry.CODEC.toBytes(last.get(0)), Entry.CODEC.toBytes(change));
  }
}
