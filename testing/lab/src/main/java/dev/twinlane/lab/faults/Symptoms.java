package dev.twinlane.lab.faults;

import dev.twinlane.evidence.Fault;
import dev.twinlane.lab.child.Control;
import dev.twinlane.lab.rig.Machine;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.shaper.Hiccups;
import dev.twinlane.lab.shaper.Hop;
import dev.twinlane.lab.shaper.Trouble;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds up the faults that are active at one moment. Nothing is ever undone step by step, so faults
 * may overlap in any way: a node runs again when no active fault holds it down.
 */
public final class Symptoms {
  private Symptoms() {}

  /** Returns whether a fault needs the shaper on a hop. */
  public static boolean touches(PlannedFault fault, Hop hop) {
    return !of(List.of(fault), hop).equals(Trouble.NONE);
  }

  static Trouble of(List<PlannedFault> active, Hop hop) {
    boolean silent = false;
    boolean senderDead = false;
    long addedNs = 0;
    List<Hiccups> hiccups = new ArrayList<>();
    for (PlannedFault planned : active) {
      Fault fault = planned.effect();
      // When both ends die together, neither is left to hear the silence.
      if (fault.kills() && fault.hits(hop.from()) != fault.hits(hop.to())) {
        silent |= fault.hits(hop.to());
        senderDead |= fault.hits(hop.from());
      }
      silent |= fault.silences(hop.from(), hop.to());
      addedNs += fault.delays(hop.from(), hop.to()) ? fault.addNs() : 0;
      if (fault.hiccups(hop.from(), hop.to())) {
        hiccups.add(new Hiccups(fault.addNs(), planned.everyNs(), planned.atNs()));
      }
    }
    return new Trouble(silent, senderDead, addedNs, hiccups);
  }

  static Machine.State of(List<PlannedFault> active, String node) {
    List<PlannedFault> here = active.stream().filter(f -> f.effect().hits(node)).toList();
    double slowdown = only(here, Action.SLOW).map(f -> f.factor()).reduce(1.0, (a, b) -> a * b);
    return new Machine.State(
        here.stream().anyMatch(fault -> fault.effect().kills()),
        has(here, Action.PAUSE),
        new Control.Ailments(
            Math.round(100 * slowdown),
            only(here, Action.CLOCK_JUMP).mapToLong(f -> f.amountNs() / 1_000_000).sum(),
            has(here, Action.DISK_FULL),
            has(here, Action.DISK_STALL),
            only(here, Action.SLOW_DISK).mapToLong(PlannedFault::amountNs).sum(),
            has(here, Action.PAUSE_AT_SEND)));
  }

  static boolean isDrained(List<PlannedFault> active, String worker) {
    return only(active, Action.HANDOVER).anyMatch(fault -> fault.effect().hits(worker));
  }

  private static boolean has(List<PlannedFault> faults, Action action) {
    return only(faults, action).findAny().isPresent();
  }

  private static Stream<PlannedFault> only(List<PlannedFault> faults, Action action) {
    return faults.stream().filter(fault -> fault.action() == action);
  }
}
