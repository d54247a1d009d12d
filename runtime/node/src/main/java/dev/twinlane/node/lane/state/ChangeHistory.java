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
 * @param unconfirmed the last change that could fail, until the twins have agreed on its outcome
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
    @Since(4) long failedAt,
    @Since(6) Optional<Unconfirmed> unconfirmed) {

  private static final int CONFIRMED_SINCE = 4;

  /** Under earlier versions, even an upgrade that failed took the place of the former code. */
  private static final int FORMER_CODE_LASTS_SINCE = 3;

  /** A change that runs the strategy's code, and so may fail, and the code that it replaces. */
  public record Pending(long position, Action action, Deployment.Code before) {}

  /**
   * What it takes to settle a change anew. Its first outcome is one replica's word.
   *
   * @param formerCode as it was before the change
   * @param failedAt likewise
   * @param failed the change's deployment, if the first outcome says that it failed
   * @param askedAt the position from which a replica's word is final, or 0 if it is not known yet
   */
  public record Unconfirmed(
      Pending change,
      Optional<Deployment.Code> formerCode,
      long failedAt,
      Optional<Deployment> failed,
      long askedAt) {
    Unconfirmed with(Optional<Deployment> nowFailed, long nowAskedAt) {
      return new Unconfirmed(change, formerCode, failedAt, nowFailed, nowAskedAt);
    }
  }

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
        0,
        Optional.empty());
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
          failedAt,
          unconfirmed);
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
    Pending asked = new Pending(at, action, replaced);
    Optional<Unconfirmed> open =
        mayFail
            ? Optional.of(new Unconfirmed(asked, former, failedAt, Optional.empty(), 0))
            : unconfirmed
                .filter(one -> pending.isPresent() || before.retired())
                .map(one -> one.with(Optional.empty(), one.change.position));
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
        Optional.of(asked).filter(any -> mayFail),
        Optional.empty(),
        failedAt,
        open.filter(any -> version >= CONFIRMED_SINCE));
  }

  /** Takes in an outcome, if it is the one that is wanted. */
  ChangeHistory with(ChangeEntry.Outcome outcome, Deployment current) {
    if (outcomeWantedAt() == 0 || outcome.through() < outcomeWantedAt()) {
      return this;
    } else if (pending.isPresent()) {
      return settled(outcome, current);
    }
    Unconfirmed open = unconfirmed.orElseThrow();
    if (current.retired()) {
      return with(outcome.failures() > 0 ? open.change.position : failedAt, Optional.empty());
    }
    Deployment asked = open.failed.orElse(current);
    return new ChangeHistory(
            last,
            position,
            operator,
            paused,
            List.of(),
            open.formerCode,
            false,
            Optional.of(open.change),
            Optional.of(asked).filter(one -> !one.isSameAs(last.get(0).deployment())),
            open.failedAt,
            Optional.empty())
        .settled(outcome, asked);
  }

  /** Asks for the outcome again, at {@code at}, if the twins have now agreed past the change. */
  ChangeHistory onAgreed(long checkpoint, long at) {
    return pending.isEmpty()
            && unconfirmed
                .filter(one -> one.askedAt == 0 && checkpoint > one.change.position)
                .isPresent()
        ? with(failedAt, unconfirmed.map(one -> one.with(one.failed, at)))
        : this;
  }

  private ChangeHistory with(long lastFailedAt, Optional<Unconfirmed> open) {
    return new ChangeHistory(
        last,
        position,
        operator,
        paused,
        formerFiles,
        formerCode,
        false,
        pending,
        kept,
        lastFailedAt,
        open);
  }

  /** Settles the pending change, which is to {@code asked}. */
  private ChangeHistory settled(ChangeEntry.Outcome outcome, Deployment asked) {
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
        failed ? pendingAt() : failedAt,
        unconfirmed.map(one -> one.with(Optional.of(asked).filter(any -> failed), 0)));
  }

  /** Returns the position from which a replica is to say how the last change went, or 0. */
  public long outcomeWantedAt() {
    return pending.isPresent() ? pendingAt() : unconfirmed.map(Unconfirmed::askedAt).orElse(0L);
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
