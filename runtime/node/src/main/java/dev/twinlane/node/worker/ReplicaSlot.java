package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.worker.replay.CostMeter;
import dev.twinlane.node.worker.replay.Replay;
import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One strategy at one worker: its replica, if loaded, and its emitter, if it holds the right. It
 * stays when the strategy moves away, so that an old standing or epoch is never taken for new.
 */
final class ReplicaSlot {
  /** A replica that keeps up can still be a clock entry or two behind. */
  private static final long CLOCK_STEP_NS = 10_000_000;

  /** Where the replica is in its life. */
  enum State {
    /** There is none, since the strategy has moved away. */
    ABSENT,
    /** The loader has it in hand, or waits to try again. */
    LOADING,
    REPLAYING,
    /** It has stopped replaying, for a change or a rehearsal that has yet to begin. */
    STOPPED,
    /** Another thread is changing it, which may take seconds. */
    LENT
  }

  /** As it was first deployed. The replica knows what is in force. */
  final Deployment deployment;

  final long deployedAt;
  private final Proposer proposer;
  final EmissionRight right;
  final RecentHashes hashes = new RecentHashes();
  Control.Standing standing;

  private State state = State.ABSENT;
  private @Nullable Replica replica;

  /** Its replay, which is held unless it is {@link State#REPLAYING}. */
  private @Nullable ReplayTask task;

  CostMeter cost = new CostMeter();
  @Nullable TrackedReplica tracked;

  /**
   * The replica from before a rebuild, until the new one has come as far. The log may be dropped
   * past every trusted snapshot before or during the rebuild, and then this is all that can run.
   */
  @Nullable TrackedReplica former;

  /**
   * Where the replica's snapshots begin, or 0 once they have. That deletes the untrusted ones from
   * before, which a rebuild may need until then for the same reason.
   */
  long trackFrom;

  private DelayMeter delayMeter = new DelayMeter();

  /** Where the replica stood when it stopped replaying, and whether it had caught up. */
  private long stoppedAt;

  private boolean served;

  private final ArrayDeque<Runnable> whenStill = new ArrayDeque<>(1);

  /** The position of the last order to rebuild that {@link #replica} has obeyed. */
  long rebuild;

  /** Where the replica was first seen to be contradicted by a report, or 0. */
  private long contradictedAt;

  /**
   * The agreed checkpoint whose hash no rebuild here reproduces, or 0. The replica may not emit
   * until its twin confirms a later hash.
   */
  long strayedAt;

  /** Up to where the replica is known to be right. */
  long vouchedThrough;

  /** Whether another thread is making a replica for it. */
  boolean building;

  /** Whether the replica is known to be wrong, and waits to be replaced. */
  boolean condemned;

  /** Whether the current load starts from state that only the twin vouches for. */
  boolean copiesLoneState;

  /** Whether its present code has been found to keep state that no snapshot holds. */
  boolean hidesState;

  /** The position of an adoption for which the current load found no snapshot, or 0. */
  long adoptionWaived;

  /** Whether the next load must go back to a trusted snapshot. */
  boolean distrusted;

  /** Whether it is in the worker's list of slots that may have something to emit. */
  boolean due;

  /** Whether it is among the {@link StirredSlots}. */
  boolean stirred;

  /** Whether the {@link LateWatch} must look at it even while it rests. */
  boolean watched;

  /** Whether it was asked to emit while another thread had the replica. */
  boolean emitMissed;

  /** The fault or contradiction that the operator was last told of. */
  String problem = "";

  /** A halt that holds here and is not in the log yet. */
  Entry.@Nullable Halt latch;

  final ReplayPace pace = new ReplayPace();
  final Rationer rationer = new Rationer();
  final DaysPeak daysPeak = new DaysPeak();
  final LoadFailure loadFailure = new LoadFailure();
  final SecondRuns secondRuns = new SecondRuns();
  final DenialNotes denialNotes = new DenialNotes();
  final DenialRecords denialRecords = new DenialRecords();

  /** Whether its strategy had an emitter before this worker took it up, as after a restart. */
  private final boolean ranBefore;

  private Entry.@Nullable SnapshotsHeld held;

  /** Whether a proposal of {@link #held} waits for the replica. */
  private boolean proposingSnapshots;

  /** Whether a proposal of a change's outcome waits for the replica. */
  private boolean proposingOutcome;

  /** How the last change before a retirement went. The retired replica no longer knows. */
  private ChangeEntry.@Nullable Outcome lastOutcome;

  /**
   * The last request for a snapshot that was acted on since {@link #held} changed, as its position.
   */
  private long snapshotFor;

  ReplicaSlot(Control.Assigned assigned, Control.Standing standing, Emitter.Means means) {
    this.deployment = assigned.deployment();
    this.deployedAt = assigned.position();
    ranBefore = standing.epoch() > 0;
    this.standing = standing;
    proposer = means.proposer();
    right = new EmissionRight(this, means);
  }

  State state() {
    return state;
  }

  boolean hasReplica() {
    return replica != null;
  }

  /** Returns the replica, which must be there, and not with another thread. */
  Replica replica() {
    if (replica == null || busy()) {
      throw new IllegalStateException(deployment.name() + " has no replica at hand: " + state);
    }
    catchUp();
    return replica;
  }

  /** See {@link ReplayTask#catchUp}. */
  void catchUp() {
    if (task != null) {
      task.catchUp();
    }
  }

  /** Returns whether the replica, or one that is being made, may need a jar or a data set. */
  boolean mayNeed(String hash) {
    if (state == State.REPLAYING || state == State.STOPPED) {
      return Objects.requireNonNull(replica).deployment().names(hash)
          || (former != null && former.replica().deployment().names(hash));
    }
    return state != State.ABSENT;
  }

  /** Returns whether any replica of this slot may read one copy of a data set. */
  boolean mayRead(LoadedData data) {
    return building
        || lent()
        || (replica != null && replica.reads(data))
        || (former != null && former.replica().reads(data));
  }

  /**
   * Notes where a report contradicted the replica. It may be the faulty twin, so it does not emit
   * until its hash is confirmed.
   */
  void noteContradiction(Replica of) {
    contradictedAt =
        of.contradiction().isEmpty() ? 0 : contradictedAt == 0 ? of.position() : contradictedAt;
  }

  /** Returns the size of the replica, which must be there. */
  long memoryBytes() {
    return Objects.requireNonNull(replica).bytes();
  }

  void beginLoading() {
    state = State.LOADING;
  }

  /** Ends a load that is no longer wanted. */
  void leave() {
    state = State.ABSENT;
  }

  /** Takes the replica out of replay, if it is in it. It must be still. */
  void stop(Replay replay) {
    if (task != null) {
      stoppedAt = task.position();
      served = task.serving();
      replay.stop(task);
      task = null;
      state = State.STOPPED;
    }
  }

  /** Stops the replica for a change or a rehearsal. It must be still. */
  void holdReplay() {
    Objects.requireNonNull(task).hold();
    state = State.STOPPED;
  }

  /** Starts or resumes replay from the replica's position. */
  void start(Replay replay, ReplayTask.Owner owner) {
    if (task == null || !task.resume(replica())) {
      stop(replay);
      task = replay.start(replica(), cost, served, owner);
    }
    state = State.REPLAYING;
  }

  /**
   * Returns whether the replica has caught up at least once. Only then do lease renewals list it.
   */
  boolean serving() {
    return task == null ? served : task.serving();
  }

  /**
   * Returns whether the replica is replaying old events, whose notes and alarms were already given
   * at the time.
   */
  boolean isReliving() {
    return ranBefore && !serving();
  }

  /** See {@link EmissionRight#emit}. */
  boolean emit() {
    emitMissed = busy();
    if (task != null) {
      task.setEmits(right.named());
    }
    boolean done = right.emit();
    if (task != null && !busy()) {
      task.setSends(right.emitting());
    }
    return done;
  }

  int strategy() {
    return deployment.strategy();
  }

  /**
   * Returns whether the replica may emit. A retired one may do so unconfirmed, since it only sends
   * cancels.
   */
  boolean ready() {
    return serving()
        && (Math.max(contradictedAt, strayedAt) <= vouchedThrough || standing.windsUp())
        && !condemned
        && role() != Control.Role.NONE;
  }

  /**
   * Returns whether the replica is ready, up to date and idle, so that a renewal needs no details
   * on it.
   */
  boolean rests() {
    return task != null
        && task.restsWithTheRest()
        && ready()
        && !due
        && !standing.suspended()
        && !cost.overloaded()
        && right.earlyEpoch() == 0;
  }

  /** Returns the lowest position from which a replica may start. */
  long earliestStart() {
    Control.Part part = standing.part();
    return Math.max(
        part.earliestStart(), adoptionWaived == part.adoptedAt() ? 0 : part.adoptedAt());
  }

  Control.Role role() {
    return standing.part().role();
  }

  /** Returns a position that the replica has reached, or 0 if there is none. */
  long position() {
    return task == null ? stoppedAt : task.position();
  }

  /**
   * Returns whether the log node is waiting for a snapshot here, and assumes that one will be
   * taken.
   */
  boolean takeWishForSnapshot() {
    long since = standing.snapshotFrom();
    if (held == null || held.newer() >= since || position() < since || snapshotFor == since) {
      return false;
    }
    snapshotFor = since;
    return true;
  }

  void hold(Entry.SnapshotsHeld snapshots) {
    held = snapshots;
    snapshotFor = 0;
  }

  /** Returns whether another thread has the replica. */
  boolean busy() {
    return lent() || (task != null && task.inTurn());
  }

  /** Returns whether it has a replica that may be read, at once or after its turn. */
  boolean mayAnswer() {
    return hasReplica() && !lent() && !condemned;
  }

  /**
   * Reads the replica for an operator, which must be still. Gives nothing if it may not answer, or
   * if this very read finds a flipped bit.
   */
  <T> Optional<T> read(Function<Replica, T> look) {
    if (!mayAnswer()) {
      return Optional.empty();
    }
    Replica still = replica();
    try {
      return Optional.of(look.apply(still)).filter(any -> still.damage().isEmpty());
    } catch (RuntimeException e) {
      still.requireDamage(e);
      return Optional.empty();
    }
  }

  boolean lent() {
    return state == State.LENT;
  }

  /**
   * Returns whether the replica is so far behind a time of the venue's that its quotes would expire
   * unsent. Log time itself stands still for a while when the feed is lost, which is no lateness.
   * So a shorter lag counts only as far as the replica trails the log that its worker has read.
   */
  boolean isTooLate(long venueNs) {
    if (task == null || task.timeNs() == 0) {
      return false;
    }
    long lagNs = venueNs - task.timeNs();
    long ownLagNs = lagNs > FeedSilence.AFTER_NS ? lagNs : task.trailsNs() - CLOCK_STEP_NS;
    return ownLagNs > Objects.requireNonNull(replica).deployment().limits().maxAgeNs();
  }

  @Nullable ReplayTask task() {
    return task;
  }

  /** Returns its meter, which knows how far replay has come. */
  DelayMeter delayMeter() {
    noteProgress();
    return delayMeter;
  }

  void noteProgress() {
    if (task != null) {
      delayMeter.reached(task.timeNs(), task.reachedNs());
    }
  }

  /** Takes the replica that a load or a change has made. */
  void follow(Replica next) {
    replica = next;
    state = State.STOPPED;
    stoppedAt = next.position();
    if (!next.deployment().retired()) {
      lastOutcome = next.outcome();
    }
    loadFailure.clear();
    secondRuns.applyTo(next);
    right.follow(next);
  }

  void lend() {
    state = State.LENT;
  }

  /** Runs {@code first}, and then all that waited for the replica. */
  void takeBack(Runnable first) {
    state = State.STOPPED;
    first.run();
    runWaiting();
  }

  /** Runs a task as soon as the agent may touch the replica. */
  void whenStill(Runnable work) {
    if (busy()) {
      whenStill.add(work);
    } else {
      work.run();
    }
  }

  /** Runs all that waited for the replica, which is now still. */
  void runWaiting() {
    while (!whenStill.isEmpty() && !busy()) {
      whenStill.remove().run();
    }
  }

  boolean halted() {
    return latch != null || standing.halted();
  }

  /** Stops emitting for good under the present grant, and forgets the replica. */
  void unload() {
    replica = null;
    adoptionWaived = 0;
    condemned = false;
    contradictedAt = 0;
    strayedAt = 0;
    vouchedThrough = 0;
    cost = new CostMeter();
    tracked = null;
    state = State.ABSENT;
    delayMeter = new DelayMeter();
    served = false;
    stoppedAt = 0;
    held = null;
    hashes.clear();
    right.emit();
  }

  /**
   * Returns whether the current load copies unconfirmed state from the twin, and the log does not
   * record that yet.
   */
  boolean awaitsLoneStateEntry() {
    return copiesLoneState && !standing.comparison().copied();
  }

  /** Proposes again whatever the log does not show yet. */
  void repeatProposals() {
    emitMissed |= busy();
    right.repeatProposals();
    if (awaitsLoneStateEntry()) {
      proposer.propose(new Entry.LoneStateCopied(strategy()));
    }
    proposeOutcome();
    proposeRebooking();
    if (standing.windsUp() && !lent()) {
      whenStill(this::proposeWoundUp);
    }
    if (!proposingSnapshots && holdsUnloggedSnapshots()) {
      proposingSnapshots = true;
      whenStill(this::proposeSnapshots);
    }
  }

  /** Each waits until the one before it is committed. */
  void proposeRebooking() {
    if (replica != null) {
      replica.ledger().rebookings.oldestUnlogged().ifPresent(proposer::propose);
    }
  }

  private void proposeWoundUp() {
    read(still -> right.emitting() && still.awaitsWindingUp() ? still.epoch() : 0)
        .filter(epoch -> epoch != 0)
        .ifPresent(epoch -> proposer.propose(new ChangeEntry.WoundUp(strategy(), epoch)));
  }

  /** Tells the log what the replica, which must be still, uses of its groups' limits. */
  void proposeUsage() {
    if (standing.part().speaksForSite() && !isReliving()) {
      read(still -> still.ledger().usageReporter.report(still))
          .flatMap(usage -> usage)
          .ifPresent(proposer::propose);
    }
  }

  /** Tells the log how its pending change went, if the replica has passed that. */
  void proposeOutcome() {
    if (!proposingOutcome
        && standing.pendingChange() != 0
        && position() >= standing.pendingChange()) {
      proposingOutcome = true;
      whenStill(
          () -> {
            proposingOutcome = false;
            read(still ->
                    Optional.ofNullable(
                        still.deployment().retired() ? lastOutcome : still.outcome()))
                .flatMap(outcome -> outcome)
                .filter(outcome -> outcome.through() >= standing.pendingChange())
                .ifPresent(proposer::propose);
          });
    }
  }

  /**
   * Proposes the snapshots that it holds. A newer snapshot allows older log to be deleted, so the
   * proposal also names the causes of intents that have no outcome yet. Only a replica that has
   * reached the snapshot knows those.
   */
  private void proposeSnapshots() {
    proposingSnapshots = false;
    Entry.SnapshotsHeld snapshots = held;
    long named = standing.held().newer();
    if (snapshots == null) {
      return;
    } else if (snapshots.newer() <= named) {
      proposer.propose(snapshots);
    } else if (position() >= snapshots.newer()) {
      if (read(Replica::denials).isPresent()) {
        denialRecords.beforeSnapshot(replica(), snapshots.site(), proposer::propose);
      }
      read(still -> still.outbox().causes(named, snapshots.newer()))
          .<Entry>map(
              causes -> causes.isEmpty() ? snapshots : new Entry.Unanswered(snapshots, causes))
          .ifPresent(proposer::propose);
    }
  }

  boolean holdsUnloggedSnapshots() {
    return held != null && !held.equals(standing.held());
  }
}
