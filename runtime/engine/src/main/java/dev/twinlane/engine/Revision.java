package dev.twinlane.engine;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.io.BadInputException;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * One attempt to put a replica under another deployment. Until {@link #keep}, the old replica is
 * unharmed. If the code lays its state out as before, the two share the memory and nothing is
 * copied; otherwise the new one gets a memory of its own, which it can use while that is filled.
 */
final class Revision {
  private final Replica old;
  private final Entry.Change.Action action;
  private final Deployment next;
  private final Artifacts artifacts;
  private final LongFunction<Memory> room;
  private final FormerState former;
  private final boolean started;
  private final boolean upgrade;
  private final long position;
  private final Setting setting;

  /** The new replica, or the old one until there is another. */
  private Replica made;

  private boolean booking;
  private String step = "declare";
  private Optional<Throwable> bug = Optional.empty();

  /** How a hook failed at news of a symbol, which the books then take without the code. */
  private Optional<Failure> unheard = Optional.empty();

  private record Failure(String hook, Throwable thrown) {}

  /**
   * Does all the work but the last writes. Slow. If the machine lacks memory, it throws and leaves
   * no trace.
   */
  Revision(
      Replica old,
      Entry.Change.Action action,
      Deployment next,
      Artifacts artifacts,
      LongFunction<Memory> room) {
    this.room = room;
    this.old = old;
    this.next = next;
    this.action = action;
    position = old.position() + 1;
    this.artifacts = artifacts;
    made = old;
    setting = new Setting(old, action, next.carried());
    started = old.ledger().fields.get(ReplicaFields.Field.STARTED) != 0;
    upgrade = !next.hasSameCode(old.deployment());
    former = new FormerState(started ? old.state() : List.of());
    try {
      attempt();
      if (bug.isPresent() && !booking && onlyChangesTerms()) {
        unheard = Optional.of(new Failure(step, bug.get()));
        release();
        made = old;
        step = "declare";
        attempt();
      }
    } catch (BadInputException unusable) {
      // Its message may differ between JVMs, and a fault's text is hashed.
      step = "loading";
      bug = Optional.of(new IllegalStateException("the class cannot be used", unusable));
    } catch (OutOfMemoryError e) {
      release();
      throw e;
    }
    made.subscription().parameterUse.stopWatching();
  }

  private void attempt() {
    if (!started || !tryInPlace()) {
      tryOnCopy();
    }
  }

  private boolean onlyChangesTerms() {
    Map<Integer, Instrument> terms = next.instrumentsBySymbol();
    return started
        && action == Entry.Change.Action.REVISE
        && old.ledger().fields.follows(Rule.TERMS_ALWAYS_BOOKED)
        && next.isSameAs(
            old.deployment()
                .with(draft -> draft.describeSymbols(id -> Optional.ofNullable(terms.get(id)))));
  }

  /**
   * Returns false, having changed nothing, if the state would not lie where it does, or if an
   * upgrade needs the old state beside the new.
   */
  private boolean tryInPlace() {
    if (next.stateBytes() != old.deployment().stateBytes()
        || next.symbols().length != old.deployment().symbols().length
        || Ledger.tailBytes(next) != Ledger.tailBytes(old.deployment())
        || Ledger.headBytes(next) != Ledger.headBytes(old.deployment())) {
      return false;
    }
    Memory memory = old.memory();
    made = new Replica(next, position, artifacts.code().get(), symbols(), memory);
    bug = made.declare(artifacts.data());
    if (bug.isEmpty() && !former.isLaidOutAs(made.state())) {
      return false;
    }
    memory.begin();
    bug = bug.or(() -> settleIn(0));
    boolean mayNeedRoom =
        upgrade || (setsPositions() && made.ledger().fields.follows(Rule.ROOM_FOR_SET_POSITIONS));
    if ((mayNeedRoom && bug.isPresent()) || (upgrade && former.wasRead())) {
      // On a copy, writes have no limit, and do not change the old state.
      memory.rollBack();
      step = "declare";
      return false;
    }
    return true;
  }

  private void tryOnCopy() {
    Strategy code = artifacts.code().get();
    Memory memory = room.apply(Replica.memoryBytes(next)).fillFrom(old.memory());
    SubscribedSymbols symbols = symbols();
    new Ledger(next, symbols, memory).copyFrom(old.ledger());
    made = new Replica(next, position, code, symbols, memory);
    bug = made.declare(artifacts.data()).or(this::copyState).or(() -> settleIn(next.stateBytes()));
  }

  private SubscribedSymbols symbols() {
    return old.subscription().under(next);
  }

  private Optional<Throwable> copyState() {
    step = "keeping its state";
    try {
      former.copyTo(made.state());
      return Optional.empty();
    } catch (IllegalStateException misfit) {
      return Optional.of(misfit);
    }
  }

  /** Books the new start-of-day positions, and runs the strategy's hook. */
  private Optional<Throwable> settleIn(long writableBytes) {
    String hook = !started ? "onStart" : upgrade ? "onUpgrade" : "onReconfigure";
    Runner runner = made.runner();
    return runner.prepare(
        writableBytes,
        (code, context) -> {
          bookSplits(code, context);
          if (!made.ledger().fields.follows(Rule.DAYS_BOOKS)) {
            step = hook;
            made.ledger().carry(old.deployment().carried(), next.carried());
          } else if (setsPositions() && !setting.isLateRepeat()) {
            step = "setting positions";
            booking = true;
            setting.review(made.ledger());
            made.ledger().setStartOfDay(next.carried(), action, old.timeNs());
            booking = false;
          }
          step = hook;
          if (!started) {
            code.onStart(context);
          } else if (upgrade) {
            code.onUpgrade(context, former);
          } else if (unheard.isEmpty() && (setsPositions() || !isSameToTheCode())) {
            code.onReconfigure(context);
          }
        });
  }

  /**
   * Books each split that is new in the next deployment. A split of the same night replaces the
   * earlier one. If a later day has already opened, the books may mix new and old shares, so the
   * operator must correct them.
   */
  private void bookSplits(Strategy code, Context context) {
    Ledger ledger = made.ledger();
    for (int symbol = 0;
        symbol < Math.min(old.subscription().symbolCount(), made.subscription().symbolCount());
        symbol++) {
      OwedSplit.of(
              symbol,
              old.subscription().split(symbol),
              made.subscription().split(symbol),
              ledger.fields.get(ReplicaFields.Field.DAY))
          .ifPresent(
              owed -> {
                step = "booking a split";
                booking = true;
                owed.book(made.runner(), ledger);
                booking = false;
                step = "onSplit";
                if (started && unheard.isEmpty()) {
                  owed.tell(code, context);
                }
              });
    }
  }

  /**
   * Names the changed parameters that the code does not read. Unchanged ones are not checked, so
   * that new code may stop reading them. Nor are those of a rollback, since its code has run with
   * them.
   */
  private String unusedParameters() {
    if (action == Entry.Change.Action.ROLLBACK) {
      return "";
    }
    Map<String, String> changed = new HashMap<>(next.parameters());
    changed.entrySet().removeAll(old.deployment().parameters().entrySet());
    return made.unusedParameters(changed.keySet());
  }

  /**
   * Returns whether the code could see no difference between the deployments. Detaching a saved
   * state, which is the runtime's own data set, does not count.
   */
  private boolean isSameToTheCode() {
    Deployment before = old.deployment();
    if (!made.ledger().fields.follows(Rule.ONLY_VISIBLE_CHANGES_RECONFIGURE)) {
      return next.isSameAs(before);
    } else if (action == Entry.Change.Action.RESUME) {
      // Symbols that a failed change added keep their indexes, but the code never had them.
      before = before.withIndexesOf(next);
    }
    return next.isSameAs(before)
        || (before.data().containsKey(SavedState.DATA_SET)
            && next.isSameAs(before.with(draft -> draft.data.remove(SavedState.DATA_SET))));
  }

  /**
   * A retirement sets no positions. It does not wait for a pending change's outcome, so it may
   * carry the positions of a change that failed.
   */
  private boolean setsPositions() {
    boolean keepsBooks = next.retired() && old.ledger().fields.follows(Rule.RETIREMENT_KEEPS_BOOKS);
    return action.setsPositions()
        || (!keepsBooks && !next.carried().equals(old.deployment().carried()));
  }

  /** Ends the attempt with no trace, and says how it went. */
  Replica.Rehearsal discard() {
    Replica.Rehearsal outcome =
        new Replica.Rehearsal(
            bug.map(this::describe)
                .or(this::newFault)
                .or(setting::refusal)
                .orElseGet(this::unusedParameters),
            former.fate(made.state()),
            setsPositions() ? made.holdings() : List.of(),
            !sharesMemory(),
            setting.erased(made.ledger()));
    release();
    return outcome;
  }

  /** A strategy that does not trade anyway holds up no change of a symbol. */
  private Optional<String> newFault() {
    return unheard
        .filter(
            any ->
                old.fault().isEmpty() && old.ledger().fields.get(ReplicaFields.Field.PAUSED) == 0)
        .map(
            failure ->
                "%s %s; pause it, and the symbol changes although that faults it"
                    .formatted(failure.hook, Runner.describe(failure.thrown)));
  }

  /**
   * Describes a failure. One from the books is about the operator's input, so the exception's class
   * is left out.
   */
  private String describe(Throwable thrown) {
    return booking && thrown.getMessage() != null
        ? thrown.getMessage()
        : step + " " + Runner.describe(thrown);
  }

  private void release() {
    if (sharesMemory()) {
      old.ledger().memory.rollBack();
    } else {
      made.ledger().memory.free();
    }
  }

  /** Returns the replica that goes on: the new one, or after a bug the old one, faulted. */
  Replica keep() {
    if (bug.isPresent()) {
      Replica.Rehearsal unused = discard();
      old.runner().standAt(position);
      old.runner().fault(step, bug.get());
      countFailure(old.ledger().fields);
      // Log nodes follow the change even though it failed, and send no more ticks of the symbols
      // that it drops.
      old.ledger().forgetQuotesMissedUnder(symbols());
      if (action == Entry.Change.Action.RESUME
          && old.ledger().fields.follows(Rule.FAILED_RESUME_ENDS_PAUSE)) {
        // Log nodes cannot see that it failed, and hold the pause to be over.
        old.ledger().restraints.resume();
      }
      return old;
    }
    Ledger ledger = made.ledger();
    ledger.memory.commit();
    ledger.forgetQuotesMissedUnder(old.subscription());
    ledger.splits.limits.onChangedFrom(old.deployment().limits());
    made.log().continueFrom(old.log());
    DeploymentRecord.write(ledger.memory, next);
    ledger.fields.set(ReplicaFields.Field.STARTED, 1);
    ledger.fields.set(ReplicaFields.Field.FAILED_CHANGES, 0);
    if (upgrade && ledger.fields.follows(Rule.START_OF_CODE_KEPT)) {
      made.noteCodeFrom(position);
    }
    boolean resumes = action == Entry.Change.Action.RESUME;
    // An upgrade may keep the jar, and mend a parameter or a limit.
    boolean mends =
        (action == Entry.Change.Action.UPGRADE || action == Entry.Change.Action.ROLLBACK)
            && ledger.fields.follows(Rule.ANY_UPGRADE_ENDS_FAULT);
    if (resumes || upgrade || mends || !started) {
      made.runner().clearFault();
    }
    unheard.ifPresent(failure -> made.runner().fault(failure.hook, failure.thrown));
    if (resumes && !old.fault().isEmpty() && !upgrade) {
      ledger.missed.giveUpStubborn();
    }
    if (resumes) {
      ledger.restraints.resume();
    }
    if ((resumes || next.retired()) && ledger.fields.follows(Rule.CONTRADICTION_PAUSES)) {
      ledger.fields.setContradiction("");
    }
    if (!old.damage().isEmpty()) {
      ledger.memory.distrust(old.damage());
    }
    if (next.retired()) {
      made.runner().cancelOrders();
    }
    if (next.retired() && !old.deployment().retired() && made.successor() != 0) {
      CarriedState.emptyBooks(ledger);
    }
    return made;
  }

  private static void countFailure(ReplicaFields fields) {
    long failed = fields.get(ReplicaFields.Field.FAILED_CHANGES);
    if (fields.follows(Rule.FAILED_CHANGES_COUNTED) && failed < Order.MANY_FAILED_CHANGES) {
      fields.set(ReplicaFields.Field.FAILED_CHANGES, failed + 1);
    }
  }

  private boolean sharesMemory() {
    return made.ledger().memory.equals(old.ledger().memory);
  }
}
