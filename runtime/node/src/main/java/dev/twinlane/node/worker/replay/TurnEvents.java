package dev.twinlane.node.worker.replay;

import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;

/** Keeps what a turn produces for the agent, and ends the turn at what must not wait. */
public final class TurnEvents implements Replayer.Listener {
  private final WorkerHooks hooks;
  private final ReplayTask task;
  private List<Order> cancelledUnsent = List.of();
  private boolean outboxChanged;
  private boolean conditionChanged;
  private boolean atCheckpoint;

  /** Whether the agent is waiting to send what this turn decides. */
  boolean stopsAtIntent;

  TurnEvents(WorkerHooks hooks, ReplayTask task) {
    this.hooks = hooks;
    this.task = task;
  }

  public boolean outboxChanged() {
    return outboxChanged;
  }

  /** See {@link Replayer.Listener#onCondition}. */
  public boolean conditionChanged() {
    return conditionChanged;
  }

  /** Returns whether the replica now stands at a checkpoint. */
  public boolean atCheckpoint() {
    return atCheckpoint;
  }

  public List<Order> cancelledUnsent() {
    return cancelledUnsent;
  }

  void clear() {
    outboxChanged = false;
    conditionChanged = false;
    atCheckpoint = false;
    if (!cancelledUnsent.isEmpty()) {
      cancelledUnsent = List.of();
    }
  }

  @Override
  public void onIntent(Replica replica, Order order) {
    hooks.onIntent(replica, order);
    outboxChanged = true;
    if (stopsAtIntent) {
      task.reader.interrupt();
    }
  }

  @Override
  public void onOutcome(Replica replica, Order order, Report.Type outcome) {
    hooks.onOutcome(replica, order, outcome);
    if (outcome == Report.Type.CANCELLED_UNSENT) {
      Order copy = new Order();
      copy.copyFrom(order);
      cancelledUnsent = cancelledUnsent.isEmpty() ? new ArrayList<>() : cancelledUnsent;
      cancelledUnsent.add(copy);
    }
  }

  @Override
  public void onCondition(Replica replica) {
    conditionChanged = true;
    task.reader.interrupt();
  }

  @Override
  public void onCheckpoint(long position) {
    atCheckpoint = true;
    task.reader.interrupt();
  }
}
