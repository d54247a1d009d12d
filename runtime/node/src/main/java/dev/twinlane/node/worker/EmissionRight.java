package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.node.link.Control;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.VenueMessage;
import org.jspecify.annotations.Nullable;

/** One strategy's grant at one worker. It makes an emitter for each new epoch, or gives it up. */
final class EmissionRight {
  private final ReplicaSlot slot;
  private final Emitter.Means means;
  final UnattendedOrders unattended;
  private @Nullable Emitter emitter;
  private boolean repeatDue;
  private boolean haltTold;

  /** The last epoch that an emitter was made for or that was given up. None is used twice. */
  private long spentEpoch;

  EmissionRight(ReplicaSlot slot, Emitter.Means means) {
    this.slot = slot;
    this.means = means;
    unattended = new UnattendedOrders(slot, means);
  }

  /** Returns whether the log names this worker's present exchange connection as the holder. */
  boolean named() {
    return slot.standing.holder() != 0 && slot.standing.holder() == means.venue().session();
  }

  boolean emitting() {
    return emitter != null && emitter.live();
  }

  /** See {@link Emitter#earlyEpoch}. */
  long earlyEpoch() {
    return emitter == null ? 0 : emitter.earlyEpoch();
  }

  /** Starts or stops emitting as the standing demands, then emits. See {@link Emitter#emit}. */
  boolean emit() {
    Control.Standing standing = slot.standing;
    boolean named = named();
    boolean ready = slot.ready();
    if (!named || standing.mustRelease() || !ready || standing.epoch() != spentEpoch) {
      boolean wasEmitting = emitter != null;
      boolean isNew = named && standing.epoch() != spentEpoch;
      emitter = null;
      if (isNew && !standing.mustRelease() && ready) {
        if (slot.busy()) {
          return true; // The slot is woken when its replica is back.
        }
        emitter = new Emitter(means, slot.replica(), standing.epoch());
      } else if (isNew || wasEmitting) {
        release();
      }
      spentEpoch = standing.epoch();
      unattended.look(means.environment().nowNs());
    }
    repeatCancellations();
    tellHalt();
    return emitter == null || slot.busy() || emitter.emit(standing.heldBelow(), slot.halted());
  }

  /**
   * Goes on with the new replica after a change. It has the old one's outbox, so the grant stays
   * valid.
   */
  void follow(Replica next) {
    if (emitter != null) {
      emitter.follow(next);
    }
  }

  void onAnswer(VenueMessage.Answer answer) {
    if (emitter == null) {
      return;
    }
    emitter.onAnswer(answer);
    if (answer instanceof VenueMessage.Revoked && answer.epoch() == spentEpoch) {
      emitter = null;
      if (spentEpoch == slot.standing.epoch()) {
        release();
      }
    }
  }

  void onCancelled(Control.Cancelled news) {
    if (emitter != null) {
      emitter.onCancelled(news.epoch(), news.id());
    }
  }

  /** Proposes again whatever the log does not show yet. */
  void repeatProposals() {
    tellHalt();
    repeatDue = emitter != null;
    repeatCancellations();
    if (emitter == null && spentEpoch == slot.standing.epoch()) {
      release();
    }
  }

  /**
   * Asks a gateway to return this worker's queued orders, which it would otherwise send after the
   * halt.
   */
  private void tellHalt() {
    if (slot.halted() && !haltTold) {
      means.venue().onHalted(slot.strategy());
    }
    haltTold = slot.halted();
  }

  private void repeatCancellations() {
    if (repeatDue && emitter != null && !slot.busy()) {
      repeatDue = false;
      emitter.repeatCancellations();
    }
  }

  private void release() {
    if (named()) {
      means.proposer().propose(new Entry.Release(slot.strategy(), slot.standing.epoch()));
    }
  }
}
