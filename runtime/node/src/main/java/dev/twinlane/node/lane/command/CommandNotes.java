package dev.twinlane.node.lane.command;

import dev.twinlane.io.About;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.wire.Entry;
import java.util.function.BooleanSupplier;

/** Tells people of the operators' commands that a log node applies. */
public record CommandNotes(Environment environment, BooleanSupplier leading) {
  public void halted(Entry.Halt halt, long position) {
    environment.note(
        "halt of " + halt.strategy() + " at position " + position + " " + halt.describe());
  }

  public void lifted(Entry.Lift lift, long position) {
    String scope = "halt of " + lift.strategy();
    tell(
        Event.Kind.RESUME,
        lift.strategy(),
        scope + " lifted at position " + position + " by " + lift.operator());
  }

  public void ended(Entry.EndHalts end, long position) {
    String ids = String.join(", ", end.ids().stream().map(Long::toHexString).toList());
    environment.note(
        "halt %s of %s ended at position %s by %s"
            .formatted(ids, end.strategy(), position, end.operator()));
  }

  public void reduced(Entry.ReduceOnly order, long position) {
    String what = "reduce-only of " + order.strategy() + (order.on() ? " begins" : " ends");
    tell(
        order.on() ? Event.Kind.PAUSE : Event.Kind.RESUME,
        order.strategy(),
        what + " at position " + position + " by " + order.operator());
  }

  public void changed(Entry.Change change, long position) {
    String what = change.deployment().name() + ": change " + change.number();
    String text =
        what + " (" + change.action() + ") by " + change.operator() + " at position " + position;
    switch (change.action()) {
      case PAUSE -> tell(Event.Kind.PAUSE, change.deployment().name(), text);
      case RESUME -> tell(Event.Kind.RESUME, change.deployment().name(), text);
      case REVISE,
          CANCEL_ORDERS,
          SET_POSITIONS,
          CORRECT_POSITIONS,
          SPLIT_POSITIONS,
          UPGRADE,
          ROLLBACK ->
          environment.note(text);
    }
  }

  /** Only a leader puts an entry on the timeline: another may be reading it days later. */
  private void tell(Event.Kind kind, String strategy, String text) {
    if (leading.getAsBoolean()) {
      environment.event(kind, About.named(strategy), text);
    } else {
      environment.note(text);
    }
  }
}
