package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.node.link.Control;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One strategy at one worker: its replica, if loaded, and its emitter, if it holds the right. It
 * stays when the strategy moves away, so that an old standing or epoch is never taken for new.
 */
final class ReplicaSlot {
  /** As it was first deployed. The replica knows what is in force. */
  final Deployment deployment;

  final long deployedAt;
  private final Emitter.Means means;
  final RecentHashes hashes = new RecentHashes();
  Control.Standing standing;

  /** While it is {@link #busy}, the agent may not touch it. */
  @Nullable Replica replica;

  @Nullable CallbackTimer gauge;
  @Nullable Tracked tracked;

  /** Whether the replica is in no cohort, for the sake of a change. */
  boolean sidelined;

  /** Whether it has left the main cohort for a change, and has yet to rejoin it. */
  boolean straggling;

  /** The position of a replica that is lent to another thread for a change, or 0. */
  private long lentAt;

  private final ArrayDeque<Runnable> afterLoan = new ArrayDeque<>(1);

  /** The order to rebuild that {@link #replica} has obeyed. */
  long rebuild;

  /** Whether the lease speaks for the replica: it is in the main cohort, or {@link #apart}. */
  boolean serving;

  /** Where the replica replays, if it is slow. */
  @Nullable Siding siding;

  /** When the replica was last seen to be slow. */
  long slowAtNs;

  /** A log time that the replica has reached, or 0. */
  long timeNs;

  /** Whether a report has contradicted the replica. */
  boolean contradicted;

  /** Whether the next load must go back to a trusted snapshot. */
  boolean distrusted;

  /** Whether it is in the worker's list of slots that may have something to emit. */
  boolean due;

  /** The fault or contradiction that the operator was last told of. */
  String problem = "";

  /** Whether the loader has it in hand. */
  boolean loading;

  /** How often the loader has asked another worker for its state during a move. */
  int fetches;

  /** A halt that holds here and is not in the log yet. */
  Entry.@Nullable Halt latch;

  final Setback setback = new Setback();
  final DenialNotes denialNotes = new DenialNotes();

  private Entry.@Nullable SnapshotsHeld held;

  /** The move that a snapshot has been asked for since {@link #held} last changed. */
  private long snapshotFor;

  private @Nullable Emitter emitter;
  private boolean repeatDue;

  /** The last epoch that an emitter was made for or that was given up. None is used twice. */
  private long spentEpoch;

  ReplicaSlot(Control.Assigned assigned, Control.Standing standing, Emitter.Means means) {
    this.deployment = assigned.deployment();
    this.deployedAt = assigned.position();
    this.standing = standing;
    this.means = means;
  }

  int strategy() {
    return deployment.strategy();
  }

  boolean ready() {
    return serving && !contradicted && role() != Control.Role.NONE;
  }

  Control.Role role() {
    return standing.part().role();
  }

  /** Returns a position that the replica has reached, or 0 if there is none. */
  long position() {
    if (lent()) {
      return lentAt;
    } else if (siding != null) {
      return siding.position();
    }
    return replica == null ? 0 : replica.position();
  }

  /** Returns whether a move is waiting for a snapshot here, and assumes that one will be taken. */
  boolean takeWishForSnapshot() {
    long since = standing.part().movingSince();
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
    return lent() || (siding != null && siding.busy());
  }

  boolean lent() {
    return lentAt != 0;
  }

  /** Returns whether the lease must give its lag separately. */
  boolean apart() {
    return siding != null || straggling;
  }

  /** Takes the replica that a change has made. It has the old one's outbox, so the grant holds. */
  void follow(Replica next) {
    replica = next;
    sidelined = false;
    if (emitter != null) {
      emitter.follow(next);
    }
  }

  void lend() {
    lentAt = position();
  }

  /** Runs {@code first}, and then all that waited for the replica. */
  void takeBack(Runnable first) {
    lentAt = 0;
    first.run();
    while (!afterLoan.isEmpty()) {
      afterLoan.remove().run();
    }
  }

  /** Runs a task as soon as the agent may touch the replica. */
  void whenStill(Runnable task) {
    if (lent()) {
      afterLoan.add(task);
    } else if (siding == null) {
      task.run();
    } else {
      siding.whenStill(task);
    }
  }

  void reach(long logTimeNs) {
    timeNs = Math.max(timeNs, logTimeNs);
  }

  /** Has the replica's next callbacks timed. */
  void sample() {
    Objects.requireNonNull(gauge).sample(timeNs);
  }

  boolean slow() {
    return gauge != null && gauge.slow();
  }

  boolean emitting() {
    return emitter != null && emitter.live();
  }

  /** Starts or stops emitting as the standing demands, then emits. See {@link Emitter#emit}. */
  boolean emit() {
    boolean named = named();
    if (!named || standing.mustRelease() || !ready() || standing.epoch() != spentEpoch) {
      boolean wasEmitting = emitter != null;
      boolean isNew = named && standing.epoch() != spentEpoch;
      emitter = null;
      spentEpoch = standing.epoch();
      if (isNew && !standing.mustRelease() && ready() && replica != null) {
        emitter = new Emitter(means, replica, standing.epoch());
      } else if (isNew || wasEmitting) {
        release();
      }
    }
    repeatCancellations();
    return emitter == null || busy() || emitter.emit(standing.heldBelow(), halted());
  }

  boolean halted() {
    return latch != null || standing.halted();
  }

  void onCancelled(Control.Cancelled news) {
    if (emitter != null) {
      emitter.onCancelled(news.epoch(), news.id());
    }
  }

  private void repeatCancellations() {
    if (repeatDue && emitter != null && !busy()) {
      repeatDue = false;
      emitter.repeatCancellations();
    }
  }

  /** Stops emitting for good under the present grant, and forgets the replica. */
  void unload() {
    replica = null;
    gauge = null;
    tracked = null;
    sidelined = false;
    straggling = false;
    serving = false;
    timeNs = 0;
    held = null;
    hashes.clear();
    emit();
  }

  /** Proposes again whatever the log does not show yet. */
  void repeatProposals() {
    repeatDue = emitter != null;
    repeatCancellations();
    if (emitter == null && spentEpoch == standing.epoch()) {
      release();
    }
    if (held != null && !held.equals(standing.held())) {
      means.proposer().propose(held);
    }
  }

  boolean named() {
    return standing.holder() != 0 && standing.holder() == means.venue().session();
  }

  private void release() {
    if (named()) {
      means.proposer().propose(new Entry.Release(strategy(), standing.epoch()));
    }
  }
}
