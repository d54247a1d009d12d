package dev.twinlane.engine;

import dev.twinlane.api.Denial;
import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;

/** Why a strategy may not send: it is starting, halted, paused, latched off or reducing only. */
public final class Restraints {
  private final ReplicaFields fields;
  private boolean starting;

  Restraints(ReplicaFields fields) {
    this.fields = fields;
  }

  /** Returns why it may send no new order at all, or {@link Denial#NONE}. */
  public Denial bar() {
    return starting ? Denial.STARTING : standingBar();
  }

  public boolean isHalted() {
    return fields.get(Field.HALTED_AT) != 0;
  }

  public boolean isReduceOnly() {
    return fields.get(Field.REDUCE_ONLY) != 0;
  }

  /** Returns whether it is paused, latched off or contradicted, which only {@code resume} ends. */
  public boolean awaitsResume() {
    return fields.get(Field.PAUSED) != 0
        || fields.get(Field.RUNAWAY) != 0
        || !fields.contradiction().isEmpty();
  }

  boolean isPaused() {
    return standingBar() != Denial.NONE;
  }

  void setStarting(boolean starting) {
    this.starting = starting;
  }

  void pause() {
    fields.set(Field.PAUSED, 1);
  }

  /** Ends a pause, a flatten and the latch on a runaway. */
  void resume() {
    fields.set(Field.PAUSED, 0);
    fields.set(Field.FLATTEN_UNTIL_NS, 0);
    fields.set(Field.RUNAWAY, 0);
    fields.set(Field.BREACHES_PAID_NS, 0);
  }

  /**
   * Applies an operator's entry to the strategy of that name. Returns whether to cancel its orders.
   */
  boolean apply(Entry entry, String name, long position) {
    if (entry instanceof Entry.Halt halt) {
      if (halt.covers(name)) {
        fields.set(Field.HALTED_AT, position);
        return halt.cancelOrders();
      }
    } else if (entry instanceof Entry.ReduceOnly reduce) {
      if (reduce.covers(name)) {
        fields.set(Field.REDUCE_ONLY, reduce.on() ? Math.max(1, fields.get(Field.REDUCE_ONLY)) : 0);
        return reduce.cancelOrders();
      }
    } else if (entry instanceof Entry.Lift lift) {
      if (lift.frees(name, fields.get(Field.HALTED_AT))) {
        fields.set(Field.HALTED_AT, 0);
      }
    } else {
      throw EntryKinds.unhandled(entry, LaneEvents.class);
    }
    return false;
  }

  private Denial standingBar() {
    if (isHalted()) {
      return Denial.HALTED;
    } else if (fields.get(Field.PAUSED) != 0
        || (!fields.contradiction().isEmpty() && fields.follows(Rule.CONTRADICTION_PAUSES))) {
      return Denial.PAUSED;
    }
    return fields.get(Field.RUNAWAY) != 0 ? Denial.RUNAWAY : Denial.NONE;
  }
}
