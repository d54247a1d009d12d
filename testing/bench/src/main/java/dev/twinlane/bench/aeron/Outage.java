package dev.twinlane.bench.aeron;

import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.scenario.Scenario;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A scenario's fault, as it hits one member. A killed member stays down. */
record Outage(Place place, PlannedFault fault) {
  /**
   * Returns the scenario's fault, or throws {@link BadInputException} if Aeron has none like it.
   */
  static Optional<Outage> of(Scenario scenario, Path file) {
    if (scenario.faults().isEmpty()) {
      return Optional.empty();
    }
    PlannedFault fault = scenario.faults().get(0);
    boolean stops = fault.action() == Action.KILL || fault.action() == Action.PAUSE;
    for (Place place : Place.values()) {
      boolean hit =
          fault.target().equals(place.label()) || fault.target().equals(place.label() + ".log");
      if (stops && hit && scenario.faults().size() == 1) {
        return Optional.of(new Outage(place, fault));
      }
    }
    throw new BadInputException(
        file
            + ": Aeron can be given only one fault: a kill or pause of a site, its log or the witness");
  }

  /** Returns when the fault is over, or once the client has ended. */
  void inflict(Consumer<String> signals, Process client, long openNs) throws InterruptedException {
    if (endsBefore(client, openNs + fault.atNs())) {
      return;
    }
    signals.accept(fault.action() == Action.KILL ? "KILL" : "STOP");
    if (fault.action() == Action.PAUSE
        && fault.isUndone()
        && !endsBefore(client, openNs + fault.atNs() + fault.forNs())) {
      signals.accept("CONT");
    }
  }

  private static boolean endsBefore(Process process, long timeNs) throws InterruptedException {
    return process.waitFor(timeNs - System.nanoTime(), TimeUnit.NANOSECONDS);
  }
}
