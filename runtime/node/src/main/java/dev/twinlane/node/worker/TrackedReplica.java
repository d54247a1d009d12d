package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.Proof;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.state.snapshot.Stateful;

/**
 * A slot's replica as snapshots see it, through all its changes. While another thread has it, they
 * get only what they plan by: a position that it has reached, and a memory to take the size of.
 */
final class TrackedReplica implements Stateful {
  private final ReplicaSlot slot;
  private Replica replica;
  private Memory memory;
  private final Proof kept;
  private boolean adopted;

  /** Earlier snapshots whose proof is short of {@code kept} may be of other state, and will go. */
  TrackedReplica(ReplicaSlot slot, Replica replica, Proof kept) {
    this.kept = kept;
    this.slot = slot;
    this.replica = replica;
    memory = replica.memory();
  }

  void trackIn(Snapshots snapshots) {
    if (adopted) {
      snapshots.trackAgain(this);
    } else {
      snapshots.track(this, kept);
    }
    adopted = true;
  }

  /** Turns to the replica that a change has made, and returns the memory of the last. */
  Memory follow(Replica next) {
    Memory former = memory;
    replica = next;
    memory = next.memory();
    return former;
  }

  /** Returns whether the replica was made from state that both twins vouch for. */
  boolean startedProven() {
    return kept == Proof.TWINS;
  }

  Replica replica() {
    return replica;
  }

  @Override
  public int strategy() {
    return replica.strategy();
  }

  @Override
  public long position() {
    slot.catchUp();
    return slot.position();
  }

  @Override
  public Memory memory() {
    slot.catchUp();
    return slot.busy() ? memory : replica.memory();
  }

  @Override
  public boolean hasUnloggedNews() {
    return replica.ledger().rebookings.oldestUnlogged().isPresent();
  }

  @Override
  public void whenStill(Runnable task) {
    slot.whenStill(task);
  }
}
