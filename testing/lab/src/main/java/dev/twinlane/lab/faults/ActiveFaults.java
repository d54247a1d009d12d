package dev.twinlane.lab.faults;

import dev.twinlane.lab.rig.Machine;
import dev.twinlane.lab.rig.Rig;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.shaper.Hop;
import dev.twinlane.lab.shaper.Trouble;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The faults in force, and the links and processes kept in step with them. Any thread may call. */
final class ActiveFaults {
  private final Rig rig;
  private final List<PlannedFault> active = new ArrayList<>();

  ActiveFaults(Rig rig) {
    this.rig = rig;
  }

  synchronized void add(PlannedFault fault) throws InterruptedException {
    active.add(fault);
    enforce();
  }

  /** Lifts faults at one stroke. */
  synchronized void remove(PlannedFault... faults) throws InterruptedException {
    Arrays.stream(faults).forEach(active::remove);
    enforce();
  }

  synchronized boolean isDrained(String worker) {
    return Symptoms.isDrained(active, worker);
  }

  /** Links go first, so that a dying process's sockets close into silence. */
  private void enforce() throws InterruptedException {
    Map<Hop, Trouble> troubles = new HashMap<>();
    Map<Machine, Machine.State> states = new LinkedHashMap<>();
    for (Machine from : rig.withDesks()) {
      states.put(from, Symptoms.of(active, from.name()));
      for (Machine to : rig.withDesks()) {
        Hop hop = new Hop(from.name(), to.name());
        troubles.put(hop, Symptoms.of(active, hop));
      }
    }
    troubles.values().removeIf(Trouble.NONE::equals);
    rig.shaper().set(troubles);
    states.forEach(Machine::become);
  }
}
